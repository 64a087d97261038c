#include "map/quorum.h"

namespace evac {

bool share_majority(const ReplicaSet& first, const ReplicaSet& second) {
  const size_t shared_count =
      std::ranges::count_if(first, [&](DiskId disk) { return contains_disk(second, disk); });
  return shared_count >= kMajority;
}

void Quorum::record_answer(const ReplicaResponse& answer) {
  const auto found = std::ranges::find(answers_, answer.disk, &ReplicaResponse::disk);
  (found != answers_.end() ? *found : answers_.emplace_back()) = answer;
}

const ReplicaResponse* Quorum::find_answer(DiskId disk) const {
  const auto found = std::ranges::find(answers_, disk, &ReplicaResponse::disk);
  return found != answers_.end() ? &*found : nullptr;
}

Version Quorum::get_highest_version() const {
  Version highest;
  for (const ReplicaResponse& answer : answers_) highest = std::max(highest, answer.version);
  return highest;
}

Generation Quorum::get_generation() const {
  Generation highest = Generation::none;
  for (const ReplicaResponse& answer : answers_) highest = std::max(highest, answer.generation);
  return highest;
}

Revision Quorum::get_peer_start_revision() const {
  Revision highest = Revision::none;
  for (const ReplicaResponse& answer : answers_) {
    highest = std::max(highest, answer.peer_start_revision);
  }
  return highest;
}

bool Quorum::is_holder(DiskId disk, Version version) const {
  const ReplicaResponse* answer = find_answer(disk);
  if (answer == nullptr || answer->version < version) return false;
  return std::ranges::all_of(answers_, [&](const ReplicaResponse& other) {
    return other.disk == disk || other.peer_start_revision <= answer->map_revision;
  });
}

size_t Quorum::count_holders(const ReplicaSet& disks, Version version) const {
  return std::ranges::count_if(disks, [&](DiskId disk) { return is_holder(disk, version); });
}

bool Quorum::can_acknowledge(Version version) const {
  return count_holders(entry_.get_write_set(), version) == kReplicaCount &&
         count_holders(entry_.current, version) >= kMajority;
}

template <typename Predicate>
bool Quorum::includes_saving_quorum(Predicate predicate) const {
  return std::ranges::all_of(entry_.get_saving_set(), predicate) &&
         std::cmp_greater_equal(std::ranges::count_if(entry_.current, predicate), kMajority);
}

bool Quorum::is_saved(Version version) const {
  return includes_saving_quorum([&](DiskId disk) { return is_holder(disk, version); });
}

bool Quorum::has_read_quorum() const {
  return get_read_floor() && count_holders(entry_.current, Version{}) >= kMajority &&
         (!entry_.next || count_holders(*entry_.next, Version{}) >= kMajority);
}

Quorum::AnswerList Quorum::sort_answers(const ReplicaSet& disks, bool needs_verified) const {
  AnswerList sorted;
  for (const ReplicaResponse& answer : answers_) {
    if (contains_disk(disks, answer.disk) && (answer.is_verified || !needs_verified)) {
      sorted.push_back(answer);
    }
  }
  std::ranges::sort(sorted, {}, &ReplicaResponse::version);
  return sorted;
}

std::optional<Version> Quorum::get_read_floor() const {
  const AnswerList voters = sort_answers(entry_.current, true);
  return voters.size() >= kMajority ? std::optional(voters[1].version) : std::nullopt;
}

bool Quorum::has_lowest_read_floor() const {
  return sort_answers(entry_.current, true).size() == kReplicaCount;
}

bool Quorum::has_all_answers() const {
  return std::ranges::all_of(entry_.get_members(),
                             [&](DiskId disk) { return is_holder(disk, Version{}); });
}

bool Quorum::is_decided(Version ballot) const {
  return includes_saving_quorum([&](DiskId disk) {
    return is_holder(disk, ballot) && find_answer(disk)->version == ballot &&
           find_answer(disk)->ballot_state == BallotState::accepted;
  });
}

bool Quorum::can_become_final(Version version) const {
  return std::ranges::all_of(answers_, [&](const ReplicaResponse& answer) {
    return answer.version == version && answer.ballot_state != BallotState::unstable;
  });
}

bool Quorum::is_final(Version version) const {
  const Generation generation = get_generation();
  // A restart erases promises, whose ballots only the members that know of it refuse. One that
  // precedes the generation has erased only those that the generation refuses.
  const Revision start_revision = get_peer_start_revision();
  const bool can_lack_promise =
      std::to_underlying(start_revision) >= std::to_underlying(generation);
  const auto is_stable = [&](const ReplicaResponse& answer) {
    return answer.version <= version && answer.generation == generation &&
           answer.ballot_state != BallotState::unstable && !answer.is_synchronizing &&
           (!can_lack_promise || answer.peer_start_revision == start_revision);
  };
  // A newer entry could otherwise have a member that has not learned the generation.
  const auto confirms_entry = [&](const ReplicaResponse& answer) {
    return answer.recorded_generation == generation;
  };
  return is_fenced_version(version, generation) && has_read_quorum() && has_all_answers() &&
         is_saved(version) && std::ranges::all_of(answers_, is_stable) &&
         std::ranges::any_of(answers_, confirms_entry);
}

bool Quorum::permits_read(Version version, bool is_known_saved) const {
  if (is_known_saved && has_read_quorum() && version <= *get_read_floor()) return true;
  if (!is_fenced_version(version, get_generation()) && !is_ballot(version))
    return is_saved(version);
  return is_decided(version) || is_final(version);
}

bool Quorum::permits_floor() const {
  const AnswerList sorted = sort_answers(entry_.current, true);
  return !entry_.is_moving() && sorted.size() == kReplicaCount &&
         (sorted.front().version == sorted.back().version ||
          sorted.front().version > entry_.fence.version);
}

bool Quorum::has_restart_since(Revision revision) const {
  return get_peer_start_revision() > revision;
}

}  // namespace evac
