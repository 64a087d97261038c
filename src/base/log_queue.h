#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "base/ids.h"
#include "base/time.h"

namespace evac {

/// Returns at the first error.
void write_text(int descriptor, std::string_view text);

/// Writes lines on its own thread, so that a stalled reader blocks no caller. Thread-safe.
class LogQueue {
 public:
  static constexpr size_t kCapacityBytes = kMiB;

  explicit LogQueue(int descriptor);

  /// Returns false, and drops `line`, if the queue is full. Unless earlier lines are pending, it
  /// waits briefly for the write, so that a kill loses no line.
  bool try_append(std::string_view line);
  /// Waits until all lines are written, for at most `timeout`.
  void flush_lines(Duration timeout);

 private:
  void write_lines(const std::stop_token& stop);

  int descriptor_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::string queued_text_;
  /// Includes the text that is being written.
  size_t pending_bytes_ = 0;
  std::jthread thread_;
};

}  // namespace evac
