#include "map/quorum.h"

namespace evac {
namespace {}  // namespace

void Quorum::record_answer(const ReplicaAnswer& answer) {
  const auto found = std::ranges::find(answers_, answer.disk, &ReplicaAnswer::disk);
  (found != answers_.end() ? *found : answers_.emplace_back()) = answer;
}

const ReplicaAnswer* Quorum::find_answer(DiskId disk) const {
  const auto found = std::ranges::find(answers_, disk, &ReplicaAnswer::disk);
  return found != answers_.end() ? &*found : nullptr;
}

Version Quorum::get_highest_version() const {
  Version highest;
  for (const ReplicaAnswer& answer : answers_) highest = std::max(highest, answer.version);
  return highest;
}

bool Quorum::is_holder(DiskId disk, Version version) const {
  const ReplicaAnswer* answer = find_answer(disk);
  if (answer == nullptr || answer->version < version) return false;
  return std::ranges::all_of(answers_, [&](const ReplicaAnswer& other) {
    return other.disk == disk || other.peer_start_revision <= answer->map_revision;
  });
}

size_t Quorum::count_holders(const ReplicaSet& disks, Version version) const {
  return std::ranges::count_if(disks, [&](DiskId disk) { return is_holder(disk, version); });
}

bool Quorum::is_saved(Version version) const {
  return count_holders(entry_.get_write_set(), version) == kReplicaCount &&
         count_holders(entry_.current, version) >= kMajority;
}

bool Quorum::is_visible(Version version) const {
  return count_holders(entry_.current, version) >= kMajority &&
         (!entry_.next || count_holders(*entry_.next, version) >= kMajority);
}

std::optional<Version> Quorum::get_second_lowest_version(bool needs_verified) const {
  boost::container::small_vector<Version, kReplicaCount> versions;
  for (const ReplicaAnswer& answer : answers_) {
    if (contains_disk(entry_.current, answer.disk) && (answer.is_verified || !needs_verified)) {
      versions.push_back(answer.version);
    }
  }
  if (versions.size() < kMajority) return std::nullopt;
  std::ranges::sort(versions);
  return versions[1];
}

std::optional<Version> Quorum::get_read_floor() const { return get_second_lowest_version(true); }

bool Quorum::can_synchronize(const std::function<DiskPresence(DiskId)>& get_presence) const {
  if (get_read_floor()) return true;
  return std::ranges::all_of(entry_.get_copy_sets(), [&](const ReplicaSet& disks) {
    size_t missing_count = 0;
    size_t failed_count = 0;
    for (const DiskId disk : disks) {
      if (find_answer(disk) != nullptr) continue;
      const DiskPresence presence = get_presence(disk);
      if (presence == DiskPresence::online) return false;
      ++missing_count;
      failed_count += presence >= DiskPresence::failed ? 1 : 0;
    }
    return missing_count <= 1 || (missing_count == 2 && failed_count == 2);
  });
}

Version Quorum::get_synchronization_floor() const {
  if (const std::optional<Version> floor = get_read_floor()) return *floor;
  if (!entry_.is_moving() && answers_.size() == kReplicaCount) {
    return *get_second_lowest_version(false);
  }
  return get_highest_version();
}

}  // namespace evac
