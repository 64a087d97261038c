#include "client/replica_comparison.h"

namespace evac {

Task<Result<Finality>> attempt_finality_query(ReplicaRound& round, uint32_t index,
                                              Duration straggler_timeout) {
  Quorum quorum(round.get_entry());
  for (const DiskId disk : round.get_entry().get_members()) {
    round.send(disk, ReadBlockRequest{.index = index, .is_version_only = true},
               [&quorum, disk](const ReadBlockRequest::Response& response) {
                 quorum.record_answer(make_answer(disk, response.status, response.block.version));
               });
  }
  while (!round.get_pending_disks().empty() && !round.get_redirect() &&
         co_await round.wait_for_progress(quorum.has_read_quorum() ? get_now() + straggler_timeout
                                                                   : TimePoint::max())) {
  }
  if (round.get_redirect()) co_return std::unexpected(round.describe_failure());
  co_return Finality{quorum.has_all_answers() && quorum.is_saved(quorum.get_highest_version())
                         ? std::optional(quorum.get_highest_version())
                         : std::nullopt,
                     quorum.has_all_answers()};
}

}  // namespace evac
