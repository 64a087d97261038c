#include "protocol/replica_round.h"

namespace evac {

ReplicaResponse make_answer(DiskId disk, const ReplicaStatus& status, Version version) {
  return {disk, version, status.is_verified, status.map_revision, status.peer_start_revision};
}

Task<void> ReplicaRound::wait_for_responses() {
  while (!pending_.empty() && !redirect_) co_await wait_for_progress();
}

const ReplicaRound::Failure* ReplicaRound::find_failure(DiskId disk) const {
  const auto found = std::ranges::find(failures_, disk, &Failure::disk);
  return found != failures_.end() ? &*found : nullptr;
}

Error ReplicaRound::describe_failure() const {
  std::string message = fmt::format("extent={} epoch={}", header_.extent, header_.epoch);
  if (redirect_) return {ErrorCode::retry, message + " is outdated"};
  for (const Failure& failure : failures_) {
    message += fmt::format("; {}: {}", failure.disk, failure.error.message);
  }
  if (failures_.empty()) message += ": too few verified replicas answered";
  return {ErrorCode::unavailable, message};
}

}  // namespace evac
