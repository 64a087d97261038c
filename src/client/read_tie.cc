#include "client/read_tie.h"

#include "protocol/tie_messages.h"

namespace evac {

void ReadTie::add_member(DiskId disk) {
  members_.push_back(disk);
  calls_.spawn(await_start(disk));
}

TimePoint ReadTie::get_next_member_time() const {
  if (is_closed_) return TimePoint::max();
  return start_time_ + stagger_ * std::ssize(members_);
}

Task<void> ReadTie::await_start(DiskId disk) {
  const auto response = co_await directory_.call(AwaitReadStartRequest{{disk}, id_});
  if (!response || !response->is_running) co_return;
  close();
  for (const DiskId member : std::exchange(members_, {})) {
    if (member != disk) calls_.spawn(cancel_member(member));
  }
}

Task<void> ReadTie::cancel_member(DiskId disk) {
  std::ignore = co_await directory_.call(CancelReadRequest{{disk}, id_});
}

}  // namespace evac
