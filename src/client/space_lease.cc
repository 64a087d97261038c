#include "client/space_lease.h"

namespace evac {

bool needs_space_lease(const DiskDirectory& directory, const DiskList& recipients,
                       std::span<const Block> blocks) {
  return !blocks.empty() && !blocks.front().data.empty() &&
         std::ranges::any_of(recipients, [&](DiskId disk) { return directory.may_be_full(disk); });
}

Task<Result<void>> lease_space(OperationRetrier& retrier, BlockOperation& operation,
                               ReplicaRound& round, const DiskList& recipients,
                               std::span<const Block> blocks) {
  const LeaseSpaceRequest request{.first_index = blocks.front().index,
                                  .block_count = static_cast<uint32_t>(blocks.size()),
                                  .version = blocks.front().version,
                                  .layer = blocks.front().layer};
  // The members that have the space. After a failure, the round outlives this function.
  const auto quorum = std::make_shared<Quorum>(round.get_entry());
  for (const DiskId disk : recipients) {
    const ReplicaResponse answer{.disk = disk, .version = request.version};
    if (round.get_directory().may_be_full(disk)) {
      round.send(disk, request, [quorum, answer](const auto&) { quorum->record_answer(answer); });
    } else {
      quorum->record_answer(answer);
    }
  }
  if (!quorum->can_acknowledge(request.version)) {
    EVAC_CO_TRY(co_await retrier.wait_for_write_set(operation, round, *quorum, request.version));
  }
  round.abandon_requests();
  co_return {};
}

}  // namespace evac
