#pragma once

#include "disk/engine/layout.h"
#include "runtime/signal.h"

namespace evac::store {

/// A read of consecutive slots that is in progress. Other readers of these slots wait for it
/// instead of sending their own requests, each of which would take seconds at a bad sector.
class PendingRead : public ListHook {
 public:
  PendingRead(IntrusiveList<PendingRead>& reads, uint32_t first_slot, uint32_t slot_count)
      : first_slot_(first_slot), slot_count_(slot_count) {
    reads.push_back(*this);
  }
  PendingRead(const PendingRead&) = delete;
  ~PendingRead() {
    if (outcome_) outcome_->ended.notify_all();
  }

  bool overlaps_slots(uint32_t first_slot, uint32_t slot_count) const {
    return first_slot < first_slot_ + slot_count_ && first_slot_ < first_slot + slot_count;
  }
  void share_bytes(const Buffer& bytes) {
    if (outcome_) outcome_->bytes = bytes;
  }
  /// Returns the unverified contents of `slot` once this object is destroyed; empty after a
  /// failure.
  Task<Buffer> wait_for_slot(uint32_t slot) {
    const size_t offset = (std::max(slot, first_slot_) - first_slot_) * kSlotSize;
    if (!outcome_) outcome_ = std::make_shared<Outcome>();
    const std::shared_ptr<Outcome> outcome = outcome_;
    co_await outcome->ended.wait();
    co_return outcome->bytes.empty() ? Buffer() : outcome->bytes.slice(offset, kSlotSize);
  }

 private:
  struct Outcome {
    Buffer bytes;
    Signal ended;
  };

  uint32_t first_slot_;
  uint32_t slot_count_;
  /// Created by the first waiter.
  std::shared_ptr<Outcome> outcome_;
};

}  // namespace evac::store
