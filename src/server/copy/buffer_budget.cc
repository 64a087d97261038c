#include "server/copy/buffer_budget.h"

#include <algorithm>
#include <numeric>

namespace evac {

void BufferBudget::Releaser::operator()(BufferBudget* budget) const {
  budget->leased_blocks_[get_copy_rank(priority)] -= block_count;
  budget->changed_.notify_all();
}

Task<BufferBudget::Lease> BufferBudget::acquire_lease(IoPriority priority, size_t block_count,
                                                      TimePoint deadline) {
  const size_t rank = get_copy_rank(priority);
  block_count = std::clamp<size_t>(block_count, 1, kBatchBlocks);
  Request request;
  queues_[rank].push_back(request);
  const ScopeExit wake_others([&] { changed_.notify_all(); });
  while (compute_grant(request, rank, block_count) == 0) {
    if (get_now() >= deadline) co_return Lease();
    co_await changed_.wait_until(
        get_now() < request.reserve_time ? std::min(request.reserve_time, deadline) : deadline);
  }
  const size_t granted_count = compute_grant(request, rank, block_count);
  leased_blocks_[rank] += granted_count;
  co_return Lease(this, {priority, granted_count});
}

size_t BufferBudget::compute_grant(const Request& request, size_t rank, size_t block_count) const {
  if (&queues_[rank].front() != &request) return 0;
  const bool is_most_urgent = std::ranges::all_of(std::span(queues_).first(rank),
                                                  [](const auto& queue) { return queue.empty(); });
  const size_t leased_count = std::reduce(leased_blocks_.begin(), leased_blocks_.end());
  if (is_most_urgent && leased_count + block_count <= kSharedBlocks) return block_count;
  return leased_blocks_[rank] == 0 && get_now() >= request.reserve_time
             ? std::min(block_count, kReservedBlocks)
             : 0;
}

}  // namespace evac
