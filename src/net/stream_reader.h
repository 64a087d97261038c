#pragma once

#include <array>

#include "base/buffer.h"
#include "net/network.h"

namespace evac {

/// Reads exact byte counts. Small reads share one system call; large reads go directly to the
/// destination, so at most the size of the read-ahead buffer is copied.
class StreamReader {
 public:
  explicit StreamReader(Stream& stream) : stream_(stream) {}
  StreamReader(const StreamReader&) = delete;

  Task<Result<void>> read_exact(std::span<std::byte> destination);
  /// Fills a prefix of `destination` from the read-ahead buffer, and returns the rest.
  std::span<std::byte> read_buffered(std::span<std::byte> destination);
  /// Makes the pending `read_exact` discard the rest of its bytes instead of storing them.
  void release_destination();
  /// Total received from the stream, including read-ahead.
  uint64_t get_received_bytes() const { return received_bytes_; }

 private:
  Stream& stream_;
  std::array<std::byte, 2048> read_ahead_{};
  /// The rest of the destination, and the read-ahead buffer.
  std::array<iovec, 2> buffers_{{{}, {read_ahead_.data(), read_ahead_.size()}}};
  Buffer discarded_;
  std::span<const std::byte> unread_;
  uint64_t received_bytes_ = 0;
  uint64_t bytes_since_yield_ = 0;
};

}  // namespace evac
