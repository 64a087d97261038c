#include "disk/engine/startup_io.h"

#include <cstring>

namespace evac::store {

Task<Result<Buffer>> read_until_stable(Device& device, uint64_t offset, size_t size,
                                       std::function<bool(const Buffer&)> is_valid) {
  Buffer previous;
  Error last_error;
  for (uint32_t attempt = 0; attempt < kMaximumAttempts; ++attempt) {
    Buffer buffer = Buffer::allocate(size);
    if (Result<void> result = co_await device.read(offset, buffer); !result) {
      last_error = std::move(result).error();
      continue;
    }
    if (is_valid(buffer)) co_return buffer;
    if (!previous.empty() && std::memcmp(previous.data(), buffer.data(), size) == 0) break;
    previous = std::move(buffer);
  }
  if (previous.empty()) co_return std::unexpected(std::move(last_error));
  co_return previous;
}

}  // namespace evac::store
