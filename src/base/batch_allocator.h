#pragma once

#include "base/buffer.h"
#include "base/ids.h"

namespace evac {

/// Allocates the buffers of one batch of a copy, which are freed together, from slabs of one size.
///
/// The slabs come from a process-wide pool whose memory is resident. When a drain starts, every
/// disk fills its buffers at once, and the page faults on new memory would stall the threads that
/// serve clients. See journal/nearline-storm.md.
class BatchAllocator {
 public:
  /// 64 slots of a disk, or 17 chunks of a copy connection.
  static constexpr size_t kSlabSize = 4352 * kKiB;

  /// Keeps `slab_count` more slabs in the pool while it exists. Another thread makes them resident.
  /// The pool retains them for later reservations.
  class SlabReservation {
   public:
    explicit SlabReservation(size_t slab_count);
    SlabReservation(const SlabReservation&) = delete;
    ~SlabReservation();

   private:
    size_t slab_count_;
  };

  /// A batch of a small `batch_size` uses no slab.
  explicit BatchAllocator(size_t batch_size) : uses_slabs_(batch_size >= kSlabSize / 2) {}

  /// Like Buffer::allocate, which serves the request if the pool is empty.
  /// Precondition: `size` is a multiple of kPageSize.
  Buffer allocate_buffer(size_t size);

 private:
  bool uses_slabs_;
  /// The end of the current slab.
  Buffer unused_;
};

}  // namespace evac
