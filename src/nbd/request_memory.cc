#include "nbd/request_memory.h"

namespace evac::nbd {
namespace {

/// Connections on other threads release memory without a notification.
constexpr Duration kBudgetPollInterval = 5ms;

}  // namespace

bool MemoryBudget::try_acquire(size_t byte_count, size_t headroom) {
  if (!try_subtract(byte_count, headroom)) return false;
  if (parent_ == nullptr || parent_->try_subtract(byte_count, headroom)) return true;
  free_bytes_ += byte_count;
  return false;
}

void MemoryBudget::release_bytes(size_t byte_count) {
  free_bytes_ += byte_count;
  if (parent_ != nullptr) parent_->free_bytes_ += byte_count;
}

bool MemoryBudget::is_scarce(size_t byte_count) const {
  return free_bytes_ < byte_count + capacity_bytes_ / 2 ||
         (parent_ != nullptr && parent_->is_scarce(byte_count));
}

MemoryBudget& MemoryBudget::get_share(const std::string& client_name) {
  const std::lock_guard lock(mutex_);
  std::unique_ptr<MemoryBudget>& share = shares_[client_name];
  if (!share) share = std::make_unique<MemoryBudget>(kShareBytes, this);
  return *share;
}

bool MemoryBudget::try_subtract(size_t byte_count, size_t headroom) {
  size_t free_bytes = free_bytes_;
  while (free_bytes >= byte_count + headroom) {
    if (free_bytes_.compare_exchange_weak(free_bytes, free_bytes - byte_count)) return true;
  }
  return false;
}

Task<RequestMemory::Permit> RequestMemory::acquire_bytes(size_t byte_count,
                                                         std::function<bool()> is_cancelled) {
  while (!try_acquire(byte_count)) {
    if (is_cancelled && is_cancelled()) co_return Permit();
    co_await released_.wait_for(kBudgetPollInterval);
  }
  co_return Permit(this, {byte_count});
}

bool RequestMemory::needs_scarce_memory(size_t byte_count) const {
  const size_t excess = get_shared_part(used_bytes_ + byte_count) - get_shared_part(used_bytes_);
  return excess > 0 && budget_->is_scarce(excess);
}

size_t RequestMemory::get_shared_part(size_t used_bytes) const {
  return used_bytes - std::min(used_bytes, reserved_bytes_);
}

bool RequestMemory::try_acquire(size_t byte_count) {
  if (used_bytes_ + byte_count > kConnectionMemoryLimit) return false;
  const size_t excess = get_shared_part(used_bytes_ + byte_count) - get_shared_part(used_bytes_);
  const size_t headroom = used_bytes_ > 0 ? kBudgetHeadroom : 0;
  if (excess > 0 && !budget_->try_acquire(excess, headroom)) return false;
  used_bytes_ += byte_count;
  return true;
}

void RequestMemory::release_bytes(size_t byte_count) {
  const size_t excess = get_shared_part(used_bytes_) - get_shared_part(used_bytes_ - byte_count);
  if (excess > 0) budget_->release_bytes(excess);
  used_bytes_ -= byte_count;
  released_.notify_all();
}

}  // namespace evac::nbd
