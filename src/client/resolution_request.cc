#include "client/resolution_request.h"

namespace evac {

Task<Result<ResolveBlockRequest::Response>> request_resolution(ReplicaRound& round,
                                                               ClientContext& context,
                                                               ResolveBlockRequest request,
                                                               DiskList unresponsive_disks) {
  std::optional<ResolveBlockRequest::Response> resolution;
  const ReplicaSet& current = round.get_entry().current;
  // All clients prefer the same member, because the ballots of two members overtake each other.
  DiskList ranking;
  for (const DiskId disk : current) {
    if (!contains_disk(unresponsive_disks, disk) && context.selector.is_usable(disk)) {
      ranking.push_back(disk);
    }
  }
  for (const bool is_unresponsive : {false, true}) {
    for (const DiskId disk : current) {
      if (!contains_disk(ranking, disk) &&
          contains_disk(unresponsive_disks, disk) == is_unresponsive) {
        ranking.push_back(disk);
      }
    }
  }
  const Duration hedge_delay = std::max(context.resolution_timing.minimum_hedge_delay,
                                        8 * context.selector.get_hedge_delay());
  for (const DiskId disk : ranking) {
    request.has_failed_elsewhere = disk != ranking.front();
    round.send(disk, request, [&](ResolveBlockRequest::Response& response) {
      if (!resolution && response.block.index == request.index && is_intact(response.block)) {
        resolution = std::move(response);
      }
    });
    const TimePoint deadline = disk == ranking.back() ? TimePoint::max() : get_now() + hedge_delay;
    while (!resolution && !round.get_pending_disks().empty() && !round.get_redirect() &&
           co_await round.wait_for_progress(deadline)) {
    }
    if (resolution) co_return *std::move(resolution);
    if (round.get_redirect()) co_return std::unexpected(round.describe_failure());
  }
  for (const ReplicaRound::Failure& failure : round.get_failures()) {
    if (failure.error.code == ErrorCode::corrupt) co_return std::unexpected(failure.error);
  }
  co_return std::unexpected(round.describe_failure());
}

}  // namespace evac
