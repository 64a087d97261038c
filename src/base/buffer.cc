#include "base/buffer.h"

#include <algorithm>
#include <array>

#include "base/ids.h"
#include "base/memory_pool.h"

namespace evac {
namespace {

struct Allocation {
  explicit Allocation(size_t minimum_size)
      : size(std::max(minimum_size, kPageSize)), memory(allocate_pooled(size)) {}
  Allocation(const Allocation&) = delete;
  ~Allocation() { free_pooled(memory, size); }

  size_t size;
  void* memory;
};

template <typename T>
struct PoolAllocator {
  using value_type = T;

  PoolAllocator() = default;
  template <typename Other>
  explicit PoolAllocator(const PoolAllocator<Other>& /*other*/) {}

  T* allocate(size_t count) { return static_cast<T*>(allocate_pooled(count * sizeof(T))); }
  void deallocate(T* memory, size_t count) { free_pooled(memory, count * sizeof(T)); }
};

}  // namespace

Buffer Buffer::allocate(size_t size) {
  if (size == 0) return {};
  auto allocation = std::allocate_shared<Allocation>(PoolAllocator<Allocation>(), size);
  const std::span bytes(static_cast<std::byte*>(allocation->memory), size);
  return {std::move(allocation), bytes};
}

Buffer Buffer::allocate_zeroed(size_t size) {
  Buffer buffer = allocate(size);
  std::ranges::fill(buffer.get_span(), std::byte{0});
  return buffer;
}

Buffer Buffer::copy_from(std::span<const std::byte> bytes) {
  Buffer buffer = allocate(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return buffer;
}

const Buffer& get_zero_block() {
  alignas(kPageSize) static std::array<std::byte, kBlockSize> zeros{};
  static const Buffer block(nullptr, zeros);
  return block;
}

}  // namespace evac
