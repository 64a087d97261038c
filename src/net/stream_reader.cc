#include "net/stream_reader.h"

#include <algorithm>

#include "runtime/runtime.h"

namespace evac {
namespace {

/// A stream that never blocks yields after this many bytes, so that other streams are served and
/// the received data is processed while it is in the CPU cache.
constexpr uint64_t kBytesPerRound = 512 * kKiB;

}  // namespace

std::span<std::byte> StreamReader::read_buffered(std::span<std::byte> destination) {
  const size_t size = std::min(destination.size(), unread_.size());
  std::ranges::copy(unread_.first(size), destination.begin());
  unread_ = unread_.subspan(size);
  return destination.subspan(size);
}

Task<Result<void>> StreamReader::read_exact(std::span<std::byte> destination) {
  destination = read_buffered(destination);
  iovec& rest = buffers_[0];
  rest = {destination.data(), destination.size()};

  while (rest.iov_len > 0) {
    if (bytes_since_yield_ >= kBytesPerRound) {
      bytes_since_yield_ = 0;
      co_await yield_round();
    }
    const size_t size = EVAC_CO_TRY(co_await stream_.read_some(buffers_));
    received_bytes_ += size;
    bytes_since_yield_ += size;
    const size_t direct_size = std::min(size, rest.iov_len);
    rest = {static_cast<std::byte*>(rest.iov_base) + direct_size, rest.iov_len - direct_size};
    unread_ = std::span(read_ahead_).first(size - direct_size);
  }
  co_return {};
}

void StreamReader::release_destination() {
  stream_.pause_read();
  discarded_ = Buffer::allocate(buffers_[0].iov_len);
  buffers_[0].iov_base = discarded_.data();
}

}  // namespace evac
