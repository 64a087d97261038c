#include "server/copy/copy_link.h"

namespace evac {
namespace {

/// Bridges the gaps between the moves of a drain. After a longer one the window is outdated, and a
/// shard of a large cluster would keep thousands of connections.
constexpr Duration kLinkIdleTimeout = 5s;
/// Ten times the CPU time that the start of a copy of 1 GiB takes.
constexpr Duration kStartInterval = 250ms;

}  // namespace

CopyLink::CopyLink(Network& network, std::string address, Uuid cluster_id, ProbeClock& clock)
    : connection_(network, std::move(address)), clock_(clock) {
  connection_.bind_cluster(cluster_id);
}

uint64_t CopyLink::open_batch() {
  open_batch_ids_.insert(++last_batch_id_);
  if (reporter_.is_empty()) reporter_.spawn(report_open_batches());
  return last_batch_id_;
}

void CopyLink::close_batch(uint64_t batch_id, bool is_staged) {
  open_batch_ids_.erase(batch_id);
  last_close_time_ = get_now();
  if (!is_staged) return;
  has_abandoned_batch_ = true;
  batch_abandoned_.notify_all();
}

Duration CopyLink::get_idle_time() const {
  return open_batch_ids_.empty() ? get_now() - last_close_time_ : Duration(0);
}

Task<void> CopyLink::report_open_batches() {
  while (true) {
    // The first report is immediate, because it aligns the clocks.
    if (!has_abandoned_batch_ && std::exchange(has_reported_, true))
      co_await batch_abandoned_.wait_for(kRetainInterval);
    if (!std::exchange(has_abandoned_batch_, false) && open_batch_ids_.empty()) co_return;
    // A failure closes the connection, whose batches the source then frees.
    const auto response = co_await connection_.call(
        RetainBatchesRequest{{open_batch_ids_.begin(), open_batch_ids_.end()}, clock_.get_time()});
    if (response) clock_.record_peer_time(response->probe_time);
  }
}

CopyLink& CopyTarget::get_link(const std::string& address, Uuid cluster_id, ProbeClock& clock) {
  if (expiry_.is_empty()) expiry_.spawn(close_idle_links());
  return links_.try_emplace(address, network_, address, cluster_id, clock).first->second;
}

bool CopyTarget::has_more_urgent_pull(IoPriority priority) const {
  return std::ranges::any_of(std::span(pull_counts_).first(get_copy_rank(priority)),
                             [](size_t count) { return count > 0; });
}

Task<void> CopyTarget::wait_for_start() {
  while (get_now() < next_start_time_) co_await sleep_until(next_start_time_);
  next_start_time_ = get_now() + kStartInterval;
}

Task<void> CopyTarget::close_idle_links() {
  while (!links_.empty()) {
    co_await sleep_for(kLinkIdleTimeout);
    std::erase_if(links_,
                  [](const auto& link) { return link.second.get_idle_time() >= kLinkIdleTimeout; });
  }
  first_batch_blocks_ = kMinimumBatchBlocks;
}

}  // namespace evac
