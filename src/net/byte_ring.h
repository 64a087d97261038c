#pragma once

#include <sys/uio.h>

#include <array>
#include <atomic>
#include <span>

#include "base/ids.h"

namespace evac {

/// A queue of bytes from one writer to one reader, in memory that two processes share. Zeroed
/// memory is an empty ring. Whatever the other process stores, no access leaves the ring.
class ByteRing {
 public:
  static constexpr size_t kCapacity = 512 * kKiB;

  /// Tells the other side that this side waits for it. No wake-up is lost if the waiter tries once
  /// more after `request_wakeup`, and the other side calls `take_request` after each transfer.
  class WakeupFlag {
   public:
    /// Returns false if the request was pending already.
    bool request_wakeup() { return is_set_.load() == 0 && is_set_.exchange(1) == 0; }
    bool take_request() { return is_set_.load() != 0 && is_set_.exchange(0) != 0; }

   private:
    std::atomic<uint32_t> is_set_;
  };

  /// Both return the number of bytes that they copied, which can be 0.
  size_t write_bytes(std::span<const iovec> buffers);
  size_t read_bytes(std::span<const iovec> buffers);

  /// For the writer: true if the bytes written since the ring was last empty exceed one page.
  bool has_grown() const;
  /// For the writer: returns the ring's whole pages to the kernel, or false if it is not empty.
  bool release_pages();

  WakeupFlag& get_reader_flag() { return reader_flag_; }
  WakeupFlag& get_writer_flag() { return writer_flag_; }

 private:
  /// Calls `copy(ring_bytes, buffer_bytes, size)` for at most `limit` bytes from `position` on.
  template <typename Copy>
  size_t copy_bytes(uint64_t position, uint64_t limit, std::span<const iovec> buffers, Copy copy);

  /// Positions count the bytes of the stream.
  alignas(64) std::atomic<uint64_t> write_position_;
  /// The position of `bytes_[0]`. The writer of an empty ring starts there again, so that a
  /// connection touches only as much memory and cache as its backlog needs.
  std::atomic<uint64_t> origin_;
  WakeupFlag reader_flag_;
  alignas(64) std::atomic<uint64_t> read_position_;
  WakeupFlag writer_flag_;
  alignas(64) std::array<std::byte, kCapacity> bytes_;
};

}  // namespace evac
