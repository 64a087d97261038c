#pragma once

#include <array>

#include "net/network.h"

namespace evac {

/// Reads exact byte counts. Small reads share one system call; large reads go directly to the
/// destination, so at most the size of the read-ahead buffer is copied.
class StreamReader {
 public:
  explicit StreamReader(Stream& stream) : stream_(stream) {}

  Task<Result<void>> read_exact(std::span<std::byte> destination);
  /// Total received from the stream, including read-ahead.
  uint64_t get_received_bytes() const { return received_bytes_; }

 private:
  Stream& stream_;
  std::array<std::byte, 2048> read_ahead_{};
  std::span<const std::byte> unread_;
  uint64_t received_bytes_ = 0;
  uint64_t bytes_since_yield_ = 0;
};

}  // namespace evac
