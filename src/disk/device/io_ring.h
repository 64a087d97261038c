#pragma once

#include <liburing.h>

#include <memory>
#include <vector>

#include "base/buffer.h"
#include "runtime/event_loop.h"

namespace evac {

enum class FileOperation : uint8_t {
  read,
  durable_write,
  /// Durable only after a flush that starts when it has completed.
  cached_write,
  flush,
};

/// One vectored request to a file. It owns everything that the kernel references.
struct FileTransfer {
  FileTransfer(std::shared_ptr<FileDescriptor> file, FileOperation operation, uint64_t offset,
               std::vector<Buffer> buffers);

  /// Executes the transfer with a system call and sets `result`.
  void execute_synchronously();

  std::shared_ptr<FileDescriptor> file;
  FileOperation operation;
  uint64_t offset;
  std::vector<Buffer> buffers;
  std::vector<iovec> vectors;
  /// The number of bytes transferred, or a negated errno.
  std::optional<int64_t> result;
  Signal completed;
  /// Set while the ring executes the transfer, which therefore survives its cancelled caller.
  std::shared_ptr<FileTransfer> self;
};

/// The io_uring of one EventLoop. The transfers of one round are submitted with one system call.
class IoRing {
 public:
  /// Returns the ring of this thread, which lives as long as it is referenced, or null if the
  /// kernel offers no io_uring.
  static std::shared_ptr<IoRing> open_for_thread();

  explicit IoRing(const io_uring& ring);
  IoRing(const IoRing&) = delete;
  /// Leaves incomplete transfers to another thread, because a hung device never completes them.
  ~IoRing();

  /// Completes when `transfer` has its result.
  Task<void> execute(std::shared_ptr<FileTransfer> transfer);

 private:
  Task<void> run_submissions();
  Task<void> run_completions();
  void reap_completions();

  io_uring ring_;
  size_t transfer_count_ = 0;
  Signal queued_;
  Signal submitted_;
  TaskScope tasks_;
};

}  // namespace evac
