#include "runtime/frame_pool.h"

#include "base/memory_pool.h"

namespace evac {

// NOLINTNEXTLINE(misc-new-delete-overloads)
void* PooledFrame::operator new(size_t size) { return allocate_pooled(size); }

void PooledFrame::operator delete(void* frame, size_t size) { free_pooled(frame, size); }

}  // namespace evac
