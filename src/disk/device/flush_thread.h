#pragma once

#include <memory>
#include <thread>

#include "runtime/event_loop.h"

namespace evac {

/// Gives the calling thread a descriptor table of its own, with only the standard streams and the
/// two descriptors, which can be equal. A thread in a hung flush outlives a killed process, and
/// would otherwise keep the server's ports and the locks of its other disks.
void isolate_descriptors(int first, int second);

/// Flushes one file on a thread with isolated descriptors, which a worker of io_uring cannot have.
/// It belongs to the constructing thread's EventLoop.
class FlushThread {
 public:
  /// Returns null if the process can have no further descriptor or thread.
  static std::unique_ptr<FlushThread> start(int descriptor);

  FlushThread(int descriptor, FileDescriptor completion_event);
  FlushThread(const FlushThread&) = delete;
  /// A flush in progress keeps the file open until it ends.
  ~FlushThread();

  /// Returns 0 or a negative errno. Precondition: each earlier call has returned.
  Task<int> flush();

 private:
  struct State;

  std::shared_ptr<State> state_;
  FileDescriptor completion_event_;
  EventLoop::Watch watch_;
  std::thread thread_;
};

}  // namespace evac
