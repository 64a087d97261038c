#include "map/synchronization_quorum.h"

namespace evac {

bool SynchronizationQuorum::is_reliable(DiskId disk) const {
  const ReplicaResponse* response = find_answer(disk);
  return response != nullptr && !response->is_salvaged && !response->is_relocated;
}

DiskList SynchronizationQuorum::list_absent_disks(std::span<const DiskId> disks,
                                                  DiskPresence presence,
                                                  const PresenceLookup& get_presence) const {
  DiskList absent_disks;
  std::ranges::copy_if(disks, std::back_inserter(absent_disks), [&](DiskId disk) {
    return find_answer(disk) == nullptr &&
           std::min(get_presence(disk).presence, DiskPresence::failed) == presence;
  });
  return absent_disks;
}

bool SynchronizationQuorum::has_witness(const DiskList& copy_set,
                                        const PresenceLookup& get_presence) const {
  const ExtentEntry& entry = get_entry();
  const auto count_reliable = [&](const auto& disks) -> size_t {
    return std::ranges::count_if(disks, [&](DiskId disk) { return is_reliable(disk); });
  };
  const auto has_lost_nothing = [&](DiskId disk) {
    return is_reliable(disk) && (find_answer(disk)->is_verified || find_answer(disk)->is_joining);
  };
  // A saved version is on two of `current`, unless another history has saved it.
  const size_t current_count = entry.is_merging ? 0 : count_reliable(entry.current);
  // At most one unverified member was rolled back.
  if (std::ranges::any_of(copy_set, has_lost_nothing) || count_reliable(copy_set) >= kMajority ||
      current_count == kReplicaCount) {
    return true;
  }
  if (!list_absent_disks(copy_set, DiskPresence::offline, get_presence).empty()) return false;
  if (count_reliable(copy_set) > 0) return true;
  if (list_absent_disks(copy_set, DiskPresence::failed, get_presence).size() < copy_set.size()) {
    return false;
  }
  return current_count >= kMajority || (std::ranges::equal(copy_set, entry.current) &&
                                        count_reliable(entry.synchronized_members) > 0);
}

/// An operator can have taken one partitioned server for a lost one.
bool SynchronizationQuorum::can_be_served_elsewhere(const PresenceLookup& get_presence) const {
  const ReplicaSet& current = get_entry().current;
  const bool has_assumed_failure =
      std::ranges::any_of(list_absent_disks(current, DiskPresence::failed, get_presence),
                          [&](DiskId disk) { return get_presence(disk).is_failure_assumed; });
  return list_absent_disks(current, DiskPresence::offline, get_presence).size() +
             (has_assumed_failure ? 1 : 0) >=
         kMajority;
}

bool SynchronizationQuorum::can_synchronize(const PresenceLookup& get_presence) const {
  if (get_read_floor()) return true;
  const ExtentEntry& entry = get_entry();
  // Waiting for an online member costs little, and tolerates a second rollback.
  if (!list_absent_disks(entry.get_members(), DiskPresence::online, get_presence).empty()) {
    return false;
  }
  return !can_be_served_elsewhere(get_presence) &&
         std::ranges::all_of(entry.get_saving_sets(), [&](const DiskList& copy_set) {
           return has_witness(copy_set, get_presence);
         });
}

DiskList SynchronizationQuorum::list_awaited_members(const PresenceLookup& get_presence) const {
  if (get_read_floor()) return {};
  const ExtentEntry& entry = get_entry();
  DiskList awaited = list_absent_disks(entry.current, DiskPresence::offline, get_presence);
  if (can_be_served_elsewhere(get_presence)) return awaited;
  for (const DiskList& copy_set : entry.get_saving_sets()) {
    awaited = list_absent_disks(copy_set, DiskPresence::offline, get_presence);
    if (!awaited.empty() && !has_witness(copy_set, get_presence)) return awaited;
  }
  return {};
}

bool SynchronizationQuorum::is_exhaustive(const PresenceLookup& get_presence) const {
  return std::ranges::all_of(get_entry().get_members(), [&](DiskId disk) {
    return find_answer(disk) != nullptr || get_presence(disk).presence >= DiskPresence::failed;
  });
}

Version SynchronizationQuorum::get_synchronization_floor() const {
  return get_read_floor().value_or(get_highest_version());
}

Version SynchronizationQuorum::get_highest_saved_version(const DiskList& copy_set) const {
  boost::container::small_vector<const ReplicaResponse*, kReplicaCount> responses;
  for (const DiskId disk : copy_set) {
    const ReplicaResponse* response = find_answer(disk);
    if (response != nullptr && !response->is_salvaged) responses.push_back(response);
  }
  if (responses.empty()) return get_highest_version();
  std::ranges::sort(responses, {}, &ReplicaResponse::version);
  return responses[responses.size() == 1 || responses[0]->is_verified ? 0 : 1]->version;
}

Version SynchronizationQuorum::get_exhaustive_floor() const {
  Version floor;
  for (const DiskList& copy_set : get_entry().get_saving_sets()) {
    floor = std::max(floor, get_highest_saved_version(copy_set));
  }
  return std::min(floor, get_synchronization_floor());
}

Version SynchronizationQuorum::get_required_version(DiskId disk, bool is_exhaustive) const {
  const ReplicaResponse* response = find_answer(disk);
  if (response != nullptr && response->is_salvaged &&
      response->version > get_synchronization_floor()) {
    return get_highest_version();
  }
  return is_exhaustive ? get_exhaustive_floor() : get_synchronization_floor();
}

bool SynchronizationQuorum::can_be_saved_above(Version version) const {
  const auto excludes_higher_version = [&](DiskId disk) {
    const ReplicaResponse* response = find_answer(disk);
    return response != nullptr && response->is_verified && response->version <= version;
  };
  return std::ranges::any_of(get_entry().get_saving_sets(), [&](const DiskList& copy_set) {
    return std::ranges::none_of(copy_set, excludes_higher_version);
  });
}

Version SynchronizationQuorum::get_discard_floor() const {
  const ExtentEntry& entry = get_entry();
  Version floor = get_read_floor().value();
  for (const DiskId disk : entry.current) {
    const ReplicaResponse* response = find_answer(disk);
    if (response != nullptr && response->is_verified && entry.count_copy_sets_without(disk) == 0 &&
        !contains_disk(entry.omitted_members, disk)) {
      floor = std::min(floor, response->version);
    }
  }
  return floor;
}

bool SynchronizationQuorum::has_only_salvaged_holders(DiskId disk) const {
  const Version version = find_answer(disk)->version;
  return std::ranges::all_of(get_entry().get_members(), [&](DiskId member) {
    const ReplicaResponse* response = find_answer(member);
    return response == nullptr || response->is_salvaged || response->version < version;
  });
}

bool SynchronizationQuorum::is_disproved(DiskId disk) const {
  if (!has_only_salvaged_holders(disk)) return false;
  size_t witness_count = 0;
  for (const DiskId member : get_entry().current) {
    const ReplicaResponse* response = find_answer(member);
    // A single unverified member can have been rolled back.
    if (response != nullptr && !response->is_salvaged) {
      witness_count += response->is_verified ? kMajority : 1;
    }
  }
  return witness_count >= kMajority;
}

bool SynchronizationQuorum::is_ambiguous(DiskId disk) const {
  return has_only_salvaged_holders(disk) && !is_disproved(disk);
}

}  // namespace evac
