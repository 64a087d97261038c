#include "client/space_lease.h"

namespace evac {
namespace {

/// How long a refused write waits for the other members' leases in order to release them.
constexpr Duration kLeaseReleaseTimeout = 100ms;

bool is_asked_for_lease(const DiskDirectory& directory, const DiskList& recipients, DiskId disk) {
  return recipients.size() < kReplicaCount || directory.may_be_full(disk);
}

/// What the members have responded to the lease requests of one attempt.
struct LeaseResponses {
  /// The members that have the space.
  Quorum quorum;
  DiskList granting_disks;
};

/// The leases of a refused write would otherwise keep their space from other writes.
Task<void> release_leases(ReplicaRound& round, LeaseSpaceRequest request,
                          DiskList& granting_disks) {
  request.is_release = true;
  const TimePoint deadline = get_now() + kLeaseReleaseTimeout;
  do {
    for (const DiskId disk : std::exchange(granting_disks, {})) {
      round.send(disk, request, [](const auto&) {});
    }
  } while (!round.get_pending_disks().empty() && co_await round.wait_for_progress(deadline));
}

}  // namespace

bool needs_space_lease(const DiskDirectory& directory, const DiskList& recipients,
                       std::span<const Block> blocks) {
  return !blocks.empty() && !blocks.front().data.empty() &&
         std::ranges::any_of(recipients, [&](DiskId disk) {
           return is_asked_for_lease(directory, recipients, disk);
         });
}

Task<Result<void>> lease_space(OperationRetrier& retrier, ReplicaSelector& selector,
                               BlockOperation& operation, ReplicaRound& round,
                               const DiskList& recipients, std::span<const Block> blocks) {
  const LeaseSpaceRequest request{.first_index = blocks.front().index,
                                  .block_count = static_cast<uint32_t>(blocks.size()),
                                  .version = blocks.front().version,
                                  .layer = blocks.front().layer};
  // After a failure, the round outlives this function.
  const auto responses = std::make_shared<LeaseResponses>(Quorum(round.get_entry()));
  Quorum& quorum = responses->quorum;
  for (const DiskId disk : recipients) {
    const ReplicaResponse answer{.disk = disk, .version = request.version};
    if (!is_asked_for_lease(round.get_directory(), recipients, disk)) {
      quorum.record_answer(answer);
      continue;
    }
    round.send(disk, request, [&selector, responses, answer](const auto& response) {
      selector.record_status(answer.disk, response.status);
      responses->quorum.record_answer(answer);
      responses->granting_disks.push_back(answer.disk);
    });
  }
  if (!quorum.can_acknowledge(request.version)) {
    const Result<void> result =
        co_await retrier.wait_for_write_set(operation, round, quorum, request.version);
    if (!result && result.error().code == ErrorCode::no_space) {
      co_await release_leases(round, request, responses->granting_disks);
    }
    EVAC_CO_TRY(result);
  }
  round.abandon_requests();
  co_return {};
}

}  // namespace evac
