#include "disk/engine/startup_io.h"

#include <algorithm>
#include <cstring>

namespace evac::store {

Task<Result<Buffer>> read_until_stable(Device& device, uint64_t offset, size_t size,
                                       std::function<bool(const Buffer&)> is_valid) {
  Buffer previous;
  Error last_error;
  for (uint32_t attempt = 0; attempt < kMaximumAttempts; ++attempt) {
    const TimePoint start_time = get_now();
    Buffer buffer = Buffer::allocate(size);
    if (Result<void> result = co_await device.read(offset, buffer); !result) {
      last_error = std::move(result).error();
      if (get_now() - start_time >= kSlowFailureTime) break;
      continue;
    }
    if (is_valid(buffer)) co_return buffer;
    if (!previous.empty() && std::memcmp(previous.data(), buffer.data(), size) == 0) break;
    previous = std::move(buffer);
  }
  if (previous.empty()) co_return std::unexpected(std::move(last_error));
  co_return previous;
}

Task<Result<void>> StartupDevice::read(uint64_t offset, Buffer destination) {
  const auto is_covered = [&](const auto& range) {
    return offset <= range.first && range.second <= offset + destination.size();
  };
  // A range fails after the larger ones that cover it, so the latest is the smallest.
  if (const auto suspect =
          std::find_if(suspect_ranges_.rbegin(), suspect_ranges_.rend(), is_covered);
      suspect != suspect_ranges_.rend()) {
    const auto [start, end] = *suspect;
    std::erase_if(suspect_ranges_, is_covered);
    if (end - start < destination.size()) {
      EVAC_CO_TRY(co_await read_unless_failed(start, Buffer::allocate(end - start)));
    }
  }
  co_return co_await read_unless_failed(offset, std::move(destination));
}

Task<Result<void>> StartupDevice::read_unless_failed(uint64_t offset, Buffer destination) {
  const uint64_t end_offset = offset + destination.size();
  for (const auto& [start, end] : failed_ranges_) {
    if (offset <= start && end <= end_offset) {
      co_return make_error(ErrorCode::io_error, "bad sector: offset={} size={}", start,
                           end - start);
    }
  }
  const TimePoint start_time = get_now();
  Result<void> result = co_await inner_->read(offset, std::move(destination));
  if (!result && get_now() - start_time >= kSlowFailureTime)
    failed_ranges_.emplace_back(offset, end_offset);
  co_return result;
}

}  // namespace evac::store
