#include "base/batch_allocator.h"

#include <sys/mman.h>

#include <cstring>
#include <mutex>
#include <vector>

namespace evac {
namespace {

class SlabPool {
 public:
  static SlabPool& get_instance() {
    static SlabPool& pool = *new SlabPool;  // Threads can outlive static destructors.
    return pool;
  }

  void add_reservation() {
    {
      const std::scoped_lock lock(mutex_);
      if (++reserved_count_ <= slab_count_) return;
      ++slab_count_;
    }
    void* const slab = ::mmap(nullptr, BatchAllocator::kSlabSize, PROT_READ | PROT_WRITE,
                              MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (slab == MAP_FAILED) return;
    ::madvise(slab, BatchAllocator::kSlabSize, MADV_HUGEPAGE);
    std::memset(slab, 0, BatchAllocator::kSlabSize);
    return_slab(slab);
  }

  void remove_reservation() {
    const std::scoped_lock lock(mutex_);
    --reserved_count_;
  }

  /// Returns an empty buffer if no slab is free.
  Buffer take_slab() {
    const std::scoped_lock lock(mutex_);
    if (free_slabs_.empty()) return {};
    void* const slab = free_slabs_.back();
    free_slabs_.pop_back();
    return {std::shared_ptr<void>(slab, [this](void* memory) { return_slab(memory); }),
            {static_cast<std::byte*>(slab), BatchAllocator::kSlabSize}};
  }

 private:
  void return_slab(void* slab) {
    const std::scoped_lock lock(mutex_);
    free_slabs_.push_back(slab);
  }

  std::mutex mutex_;
  size_t reserved_count_ = 0;
  size_t slab_count_ = 0;
  std::vector<void*> free_slabs_;
};

}  // namespace

BatchAllocator::SlabReservation::SlabReservation() { SlabPool::get_instance().add_reservation(); }

BatchAllocator::SlabReservation::~SlabReservation() {
  SlabPool::get_instance().remove_reservation();
}

Buffer BatchAllocator::allocate_buffer(size_t size) {
  if (size == 0 || size > kSlabSize || !uses_slabs_) return Buffer::allocate(size);
  if (size > unused_.size()) unused_ = SlabPool::get_instance().take_slab();
  if (unused_.empty()) return Buffer::allocate(size);
  Buffer buffer = unused_.slice(0, size);
  unused_ = unused_.slice(size, unused_.size() - size);
  return buffer;
}

}  // namespace evac
