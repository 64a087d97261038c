#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

#include "base/result.h"

namespace evac {

/// A new directory that is deleted with this object.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string pattern = testing::TempDir() + "evac-test-XXXXXX";
    EVAC_CHECK(::mkdtemp(pattern.data()) != nullptr);
    path_ = pattern;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

/// A fixture with a directory that is deleted after the test.
class TemporaryDirectoryTest : public testing::Test {
 protected:
  /// Returns the path of the file.
  std::string write_file(const std::string& name, std::string_view text) const {
    std::filesystem::create_directories((directory / name).parent_path());
    std::ofstream(directory / name, std::ios::binary) << text;
    return directory / name;
  }

  TemporaryDirectory directory_owner;
  const std::filesystem::path directory = directory_owner.get_path();
};

}  // namespace evac
