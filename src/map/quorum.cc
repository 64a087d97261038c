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

bool Quorum::is_agreed(Version version) const {
  const auto is_agreeing = [&](DiskId disk) {
    if (!is_holder(disk, version)) return false;
    const Version held = find_answer(disk)->version;
    return held == version || (held.major == version.major && !is_ballot(held));
  };
  return std::cmp_greater_equal(std::ranges::count_if(entry_.current, is_agreeing), kMajority);
}

bool Quorum::permits_fenced_copy(DiskId target, Version version) const {
  if (const std::optional<Version> floor = get_read_floor()) {
    return version < *floor || is_agreed(version);
  }
  // The union rule copies the highest version. Two members of `current` can serve reads of it, and
  // the third can return with a ballot that discards it.
  return !contains_disk(entry_.current, target) ||
         sort_answers(entry_.current, false).size() != kMajority;
}

bool Quorum::has_only_salvaged_holders(DiskId disk) const {
  const Version version = find_answer(disk)->version;
  return std::ranges::all_of(answers_, [&](const ReplicaResponse& answer) {
    return answer.is_salvaged || answer.version < version;
  });
}

bool Quorum::is_ambiguous(DiskId disk) const {
  return entry_.get_join_epoch(disk) != Epoch::none && has_only_salvaged_holders(disk) &&
         !is_disproved(disk);
}

bool Quorum::is_disproved(DiskId disk) const {
  if (!has_only_salvaged_holders(disk)) return false;
  size_t witness_count = 0;
  for (const ReplicaResponse& answer : answers_) {
    if (answer.is_salvaged) continue;
    // A single unverified member can have been rolled back.
    if (contains_disk(entry_.current, answer.disk))
      witness_count += answer.is_verified ? kMajority : 1;
  }
  return witness_count >= kMajority;
}

Version Quorum::get_proposal_floor() const {
  // A version that two of `next` hold is agreed after the cutover.
  return std::max(*get_read_floor(), sort_answers(entry_.get_write_set(), false)[1].version);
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

bool Quorum::can_synchronize(const PresenceLookup& get_presence) const {
  if (get_read_floor()) return true;
  const auto is_complete = [&](DiskId disk) {
    const ReplicaResponse* answer = find_answer(disk);
    return answer != nullptr && !answer->is_salvaged && !answer->is_relocated;
  };
  const size_t complete_current_count = std::ranges::count_if(entry_.current, is_complete);
  return std::ranges::all_of(entry_.get_copy_sets(), [&](const ReplicaSet& disks) {
    size_t missing_count = 0;
    size_t failed_count = 0;
    size_t relocated_count = 0;
    bool has_complete_answer = false;
    for (const DiskId disk : disks) {
      if (const ReplicaResponse* answer = find_answer(disk)) {
        // Only a set whose disks have all changed servers has no other disk to confirm them.
        if (answer->is_relocated && !answer->is_salvaged && ++relocated_count < kReplicaCount)
          continue;
        has_complete_answer |= !answer->is_salvaged;
        continue;
      }
      const DiskPresence presence = get_presence(disk);
      if (presence == DiskPresence::online) return false;
      ++missing_count;
      failed_count += presence >= DiskPresence::failed ? 1 : 0;
    }
    // Each write that a lost set has saved is also on two members of `current`.
    if (failed_count == kReplicaCount) {
      return complete_current_count >= kMajority ||
             (disks == entry_.current &&
              std::ranges::any_of(entry_.synchronized_members, is_complete));
    }
    return has_complete_answer && (missing_count <= 1 || (missing_count == 2 && failed_count == 2));
  });
}

DiskId Quorum::find_awaited_member(const PresenceLookup& get_presence) const {
  if (get_read_floor()) return DiskId::none;
  const auto* skipped = std::ranges::find_if(entry_.current, [&](DiskId disk) {
    return find_answer(disk) == nullptr && get_presence(disk) == DiskPresence::offline;
  });
  return skipped != entry_.current.end() ? *skipped : DiskId::none;
}

bool Quorum::is_exhaustive(const PresenceLookup& get_presence) const {
  return std::ranges::all_of(entry_.get_members(), [&](DiskId disk) {
    return find_answer(disk) != nullptr || get_presence(disk) >= DiskPresence::failed;
  });
}

Version Quorum::get_synchronization_floor() const {
  return get_read_floor().value_or(get_highest_version());
}

Version Quorum::get_highest_saved_version(const ReplicaSet& disks) const {
  AnswerList sorted = sort_answers(disks, false);
  sorted.erase(std::ranges::remove_if(sorted, &ReplicaResponse::is_salvaged).begin(), sorted.end());
  if (sorted.empty()) return get_highest_version();
  return sorted[sorted.size() == 1 || sorted[0].is_verified ? 0 : 1].version;
}

Version Quorum::get_exhaustive_floor() const {
  Version floor;
  for (const ReplicaSet& disks : entry_.get_copy_sets()) {
    floor = std::max(floor, get_highest_saved_version(disks));
  }
  return std::min(floor, get_synchronization_floor());
}

bool Quorum::can_be_saved_above(Version version) const {
  return std::ranges::any_of(entry_.get_copy_sets(), [&](const ReplicaSet& disks) {
    const AnswerList verified = sort_answers(disks, true);
    return verified.empty() || verified.front().version > version;
  });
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
