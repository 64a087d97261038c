#pragma once

#include <deque>
#include <functional>

#include "base/buffer.h"
#include "net/network.h"
#include "runtime/signal.h"

namespace evac {

/// Queues output and sends everything queued in one scheduler round with one system call.
class StreamWriter {
 public:
  /// `on_sent` is called whenever bytes have left the queue, and may append more.
  explicit StreamWriter(Stream& stream, std::function<void()> on_sent = {})
      : stream_(stream), on_sent_(std::move(on_sent)) {}

  /// Queues a copy of `bytes`.
  void append_copy(std::span<const std::byte> bytes);
  /// Queues `buffer` by reference.
  void append_buffer(Buffer buffer);

  /// Sends the queued output until the stream fails, and returns that error. The owner spawns it.
  Task<Error> run();

  size_t get_queued_bytes() const { return queued_bytes_; }
  /// Includes what was dropped because the stream had failed.
  uint64_t get_appended_bytes() const { return appended_bytes_; }
  /// What the stream has accepted.
  uint64_t get_sent_bytes() const { return sent_bytes_; }
  /// Waits until at most `byte_count` bytes are queued or the stream has failed.
  Task<void> wait_until_at_most(size_t byte_count);

 private:
  void consume_bytes(size_t size);

  Stream& stream_;
  std::function<void()> on_sent_;
  std::deque<Buffer> queue_;
  /// Memory for copied bytes; the first `arena_used_` bytes have been queued.
  Buffer arena_;
  size_t arena_used_ = 0;
  size_t queued_bytes_ = 0;
  uint64_t appended_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  bool has_failed_ = false;
  Signal appended_;
  Signal sent_;
};

}  // namespace evac
