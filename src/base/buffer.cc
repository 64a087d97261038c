#include "base/buffer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <cstring>
#include <vector>

#include "base/ids.h"

namespace evac {
namespace {

#ifdef EVAC_SANITIZED
constexpr size_t kMaximumPooledBytes = 0;  // Pooling would hide use-after-free.
#else
constexpr size_t kMaximumPooledBytes = 64 * kMiB;
#endif

/// Rounds up to 1, 2, ... 32 pages, and above that to four sizes per power of two.
size_t get_capacity_pages(size_t size) {
  const size_t page_count = divide_rounding_up(size, kPageSize);
  if (page_count <= 32) return page_count;
  const size_t step = std::bit_floor(page_count) / 4;
  return divide_rounding_up(page_count, step) * step;
}

thread_local bool is_pool_destroyed = false;

/// LIFO free lists, so that the most recently used and still cached memory is reused first.
class BufferPool {
 public:
  ~BufferPool() {
    is_pool_destroyed = true;
    for (const auto& free_list : free_lists_) std::ranges::for_each(free_list, std::free);
  }

  void* take_memory(size_t page_count) {
    if (page_count >= free_lists_.size() || free_lists_[page_count].empty()) return nullptr;
    void* memory = free_lists_[page_count].back();
    free_lists_[page_count].pop_back();
    pooled_bytes_ -= page_count * kPageSize;
    return memory;
  }

  bool keep_memory(void* memory, size_t page_count) {
    if (page_count >= free_lists_.size() || pooled_bytes_ >= kMaximumPooledBytes) return false;
    free_lists_[page_count].push_back(memory);
    pooled_bytes_ += page_count * kPageSize;
    return true;
  }

 private:
  std::array<std::vector<void*>, 8 * kMiB / kPageSize + 1> free_lists_;
  size_t pooled_bytes_ = 0;
};

BufferPool* get_pool() {
  if (is_pool_destroyed) return nullptr;
  thread_local BufferPool pool;
  return &pool;
}

struct Allocation {
  explicit Allocation(size_t pages) : page_count(pages) {
    if (BufferPool* pool = get_pool()) memory = pool->take_memory(page_count);
    if (memory == nullptr) memory = std::aligned_alloc(kPageSize, page_count * kPageSize);
    EVAC_CHECK(memory != nullptr);
  }
  Allocation(const Allocation&) = delete;
  ~Allocation() {
    BufferPool* pool = get_pool();
    if (pool == nullptr || !pool->keep_memory(memory, page_count)) std::free(memory);
  }

  void* memory = nullptr;
  size_t page_count;
};

}  // namespace

Buffer Buffer::allocate(size_t size) {
  if (size == 0) return {};
  const auto allocation = std::make_shared<Allocation>(get_capacity_pages(size));
  return {allocation, {static_cast<std::byte*>(allocation->memory), size}};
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
