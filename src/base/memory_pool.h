#pragma once

#include <cstddef>

#include "base/ids.h"

namespace evac {

inline constexpr size_t kHugePageSize = 2 * kMiB;

/// Returns uninitialized memory from per-thread LIFO free lists, so that the most recently used and
/// still cached memory is reused first. A `size` above 4032 is page-aligned.
/// Precondition: size > 0.
void* allocate_pooled(size_t size);
/// `size` is the one that was allocated. Any thread may free.
void free_pooled(void* memory, size_t size);
/// Lowers the calling thread's cache of page-aligned allocations from 64 MiB to `byte_count`.
/// Precondition: the cache is empty.
void limit_thread_cache(size_t byte_count);

}  // namespace evac
