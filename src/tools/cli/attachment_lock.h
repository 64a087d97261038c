#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace evac {

/// The locks by which the processes of an attachment find each other. The supervisor holds the
/// file's flock. The serving process holds a record lock on byte 0, and on all bytes once it
/// serves.
class AttachmentLock {
 public:
  explicit AttachmentLock(FileDescriptor file) : file_(std::move(file)) {}
  static Result<AttachmentLock> open_file(const std::filesystem::path& path);

  int get_descriptor() const { return file_.get(); }

  bool try_lock_as_supervisor() const;
  bool try_lock_as_server() const { return try_lock_bytes(1); }
  void mark_server_ready() const { try_lock_bytes(0); }

  /// Both return 0 if there is no such process.
  pid_t find_server() const { return find_holder(0); }
  pid_t find_ready_server() const { return find_holder(1); }

 private:
  /// A `length` of 0 means all bytes.
  bool try_lock_bytes(off_t length) const;
  pid_t find_holder(off_t offset) const;

  FileDescriptor file_;
};

}  // namespace evac
