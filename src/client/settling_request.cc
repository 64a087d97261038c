#include "client/settling_request.h"

namespace evac {
namespace {

/// Long enough that the ballots of two replicas seldom overtake each other.
constexpr Duration kMinimumBallotHedgeDelay = 250ms;

}  // namespace

Task<Result<SettleBlockRequest::Response>> request_settling(ReplicaRound& round,
                                                            ReplicaSelector& selector,
                                                            uint32_t index, SettlingGoal goal) {
  std::optional<SettleBlockRequest::Response> settlement;
  const ReplicaSet& current = round.get_entry().current;
  const DiskList ranking = selector.rank_disks({current.begin(), current.end()});
  for (const DiskId disk : ranking) {
    round.send(disk, SettleBlockRequest{{}, index, goal},
               [&settlement, index](SettleBlockRequest::Response& response) {
                 if (!settlement && response.block.index == index && is_intact(response.block)) {
                   settlement = std::move(response);
                 }
               });
    const TimePoint deadline =
        disk == ranking.back()
            ? TimePoint::max()
            : get_now() + std::max(kMinimumBallotHedgeDelay, 8 * selector.get_hedge_delay());
    while (!settlement && !round.get_pending_disks().empty() && !round.get_redirect() &&
           co_await round.wait_for_progress(deadline)) {
    }
    if (settlement) co_return *std::move(settlement);
    if (round.get_redirect()) co_return std::unexpected(round.describe_failure());
  }
  for (const ReplicaRound::Failure& failure : round.get_failures()) {
    if (failure.error.code == ErrorCode::corrupt) co_return std::unexpected(failure.error);
  }
  co_return std::unexpected(round.describe_failure());
}

}  // namespace evac
