#include "client/read_tie.h"

#include "protocol/tie_messages.h"

namespace evac {

void ReadTie::add_member(DiskId disk) {
  members_.push_back(disk);
  next_member_time_ = get_now() + selector_.get_tie_stagger();
  if (members_.size() == 1) {
    // If its server is silent, the next member has the data by the end of the hedge delay.
    next_member_time_ = std::max(next_member_time_, get_now() + selector_.get_hedge_delay() / 2);
    return calls_.spawn(await_queue_timeout(disk));
  }
  if (members_.size() == 2) calls_.spawn(await_start(members_.front()));
  calls_.spawn(await_start(disk));
}

/// A read that starts in time causes no packet beyond its own; see journal/small-packets.md.
Task<void> ReadTie::await_queue_timeout(DiskId disk) {
  const auto response = co_await round_.get_directory().call(
      AwaitReadStartRequest{{disk}, id_, selector_.get_tie_stagger() - selector_.get_round_trip()});
  if (!response || members_.size() != 1) co_return;
  if (response->is_running) close();
  if (!response->is_queued) co_return;
  next_member_time_ = get_now();
  round_.notify_progress();
}

Task<void> ReadTie::await_start(DiskId disk) {
  const auto response = co_await round_.get_directory().call(AwaitReadStartRequest{{disk}, id_});
  if (!response || !response->is_running) co_return;
  close();
  for (const DiskId member : std::exchange(members_, {})) {
    if (member != disk) calls_.spawn(cancel_member(member));
  }
}

Task<void> ReadTie::cancel_member(DiskId disk) {
  std::ignore = co_await round_.get_directory().call(CancelReadRequest{{disk}, id_});
}

}  // namespace evac
