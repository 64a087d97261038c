#include "net/byte_ring.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "base/buffer.h"

namespace evac {

template <typename Copy>
size_t ByteRing::copy_bytes(uint64_t position, uint64_t limit, std::span<const iovec> buffers,
                            Copy copy) {
  const uint64_t start = position - origin_.load(std::memory_order_relaxed);
  size_t total_size = 0;
  for (const iovec& buffer : buffers) {
    std::span rest(static_cast<std::byte*>(buffer.iov_base), buffer.iov_len);
    while (!rest.empty()) {
      if (total_size == limit) return total_size;
      const size_t offset = (start + total_size) % kCapacity;
      const size_t size = std::min({rest.size(), limit - total_size, kCapacity - offset});
      copy(&bytes_[offset], rest.data(), size);
      rest = rest.subspan(size);
      total_size += size;
    }
  }
  return total_size;
}

size_t ByteRing::write_bytes(std::span<const iovec> buffers) {
  const uint64_t position = write_position_.load(std::memory_order_relaxed);
  const uint64_t used_size = std::min(position - read_position_.load(), kCapacity);
  if (used_size == 0) origin_.store(position, std::memory_order_relaxed);
  const size_t size = copy_bytes(position, kCapacity - used_size, buffers,
                                 [](std::byte* ring, const std::byte* buffer, size_t size) {
                                   std::memcpy(ring, buffer, size);
                                 });
  if (size > 0) write_position_.store(position + size);
  return size;
}

size_t ByteRing::read_bytes(std::span<const iovec> buffers) {
  const uint64_t position = read_position_.load(std::memory_order_relaxed);
  const uint64_t used_size = std::min(write_position_.load() - position, kCapacity);
  const size_t size = copy_bytes(position, used_size, buffers,
                                 [](const std::byte* ring, std::byte* buffer, size_t size) {
                                   std::memcpy(buffer, ring, size);
                                 });
  if (size > 0) read_position_.store(position + size);
  return size;
}

bool ByteRing::has_grown() const { return write_position_.load() - origin_.load() > kPageSize; }

bool ByteRing::release_pages() {
  if (write_position_.load() != read_position_.load()) return false;
  void* start = bytes_.data();
  size_t size = kCapacity;
  std::align(kPageSize, 0, start, size);
  ::madvise(start, size / kPageSize * kPageSize, MADV_REMOVE);
  return true;
}

}  // namespace evac
