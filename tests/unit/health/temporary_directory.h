#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

#include "base/result.h"

namespace evac {

/// A fixture with a directory that is deleted after the test.
class TemporaryDirectoryTest : public testing::Test {
 protected:
  TemporaryDirectoryTest() {
    std::string path = testing::TempDir() + "evac-health-XXXXXX";
    EVAC_CHECK(::mkdtemp(path.data()) != nullptr);
    directory = path;
  }
  ~TemporaryDirectoryTest() override { std::filesystem::remove_all(directory); }

  /// Returns the path of the file.
  std::string write_file(const std::string& name, std::string_view text) const {
    std::filesystem::create_directories((directory / name).parent_path());
    std::ofstream(directory / name, std::ios::binary) << text;
    return directory / name;
  }

  std::filesystem::path directory;
};

}  // namespace evac
