#include "protocol/replica_round.h"

namespace evac {

ReplicaResponse make_answer(DiskId disk, const ReplicaStatus& status, Version version,
                            BallotState ballot_state) {
  return {.disk = disk,
          .version = version,
          .is_verified = status.is_verified,
          .map_revision = status.map_revision,
          .peer_start_revision = status.peer_start_revision,
          .generation = status.generation,
          .recorded_generation = status.recorded_generation,
          .is_synchronizing = status.is_synchronizing,
          .ballot_state = ballot_state};
}

Task<void> ReplicaRound::wait_for_responses() {
  while (!pending_.empty() && !redirect_) co_await wait_for_progress();
}

void ReplicaRound::abandon_requests() {
  requests_.cancel_all();
  pending_.clear();
  failures_.clear();
}

void ReplicaRound::record_failure(DiskId disk, Error error) {
  const auto is_rejected = [&](DiskId member) {
    const RpcClient* connection = directory_.find_connection(member);
    return connection != nullptr && connection->is_rejected();
  };
  // Unless all members reject the handshake, the fault is that server's clock or certificate.
  if (error.code == ErrorCode::permission_denied && is_rejected(disk) &&
      !std::ranges::all_of(entry_.get_active_members(), is_rejected)) {
    error.code = ErrorCode::unavailable;
  }
  failures_.push_back({disk, std::move(error)});
}

const ReplicaRound::Failure* ReplicaRound::find_failure(DiskId disk) const {
  const auto found = std::ranges::find(failures_, disk, &Failure::disk);
  return found != failures_.end() ? &*found : nullptr;
}

Error ReplicaRound::describe_failure() const {
  std::string message = fmt::format("extent={} epoch={}", header_.extent, header_.epoch);
  if (redirect_) return {ErrorCode::retry, message + " is outdated"};
  for (const Failure& failure : failures_) {
    // No other member has an extent that a snapshot has lost.
    if (header_.limit != kHeadLimit && failure.error.code == ErrorCode::corrupt)
      return failure.error;
    message += fmt::format("; {}: {}", failure.disk, failure.error.message);
  }
  for (const DiskId disk : pending_) message += fmt::format("; {}: no response", disk);
  if (failures_.empty() && pending_.empty()) message += ": too few verified replicas answered";
  return {ErrorCode::unavailable, message};
}

Task<bool> offer_entry(DiskDirectory& directory, ExtentId extent, const ObservedEntry& observed,
                       Generation generation, DiskList disks) {
  bool is_accepted = false;
  ReplicaRound round(directory, extent, observed, generation);
  for (const DiskId disk : disks) {
    round.send(disk, OfferEntryRequest{.entry = observed.entry},
               [&](const auto&) { is_accepted = true; });
  }
  co_await round.wait_for_responses();
  co_return is_accepted;
}

}  // namespace evac
