#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace evac {

/// The exclusively locked data directory of an etcd member. etcd inherits the lock.
class DataDirectory {
 public:
  /// Creates the directory if it is missing, and sets its mode to 0700.
  static Result<DataDirectory> lock_directory(const std::filesystem::path& path);

  int get_lock_descriptor() const { return lock_.get(); }

  /// Deletes etcd's files. After a crash they are either complete or gone.
  Result<void> discard_data() const;

  /// Returns a random token that lasts as long as etcd's files. Call it only for an empty member.
  Result<std::string> load_bootstrap_token() const;

  /// Records, for as long as etcd's files last, that all five members have been voters.
  Result<void> record_five_members() const;
  bool has_seen_five_members() const;

  /// An operator creates this file to start a member without verification.
  std::filesystem::path get_force_start_path() const { return path_ / "force-start"; }
  /// Deletes that file, and returns whether it existed.
  bool take_force_start() const;

 private:
  DataDirectory(std::filesystem::path path, FileDescriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  std::filesystem::path path_;
  FileDescriptor lock_;
};

}  // namespace evac
