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

}  // namespace

Task<Result<DiskList>> prepare_recipients(OperationRetrier& retrier, ReplicaSelector& selector,
                                          BlockOperation& operation, ReplicaRound& round,
                                          std::span<const Block> blocks) {
  DiskList recipients = retrier.choose_recipients(operation, round.get_entry());
  const bool has_data = !blocks.empty() && !blocks.front().data.empty();
  // A probe of unavailable members carries no data, which they could store although the write ends
  // with ErrorCode::no_space.
  if (has_data && recipients.size() < kReplicaCount) {
    const std::pair blocking_state(operation.blocking_failure, operation.blocking_start);
    const Result<void> probe =
        co_await lease_space(retrier, selector, operation, round, recipients, blocks);
    if (!round.get_failures().empty() || !round.get_pending_disks().empty() ||
        round.get_redirect()) {
      EVAC_CO_TRY(probe);
    }
    // A member can grant leases and refuse writes, so the duration of its failure continues.
    std::tie(operation.blocking_failure, operation.blocking_start) = blocking_state;
    recipients = retrier.choose_recipients(operation, round.get_entry());
    if (recipients.size() < kReplicaCount) EVAC_CO_TRY(probe);
  }
  const auto may_be_full = [&](DiskId disk) { return round.get_directory().may_be_full(disk); };
  if (has_data && std::ranges::any_of(recipients, may_be_full)) {
    EVAC_CO_TRY(co_await lease_space(retrier, selector, operation, round, recipients, blocks));
  }
  co_return recipients;
}

}  // namespace evac
