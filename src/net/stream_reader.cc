#include "net/stream_reader.h"

#include <algorithm>

#include "base/runtime.h"

namespace evac {
namespace {

/// A stream that never blocks yields after this many bytes, so that other streams are served and
/// the received data is processed while it is in the CPU cache.
constexpr uint64_t kBytesPerRound = 512 * kKiB;

}  // namespace

Task<Result<void>> StreamReader::read_exact(std::span<std::byte> destination) {
  const size_t buffered_size = std::min(destination.size(), unread_.size());
  std::ranges::copy(unread_.first(buffered_size), destination.begin());
  unread_ = unread_.subspan(buffered_size);
  destination = destination.subspan(buffered_size);

  while (!destination.empty()) {
    if (bytes_since_yield_ >= kBytesPerRound) {
      bytes_since_yield_ = 0;
      co_await yield_round();
    }
    const std::array<iovec, 2> buffers = {
        {{destination.data(), destination.size()}, {read_ahead_.data(), read_ahead_.size()}}};
    const size_t size = EVAC_CO_TRY(co_await stream_.read_some(buffers));
    received_bytes_ += size;
    bytes_since_yield_ += size;
    const size_t direct_size = std::min(size, destination.size());
    destination = destination.subspan(direct_size);
    unread_ = std::span(read_ahead_).first(size - direct_size);
  }
  co_return {};
}

}  // namespace evac
