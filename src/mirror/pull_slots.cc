#include "mirror/pull_slots.h"

namespace evac {

PullSlots::Permit PullSlots::try_acquire(const std::string& source) {
  if (total_count_ >= (counts_by_source_.contains(source) ? 1 : 2) * kSharedCount) return {};
  ++total_count_;
  ++counts_by_source_[source];
  return Permit(this, {source});
}

Task<PullSlots::Permit> PullSlots::acquire_slot(std::string source) {
  while (true) {
    if (Permit permit = try_acquire(source)) co_return permit;
    co_await released_.wait();
  }
}

void PullSlots::release_slot(const std::string& source) {
  --total_count_;
  if (--counts_by_source_.at(source) == 0) counts_by_source_.erase(source);
  released_.notify_all();
}

}  // namespace evac
