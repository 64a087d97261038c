#include "base/frame_pool.h"

#include <array>
#include <utility>

#include "base/ids.h"

namespace evac {
namespace {

constexpr size_t kSizeStep = 64;
constexpr size_t kSizeClassCount = 64;
#ifdef EVAC_SANITIZED
constexpr size_t kMaximumPooledBytes = 0;  // Pooling would hide use-after-free.
#else
constexpr size_t kMaximumPooledBytes = 4 * kMiB;
#endif

struct FreeFrame {
  FreeFrame* next;
};

struct FramePool {
  ~FramePool() {
    for (FreeFrame*& head : free_lists) {
      while (head != nullptr) ::operator delete(std::exchange(head, head->next));
    }
  }

  std::array<FreeFrame*, kSizeClassCount> free_lists{};
  size_t pooled_bytes = 0;
};

thread_local bool is_pool_destroyed = false;

/// Returns null if `size_class` is too large to be pooled or the thread is exiting.
FramePool* find_pool(size_t size_class) {
  if (size_class >= kSizeClassCount || is_pool_destroyed) return nullptr;
  thread_local struct ThreadPool : FramePool {
    ~ThreadPool() { is_pool_destroyed = true; }
  } pool;
  return &pool;
}

}  // namespace

// NOLINTNEXTLINE(misc-new-delete-overloads)
void* PooledFrame::operator new(size_t size) {
  const size_t size_class = divide_rounding_up(size, kSizeStep);
  FramePool* pool = find_pool(size_class);
  if (pool == nullptr || pool->free_lists[size_class] == nullptr) {
    return ::operator new(size_class * kSizeStep);
  }
  FreeFrame*& head = pool->free_lists[size_class];
  pool->pooled_bytes -= size_class * kSizeStep;
  return std::exchange(head, head->next);
}

void PooledFrame::operator delete(void* frame, size_t size) {
  const size_t size_class = divide_rounding_up(size, kSizeStep);
  FramePool* pool = find_pool(size_class);
  if (pool == nullptr || pool->pooled_bytes >= kMaximumPooledBytes) return ::operator delete(frame);
  pool->free_lists[size_class] = ::new (frame) FreeFrame{pool->free_lists[size_class]};
  pool->pooled_bytes += size_class * kSizeStep;
}

}  // namespace evac
