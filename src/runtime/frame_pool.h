#pragma once

#include <cstddef>

namespace evac {

/// Base of coroutine promises whose frames come from per-thread LIFO free lists. A request
/// allocates dozens of frames, and the most recently freed ones are still in the CPU cache. A frame
/// may be freed by any thread.
struct PooledFrame {
  // NOLINTNEXTLINE(misc-new-delete-overloads): the sized operator below is its counterpart.
  static void* operator new(size_t size);
  static void operator delete(void* frame, size_t size);
};

}  // namespace evac
