#include "base/memory_pool.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <mutex>
#include <utility>

#include "base/buffer.h"

namespace evac {
namespace {

#ifdef EVAC_SANITIZED
constexpr bool kIsPoolingEnabled = false;  // Pooling would hide use-after-free.
#else
constexpr bool kIsPoolingEnabled = true;
#endif

constexpr size_t kCacheLineSize = 64;
/// Small classes step by a cache line and medium ones by a page. Each power of two above them has
/// four large classes, up to 8 MiB.
constexpr size_t kSmallClassCount = kPageSize / kCacheLineSize;
constexpr size_t kMaximumMediumPageCount = 32;
constexpr size_t kClassCount = kSmallClassCount + kMaximumMediumPageCount + 25;
constexpr size_t kMaximumCachedSmallBytes = 4 * kMiB;
constexpr size_t kMaximumCachedPageBytes = 64 * kMiB;
constexpr size_t kArenaSize = 256 * kMiB;

struct SizeClass {
  bool is_small() const { return index < kSmallClassCount; }
  bool is_large() const { return index > kSmallClassCount + kMaximumMediumPageCount; }
  size_t get_alignment() const { return is_small() ? kCacheLineSize : kPageSize; }

  size_t index;
  size_t capacity;
};

SizeClass get_size_class(size_t size) {
  const size_t line_count = divide_rounding_up(size, kCacheLineSize);
  if (line_count < kSmallClassCount) return {line_count, line_count * kCacheLineSize};
  const size_t page_count = divide_rounding_up(size, kPageSize);
  if (page_count <= kMaximumMediumPageCount) {
    return {kSmallClassCount + page_count, page_count * kPageSize};
  }
  const size_t step = std::bit_floor(page_count) / 4;
  const size_t step_count = divide_rounding_up(page_count, step);
  const size_t doubling_count = std::countr_zero(step / (kMaximumMediumPageCount / 4));
  return {kSmallClassCount + kMaximumMediumPageCount + 4 * doubling_count + step_count - 4,
          step_count * step * kPageSize};
}

class FreeList {
 public:
  void push(void* memory) { head_ = ::new (memory) Node{head_}; }
  /// Returns null if the list is empty.
  void* pop() { return head_ != nullptr ? std::exchange(head_, head_->next) : nullptr; }

 private:
  struct Node {
    Node* next;
  };

  Node* head_ = nullptr;
};

/// The process's source of allocations of up to 2 MiB, in transparent huge pages. With 4 KiB
/// pages, the copy of one block misses the TLB 16 times. Memory that it has handed out is never
/// returned to the kernel, so it is bounded and the heap serves the rest.
class Arena {
 public:
  static Arena& get_instance() {
    static Arena& arena = *new Arena;  // Threads can outlive static destructors.
    return arena;
  }

  void* allocate_memory(SizeClass size_class) {
    if (kIsPoolingEnabled && size_class.capacity <= kHugePageSize) {
      const std::scoped_lock lock(mutex_);
      if (void* memory = free_lists_[size_class.index].pop()) return memory;
      // Large classes, such as copy batches, leave half of the arena to the others.
      if ((!size_class.is_large() || unused_size_ > kArenaSize / 2) &&
          std::align(size_class.get_alignment(), size_class.capacity, unused_, unused_size_)) {
        unused_size_ -= size_class.capacity;
        return std::exchange(unused_, static_cast<std::byte*>(unused_) + size_class.capacity);
      }
    }
    void* memory = std::aligned_alloc(size_class.get_alignment(), size_class.capacity);
    EVAC_CHECK(memory != nullptr);
    return memory;
  }

  void free_memory(void* memory, size_t class_index) {
    if (start_ == 0 || reinterpret_cast<uintptr_t>(memory) - start_ >= kArenaSize) {
      return std::free(memory);
    }
    const std::scoped_lock lock(mutex_);
    free_lists_[class_index].push(memory);
  }

 private:
  Arena() {
    const auto unlock = [] { get_instance().mutex_.unlock(); };
    ::pthread_atfork([] { get_instance().mutex_.lock(); }, unlock, unlock);
    void* const mapping = ::mmap(nullptr, kArenaSize, PROT_READ | PROT_WRITE,
                                 MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (mapping == MAP_FAILED) return;
    ::madvise(mapping, kArenaSize, MADV_HUGEPAGE);
    start_ = reinterpret_cast<uintptr_t>(mapping);
    unused_ = mapping;
    unused_size_ = kArenaSize;
    std::align(kHugePageSize, 0, unused_, unused_size_);
  }

  uintptr_t start_ = 0;
  std::mutex mutex_;
  void* unused_ = nullptr;
  size_t unused_size_ = 0;
  std::array<FreeList, kClassCount> free_lists_;
};

/// Has no destructor, so that an access needs no check for initialization.
struct ThreadCache {
  size_t& get_free_bytes(SizeClass size_class) {
    return size_class.is_small() ? free_small_bytes : free_page_bytes;
  }

  /// The room in the free lists, which is 0 before the cache is opened and after it is closed.
  size_t free_small_bytes = 0;
  size_t free_page_bytes = 0;
  bool was_opened = false;
  std::array<FreeList, kClassCount> free_lists;
};

constinit thread_local ThreadCache thread_cache;

/// Empties the thread's cache when the thread exits.
struct ThreadCacheOwner {
  ThreadCacheOwner() { thread_cache = {kMaximumCachedSmallBytes, kMaximumCachedPageBytes, true}; }
  ThreadCacheOwner(const ThreadCacheOwner&) = delete;
  ~ThreadCacheOwner() {
    for (size_t index = 0; index < kClassCount; ++index) {
      while (void* memory = thread_cache.free_lists[index].pop()) {
        Arena::get_instance().free_memory(memory, index);
      }
    }
    thread_cache = {.was_opened = true};
  }
};

void open_thread_cache() {
  if (kIsPoolingEnabled && !thread_cache.was_opened) {
    const thread_local ThreadCacheOwner owner;
  }
}

}  // namespace

void limit_thread_cache(size_t byte_count) {
  open_thread_cache();
  thread_cache.free_page_bytes = std::min(thread_cache.free_page_bytes, byte_count);
}

void* allocate_pooled(size_t size) {
  const SizeClass size_class = get_size_class(size);
  ThreadCache& cache = thread_cache;
  void* memory =
      size_class.index < kClassCount ? cache.free_lists[size_class.index].pop() : nullptr;
  if (memory == nullptr) return Arena::get_instance().allocate_memory(size_class);
  cache.get_free_bytes(size_class) += size_class.capacity;
  return memory;
}

void free_pooled(void* memory, size_t size) {
  const SizeClass size_class = get_size_class(size);
  ThreadCache& cache = thread_cache;
  open_thread_cache();
  if (size_class.index >= kClassCount || cache.get_free_bytes(size_class) < size_class.capacity) {
    return Arena::get_instance().free_memory(memory, size_class.index);
  }
  cache.get_free_bytes(size_class) -= size_class.capacity;
  cache.free_lists[size_class.index].push(memory);
}

}  // namespace evac
