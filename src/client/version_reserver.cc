#include "client/version_reserver.h"

namespace evac {
namespace {

/// Each refused proposal advances a reservation by 1. With the same step, a client that always has
/// proposals in flight would stay below the reservation.
constexpr uint64_t kProposalStep = 2;

}  // namespace

Task<Result<ReservedVersion>> VersionReserver::reserve_version(BlockOperation operation) {
  co_return co_await retrier_.retry_attempts<ReservedVersion>(
      operation, [&](ReplicaRound& round) { return attempt_reservation(operation, round); });
}

Task<Result<ReservedVersion>> VersionReserver::attempt_reservation(BlockOperation& operation,
                                                                   ReplicaRound& round) {
  const Version proposal = std::max(highest_version_, Version::make_reserved(Revision::none, 0))
                               .advance_counter(kProposalStep);
  highest_version_ = proposal;
  const ReservedVersion response =
      EVAC_CO_TRY(co_await request_version(operation, round, {.version = proposal}));
  if (response.version == proposal) co_return response;
  highest_version_ = std::max(highest_version_, response.version);
  co_return co_await request_version(
      operation, round,
      {.version = response.version, .is_confirmation = true, .replaced_proposal = proposal});
}

Task<Result<ReservedVersion>> VersionReserver::request_version(BlockOperation& operation,
                                                               ReplicaRound& round,
                                                               ReserveVersionRequest request) {
  struct Responses {
    Quorum quorum;
    ReservedVersion highest;
  };
  // The round outlives this task.
  const auto responses = std::make_shared<Responses>(Quorum(round.get_entry()));
  for (const DiskId disk : round.get_entry().get_active_members()) {
    round.send(disk, request, [responses, disk](const ReserveVersionRequest::Response& response) {
      responses->quorum.record_answer(make_answer(disk, response.status, response.version));
      ReservedVersion& highest = responses->highest;
      highest.version = std::max(highest.version, response.version);
      highest.generation = std::max(highest.generation, response.generation);
      highest.is_index_filling |= response.is_index_filling;
    });
  }
  EVAC_CO_TRY(
      co_await retrier_.wait_for_write_set(operation, round, responses->quorum, request.version));
  responses->highest.granting_disks = round.get_entry().get_write_set();
  co_return responses->highest;
}

}  // namespace evac
