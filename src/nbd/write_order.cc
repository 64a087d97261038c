#include "nbd/write_order.h"

namespace evac::nbd {
namespace {

/// More ranges are replaced by their hull, which can cost an unnecessary probe.
constexpr size_t kMaximumRangeCount = 4096;

}  // namespace

WriteOrder::WriteOrder(std::shared_ptr<Group> group, bool is_volume_shared)
    : group_(std::move(group)), is_volume_shared_(is_volume_shared) {
  group_->connections.push_back(*this);
}

Task<Result<void>> WriteOrder::run_write(uint64_t offset, uint64_t length, PeerProbe probe_peer,
                                         Task<Result<void>> write) {
  const auto range = RangeSet::interval_type::right_open(offset, offset + length);
  ActiveWrite active_write;
  active_write.range = range;
  active_write.sequence_number = ++group_->write_count;
  active_writes_.push_back(active_write);
  const ScopeExit end_write([&] { active_write.ended.notify_all(); });
  while (ActiveWrite* predecessor = find_predecessor(active_write)) {
    co_await predecessor->ended.wait();
  }

  const bool is_unprobed = intersects(unprobed_ranges_, range);
  const bool has_conflict = is_unprobed || intersects(probed_ranges_, range);
  // The first write, and each one to a shared volume, can follow a write through another gateway.
  // Their probes make the end of the connection visible to the write gate.
  uint64_t probe_count = has_conflict ? started_probe_count_ : 1;
  if (is_unprobed || is_volume_shared_) probe_count = started_probe_count_ + 1;
  const bool was_peer_open = co_await complete_probes(probe_count, probe_peer);
  if (has_conflict && !was_peer_open) {
    co_return make_error(ErrorCode::unavailable,
                         "write dropped: its connection is closed, and another has written to "
                         "offset={} length={}",
                         offset, length);
  }
  for (WriteOrder& connection : group_->connections) {
    if (&connection != this) connection.record_foreign_write(range);
  }
  co_return co_await write;
}

WriteOrder::ActiveWrite* WriteOrder::find_predecessor(const ActiveWrite& write) const {
  for (WriteOrder& connection : group_->connections) {
    if (&connection == this) continue;
    for (ActiveWrite& other : connection.active_writes_) {
      if (other.sequence_number > write.sequence_number) break;
      if (intersects(other.range, write.range)) return &other;
    }
  }
  return nullptr;
}

Task<bool> WriteOrder::complete_probes(uint64_t probe_count, const PeerProbe& probe_peer) {
  while (successful_probe_count_ < probe_count && !is_peer_closed_) {
    if (started_probe_count_ > successful_probe_count_) {
      co_await probe_ended_.wait();
      continue;
    }
    ++started_probe_count_;
    probed_ranges_.swap(unprobed_ranges_);
    is_peer_closed_ = !co_await probe_peer();
    if (!is_peer_closed_) {
      ++successful_probe_count_;
      probed_ranges_.clear();
    }
    probe_ended_.notify_all();
  }
  co_return successful_probe_count_ >= probe_count;
}

void WriteOrder::record_foreign_write(RangeSet::interval_type range) {
  unprobed_ranges_ += range;
  if (unprobed_ranges_.iterative_size() > kMaximumRangeCount) {
    unprobed_ranges_ += hull(unprobed_ranges_);
  }
}

}  // namespace evac::nbd
