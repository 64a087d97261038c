#include "nbd/write_order.h"

namespace evac::nbd {
namespace {

/// More ranges are replaced by their hull, which can cost an unnecessary probe.
constexpr size_t kMaximumRangeCount = 4096;

}  // namespace

WriteOrder::WriteOrder(std::shared_ptr<Group> group, ClientIdentity client)
    : group_(std::move(group)), client_(std::move(client)) {
  group_->connections.push_back(*this);
}

Task<Result<void>> WriteOrder::run_write(Volume& volume, uint64_t offset, uint64_t length,
                                         Task<Result<void>> write) {
  const auto range = Range::right_open(offset, offset + length);
  ActiveWrite active_write;
  active_write.range = range;
  active_write.sequence_number = ++group_->write_count;
  active_writes_.push_back(active_write);
  const ScopeExit end_write([&] { active_write.ended.notify_all(); });
  while (ActiveWrite* predecessor = find_predecessor(active_write)) {
    co_await predecessor->ended.wait();
  }
  const PeerProbe::Mark foreign_mark = find_latest_foreign_write(range);

  // The first write, and each one to a shared volume, can follow a write through another gateway.
  // Their probes make the end of the connection visible to the write gate.
  if (start_mark_ == 0 || volume.is_shared()) start_mark_ = peer_probe_.create_mark();
  std::ignore = co_await peer_probe_.confirm_open(start_mark_);
  // No write is answered until the acquisition ends, so no other probe may use up its prefix bytes.
  EVAC_CO_TRY(co_await volume.acquire_writer());
  if (!co_await peer_probe_.confirm_open(foreign_mark)) {
    dropped_write_error_ = make_error(ErrorCode::unavailable,
                                      "write dropped: its connection is closed, and another has "
                                      "written to offset={} length={}",
                                      offset, length);
    co_return dropped_write_error_;
  }
  for (WriteOrder& connection : group_->connections) {
    if (&connection != this) connection.record_foreign_write(range);
  }
  co_return co_await write;
}

void WriteOrder::report_dropped_write() {
  mark_requests_complete();
  const Result<void> error = std::exchange(dropped_write_error_, {});
  if (error) return;
  for (WriteOrder& connection : group_->connections) {
    if (is_sibling(connection)) connection.reported_error_ = error;
  }
}

Task<Result<void>> WriteOrder::take_reported_error() {
  co_await wait_for_closed_siblings(std::nullopt);
  co_return std::exchange(reported_error_, {});
}

std::vector<std::shared_ptr<WriteOrder::Completion>> WriteOrder::list_closed_siblings(
    std::optional<Range> range) const {
  std::vector<std::shared_ptr<Completion>> completions;
  for (const WriteOrder& connection : group_->connections) {
    if (is_sibling(connection) && (!range || connection.has_write(*range)) &&
        connection.has_peer_shut_down_()) {
      completions.push_back(connection.completion_);
    }
  }
  // Two closed connections would wait for each other. Checking this one last excludes any cycle.
  if (!completions.empty() && has_peer_shut_down_()) completions.clear();
  return completions;
}

Task<void> WriteOrder::wait_for_closed_siblings(std::optional<Range> range) {
  for (const auto& completion : list_closed_siblings(range)) {
    while (!completion->is_complete) co_await completion->completed.wait();
  }
}

bool WriteOrder::has_write(Range range) const {
  return intersects(deferred_writes_, range) ||
         std::ranges::any_of(active_writes_, [&](const ActiveWrite& write) {
           return intersects(write.range, range);
         });
}

void WriteOrder::mark_requests_complete() {
  completion_->is_complete = true;
  completion_->completed.notify_all();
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

void WriteOrder::record_foreign_write(Range range) {
  const PeerProbe::Mark mark = peer_probe_.create_mark();
  if (foreign_writes_.iterative_size() >= kMaximumRangeCount) {
    foreign_writes_.add({hull(foreign_writes_), mark});
  }
  foreign_writes_.add({range, mark});
}

PeerProbe::Mark WriteOrder::find_latest_foreign_write(Range range) const {
  PeerProbe::Mark mark = 0;
  for (auto [entry, end] = foreign_writes_.equal_range(range); entry != end; ++entry) {
    mark = std::max(mark, entry->second);
  }
  return mark;
}

}  // namespace evac::nbd
