#include "base/batch_allocator.h"

#include <sys/mman.h>

#include <mutex>
#include <thread>
#include <vector>

namespace evac {
namespace {

/// Changes no data, so the memory can be in use. Small steps let other threads map memory
/// meanwhile.
void populate_memory(std::span<std::byte> memory) {
  static std::mutex& mutex = *new std::mutex;  // One core is enough for all disks.
  const std::scoped_lock lock(mutex);
  for (size_t offset = 0; offset < memory.size(); offset += BatchAllocator::kSlabSize) {
    ::madvise(memory.data() + offset, BatchAllocator::kSlabSize, MADV_POPULATE_WRITE);
  }
}

class SlabPool {
 public:
  static SlabPool& get_instance() {
    static SlabPool& pool = *new SlabPool;  // Threads can outlive static destructors.
    return pool;
  }

  void add_reservation(size_t count) {
    const std::scoped_lock lock(mutex_);
    reserved_count_ += count;
    if (reserved_count_ <= slab_count_) return;
    const size_t size = (reserved_count_ - slab_count_) * BatchAllocator::kSlabSize;
    void* const mapping =
        ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapping == MAP_FAILED) return;
    ::madvise(mapping, size, MADV_HUGEPAGE);
    const std::span memory(static_cast<std::byte*>(mapping), size);
    for (size_t offset = 0; offset < size; offset += BatchAllocator::kSlabSize) {
      free_slabs_.push_back(&memory[offset]);
    }
    slab_count_ = reserved_count_;
    // On a virtual machine these page faults can take seconds, which would delay heartbeats.
    std::thread(populate_memory, memory).detach();
  }

  void remove_reservation(size_t count) {
    const std::scoped_lock lock(mutex_);
    reserved_count_ -= count;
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

BatchAllocator::SlabReservation::SlabReservation(size_t slab_count) : slab_count_(slab_count) {
  SlabPool::get_instance().add_reservation(slab_count_);
}

BatchAllocator::SlabReservation::~SlabReservation() {
  SlabPool::get_instance().remove_reservation(slab_count_);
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
