#include "controller/recovery/record_feed.h"

#include <ranges>

namespace evac {
namespace {

/// A disk's record is on 32 to 64 disks, or on all disks of a smaller cluster.
constexpr size_t kMinimumGroupSize = 32;

DiskCopy make_disk_copy(const MapState& state, DiskRecord record) {
  record.shard_instance = {};
  if (!record.is_lost()) record.presence = DiskPresence::online;
  record.is_slow = false;
  record.health = {.acknowledgement = record.health.acknowledgement};
  const bool is_empty = !record.is_unreconciled && (record.is_flagged() || record.is_lost()) &&
                        state.get_disk_extents(record.id).empty();
  return {std::move(record), is_empty};
}

}  // namespace

DiskGrouping compute_disk_grouping(size_t live_disk_count) {
  const auto group_count = static_cast<uint32_t>(
      std::bit_floor(std::max<size_t>(live_disk_count / kMinimumGroupSize, 1)));
  return {group_count, group_count > 1};
}

RecordFeed::RecordFeed(MapCache& cache) : cache_(cache) {
  cache.add_listener([this](const MapState::Changes& changes) { apply_changes(changes); });
}

void RecordFeed::apply_changes(const MapState::Changes& changes) {
  const MapState& state = cache_.get_state();
  if (changes.is_complete) {
    changes_.clear();
    common_records_.clear();
    volumes_.clear();
    disks_.clear();
  }
  for (const std::string& key : changes.copied_keys) {
    if (const std::string* value = state.find_stored_value(key)) {
      store_copy(common_records_[key], {key, *value, state.make_condition(key).revision});
    }
  }
  for (const VolumeId id : changes.volumes) update_volume(id);
  for (const DiskId id : changes.disk_records) update_disk(id);
  for (const DiskId id : changes.disk_extents) {
    const DiskRecord* record = state.find_disk(id);
    if (record != nullptr && (record->is_flagged() || record->is_lost())) update_disk(id);
  }
  const DiskGrouping grouping = compute_disk_grouping(live_disks_.size());
  if (std::exchange(grouping_, grouping) != grouping) {
    regrouping_revision_ = state.get_revision();
  }
}

void RecordFeed::store_copy(RecordCopy& stored, RecordCopy copy) {
  if (stored.value == copy.value) return;
  changes_.erase({stored.revision, stored.key});
  stored = std::move(copy);
  changes_[{stored.revision, stored.key}] = &stored;
}

void RecordFeed::update_volume(VolumeId id) {
  const MapState& state = cache_.get_state();
  const VolumeRecord* volume = state.find_volume(id);
  if (volume == nullptr) {
    volumes_.erase(id);
    return;
  }
  const KeyValue record = encode_record(make_volume_key(id), *volume);
  if (auto& stored = volumes_[id]; !stored || stored->value != *record.value) {
    stored = std::make_shared<const RecordCopy>(record.key, *record.value,
                                                state.make_condition(record.key).revision);
  }
}

void RecordFeed::update_disk(DiskId id) {
  const MapState& state = cache_.get_state();
  const DiskCopy copy = make_disk_copy(state, *state.find_disk(id));
  const KeyValue record = encode_record(make_disk_key(id), copy);
  // `is_empty` changes without a change of the disk's key.
  const Revision revision = copy.record.is_flagged() || copy.record.is_lost()
                                ? state.get_revision()
                                : state.make_condition(record.key).revision;
  if (disks_.size() < std::to_underlying(id)) disks_.resize(std::to_underlying(id));
  store_copy(disks_[std::to_underlying(id) - 1], {record.key, *record.value, revision});
  if (copy.record.is_lost()) {
    live_disks_.erase(id);
  } else {
    live_disks_.insert(id);
  }
}

void RecordFeed::add_group_records(const std::set<uint32_t>& groups, RecordUpdate& update) const {
  for (uint32_t number = 1; number <= disks_.size(); ++number) {
    if (groups.contains(grouping_.get_group(DiskId{number}))) {
      update.records.push_back(disks_[number - 1]);
    }
  }
}

std::vector<std::shared_ptr<const RecordCopy>> RecordFeed::share_volume_records(
    const VolumeSet& volumes) const {
  std::vector<std::shared_ptr<const RecordCopy>> records;
  records.reserve(volumes.size());
  for (const VolumeId id : volumes) {
    const auto found = volumes_.find(id);
    if (found != volumes_.end()) records.push_back(found->second);
  }
  return records;
}

std::optional<RecordUpdate> RecordFeed::make_update(const HeartbeatRequest& request,
                                                    bool is_snapshot,
                                                    std::optional<Revision> base_revision) const {
  const MapState& state = cache_.get_state();
  RecordUpdate update{.timeline = state.find_timeline(state.get_revision()),
                      .disk_group_count = grouping_.group_count,
                      .has_shuffled_groups = grouping_.is_shuffled};
  if (update.timeline == Uuid()) return std::nullopt;
  std::set<uint32_t> groups;
  for (const DiskReport& report : request.disks) {
    groups.insert(grouping_.get_group(report.disk));
  }
  const bool has_whole_groups = is_snapshot || base_revision < regrouping_revision_;
  if (has_whole_groups) add_group_records(groups, update);
  if (is_snapshot) {
    for (const auto& [key, copy] : common_records_) update.records.push_back(copy);
  }
  if (!base_revision) return update;
  const auto is_needed = [&](const std::string& key) {
    if (!key.starts_with(kDiskPrefix)) return !is_snapshot;
    return !has_whole_groups && groups.contains(grouping_.get_group(*parse_disk_key(key)));
  };
  for (const auto& [order, copy] : std::views::reverse(changes_)) {
    if (copy->revision <= *base_revision) break;
    if (is_needed(copy->key)) update.records.push_back(*copy);
  }
  return update;
}

}  // namespace evac
