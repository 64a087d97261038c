#include "map/map_state.h"

#include <bit>
#include <ranges>

#include "map/growth_charge.h"
#include "map/incarnation.h"

namespace evac {
namespace {

/// The change logs of all disks share this many elements, but each keeps a minimum.
constexpr size_t kTotalLogLength = 2'000'000;
constexpr size_t kMinimumLogLength = 256;
/// Far above the extents of any volume. It bounds the PageTable of a damaged map.
constexpr uint32_t kExtentIndexLimit = 1U << 24U;

template <typename Map, typename Key>
const typename Map::mapped_type* find_value(const Map& map, const Key& key) {
  const auto found = map.find(key);
  return found != map.end() ? &found->second : nullptr;
}

template <typename Record, typename Destination>
Result<void> assign_record(const KeyValue& change, Destination& destination) {
  destination =
      change.value ? Destination(EVAC_TRY(decode_record<Record>(*change.value))) : Destination();
  return {};
}

template <typename Record>
Result<void> assign_element(const KeyValue& change, std::map<std::string, Record>& records) {
  if (change.value) return assign_record<Record>(change, records[change.key]);
  records.erase(change.key);
  return {};
}

}  // namespace

Result<void> MapState::apply(const KeyValue& change, Revision revision) {
  if (change.key.starts_with(kPagePrefix)) return apply_page(change, revision);
  if (change.key.starts_with(kVolumePrefix)) {
    const VolumeId id = EVAC_TRY(parse_volume_key(change.key));
    const uint64_t unit_count = get_unit_count(id);
    EVAC_TRY(apply_volume(id, change, revision));
    // A load visits the pages before the records of their volumes.
    if (get_unit_count(id) != unit_count) change_unit_counts(id, get_unit_count(id) - unit_count);
  } else {
    EVAC_TRY(apply_record(change));
  }
  if (!change.value) {
    key_revisions_.erase(change.key);
    stored_values_.erase(change.key);
    return {};
  }
  key_revisions_[change.key] = revision;
  if (change.key.starts_with(kTimelinePrefix)) {
    timelines_[revision] = EVAC_TRY(decode_record<Uuid>(*change.value));
  }
  const bool is_copied = is_copied_to_all_disks(change.key);
  if (is_copied || change.key.starts_with(kBackupPrefix) ||
      change.key.starts_with(kMonitoringPrefix) || change.key.starts_with(kReleasedNamePrefix) ||
      change.key.starts_with(kIncarnationPrefix) || change.key.starts_with(kGrowthChargePrefix)) {
    stored_values_[change.key] = *change.value;
  }
  if (is_copied) changes_.copied_keys.insert(change.key);
  changes_.affects_all_shards |= is_copied;
  return {};
}

Result<void> MapState::apply_record(const KeyValue& change) {
  if (change.key == kLeaderKey) return assign_record<LeaderRecord>(change, leader_);
  if (change.key == kMaintenanceKey) {
    changes_.has_maintenance_changed = true;
    return assign_record<MaintenanceRecord>(change, maintenance_);
  }
  if (change.key == kClusterKey) {
    EVAC_TRY(assign_record<ClusterRecord>(change, cluster_));
    if (!cluster_ || (cluster_->required_features & ~kMapFeatures) == 0) return {};
    return make_error(ErrorCode::corrupt, "unknown required_features={:#x}; upgrade this program",
                      cluster_->required_features);
  }
  if (change.key == kDeletedVolumesKey) {
    return assign_record<std::vector<Uuid>>(change, deleted_creations_);
  }
  if (change.key == kVolumeCounterKey) return assign_record<VolumeId>(change, last_volume_id_);
  if (change.key.starts_with(kTotalsPrefix)) return assign_element(change, totals_);
  if (change.key.starts_with(kEventPrefix)) return assign_element(change, events_);
  if (change.key == kSettingsKey) {
    changes_.affects_all_shards = true;
    return assign_record<Settings>(change, settings_);
  }
  if (change.key.starts_with(kDiskPrefix) && change.value) {
    store_disk(EVAC_TRY(decode_record<DiskRecord>(*change.value)));
  }
  return {};
}

void MapState::store_disk(DiskRecord record) {
  DiskRecord& stored = disks_[record.id];
  disks_by_server_.erase({stored.server, record.id});
  // Beside a restarted replica, the answers of a shard count only once it has this revision.
  changes_.affects_all_shards |=
      stored.id != DiskId::none && stored.shard_instance != record.shard_instance;
  stored = std::move(record);
  disks_by_id_[stored.id] = &stored;
  disks_by_uuid_.emplace(stored.uuid, stored.id);
  disks_by_server_.emplace(stored.server, stored.id);
  changes_.disk_records.insert(stored.id);
}

Result<void> MapState::apply_volume(VolumeId id, const KeyValue& change, Revision revision) {
  changes_.volumes.insert(id);
  if (load_revision_ != Revision::none) unlogged_volumes_.push_back(id);
  Revision name_revision = Revision::none;
  if (const VolumeRecord* previous = find_volume(id)) {
    name_revision = previous->name_revision;
    if (previous->holds_name()) volume_ids_.erase(previous->name);
    volumes_by_creation_.erase({previous->creation_id, id});
    volumes_by_group_.erase({previous->snapshots.group, id});
    volumes_.erase(id);
  }
  if (!change.value) {
    set_rename_revision(id, Revision::none);
    return {};
  }
  const VolumeRecord& record = volumes_[id] = EVAC_TRY(decode_record<VolumeRecord>(*change.value));
  if (record.holds_name()) volume_ids_[record.name] = id;
  if (record.creation_id != Uuid()) volumes_by_creation_.emplace(record.creation_id, id);
  if (record.holds_name() && !record.snapshots.group.empty()) {
    volumes_by_group_.emplace(record.snapshots.group, id);
  }
  if (record.name_revision != name_revision) {
    // A former member checks the name before it redirects a client.
    set_rename_revision(id, revision);
    changes_.affects_all_shards = true;
  }
  return {};
}

void MapState::set_rename_revision(VolumeId volume, Revision revision) {
  renamed_volumes_.erase({std::exchange(rename_revisions_[volume], revision), volume});
  if (revision == Revision::none) {
    rename_revisions_.erase(volume);
  } else {
    renamed_volumes_.emplace(revision, volume);
  }
}

uint64_t MapState::get_unit_count(VolumeId volume) const {
  const VolumeRecord* record = find_volume(volume);
  return record != nullptr ? std::rotl(uint64_t{1}, record->extent_size_shift) : 1;
}

void MapState::visit_members(VolumeId volume, auto visit) const {
  // A rebuild writes, and a purge deletes, the pages of a volume in any order.
  uint32_t remaining_count = get_extent_count(volume);
  for (ExtentId start{volume, 0}; remaining_count > 0; start.index += kEntriesPerPage) {
    if (const Page* page = pages_.find_slot(start)) {
      page->entries->visit_members([&](uint32_t /*index*/, DiskId disk) { visit(disk); });
      remaining_count -= page->entries->get_entry_count();
    }
  }
}

void MapState::change_unit_counts(VolumeId volume, uint64_t difference) {
  unit_count_ += difference * get_extent_count(volume);
  if (are_indexes_deferred_) return;
  visit_members(volume, [&](DiskId disk) { disk_indexes_[disk].unit_count += difference; });
}

DiskBitset MapState::collect_members(VolumeId volume) const {
  DiskBitset members;
  visit_members(volume, [&](DiskId disk) { members.insert_disk(disk); });
  return members;
}

void MapState::collect_changed_volumes(std::span<const DiskId> disks, Revision revision,
                                       VolumeSet& volumes) const {
  const auto add_volume = [&](VolumeId volume) {
    volumes.insert(volume);
    return true;
  };
  if (revision >= load_revision_ && volume_log_.visit_changes(disks, revision, add_volume)) return;
  for (const DiskId disk : disks) {
    for (const ExtentId extent : get_disk_extents(disk)) volumes.insert(extent.volume);
  }
}

bool MapState::has_changed_volumes(std::span<const DiskId> disks, Revision revision) const {
  bool has_change = !list_renamed_volumes(revision).empty();
  const auto record_change = [&](VolumeId /*volume*/) {
    has_change = true;
    return false;
  };
  return !volume_log_.visit_changes(disks, revision, record_change) || has_change;
}

Result<void> MapState::apply_page(const KeyValue& change, Revision revision) {
  const ExtentId start = EVAC_TRY(parse_page_key(change.key));
  ExtentPage entries;
  EVAC_TRY(assign_record<ExtentPage>(change, entries));
  if (entries.size() > kEntriesPerPage || start.index >= kExtentIndexLimit) {
    return make_error(ErrorCode::corrupt, "invalid page: start={} entry_count={}", start,
                      entries.size());
  }
  const Page* stored = pages_.find_slot(start);
  if (stored == nullptr && !change.value) return {};
  const Page previous =
      stored != nullptr ? *stored : Page{.first_number = extent_numbers_.allocate_page(start)};
  const Page page{change.value ? std::make_shared<const PackedPage>(entries) : nullptr, revision,
                  previous.first_number};
  const uint32_t previous_count = previous ? previous.entries->get_entry_count() : 0;
  const uint64_t unit_count = get_unit_count(start.volume);
  for (uint32_t index = 0; index < std::max<size_t>(entries.size(), previous_count); ++index) {
    if (previous && page && page.entries->has_equal_entry(*previous.entries, index)) continue;
    const FoundEntry before = previous ? previous.entries->find_entry(index) : FoundEntry();
    const ExtentEntry* after = index < entries.size() ? &entries[index] : nullptr;
    if (!before || after == nullptr || before->epoch != after->epoch) {
      index_entry(page.first_number + index, unit_count, before.get(), after, revision);
    }
  }
  extent_count_ += entries.size() - previous_count;
  unit_count_ += unit_count * (entries.size() - previous_count);
  uint32_t& volume_extent_count = volume_extent_counts_[start.volume];
  volume_extent_count += static_cast<uint32_t>(entries.size() - previous_count);
  if (volume_extent_count == 0) volume_extent_counts_.erase(start.volume);
  if (load_revision_ != Revision::none) changes_.pages.try_emplace(start, previous.entries);
  if (!page) extent_numbers_.free_page(page.first_number);
  pages_.assign_slot(start, page);
  return {};
}

void MapState::index_entry(uint32_t number, uint64_t unit_count, const ExtentEntry* before,
                           const ExtentEntry* after, Revision revision) {
  const ExtentId extent = extent_numbers_.get_extent(number);
  const auto list_members = [&](const ExtentEntry* entry) {
    return entry != nullptr && !are_indexes_deferred_ ? entry->get_members() : DiskList();
  };
  const DiskList members = list_members(after);
  const DiskList former_members = list_members(before);
  for (const DiskId disk : former_members) {
    if (contains_disk(members, disk)) continue;
    DiskIndex& index = disk_indexes_[disk];
    index.extents.erase(number);
    index.unit_count -= unit_count;
    log_change(disk, extent, revision);
  }
  for (const DiskId disk : members) {
    if (!contains_disk(former_members, disk)) {
      DiskIndex& index = disk_indexes_[disk];
      index.extents.insert(number);
      index.unit_count += unit_count;
    }
    log_change(disk, extent, revision);
  }
  if (after != nullptr && after->is_moving()) {
    moving_extents_.insert(extent);
  } else if (before != nullptr) {
    moving_extents_.erase(extent);
  }
  if (before != nullptr && before->is_unconfirmed) unconfirmed_extents_.erase(extent);
  if (after != nullptr && after->is_unconfirmed) unconfirmed_extents_.insert(extent);
  if (after != nullptr && !after->former_holders.empty()) {
    extents_with_former_holders_.insert(extent);
  } else if (before != nullptr && !before->former_holders.empty()) {
    extents_with_former_holders_.erase(extent);
  }
}

/// Sorts the numbers by disk first, so that each hash table is filled at once, within the cache.
void MapState::build_disk_indexes() {
  struct Members {
    std::vector<uint32_t> numbers;
    uint64_t unit_count = 0;
  };
  boost::unordered_flat_map<DiskId, Members> disks;
  pages_.visit_slots([&](ExtentId start, const Page& page) {
    const uint64_t unit_count = get_unit_count(start.volume);
    page.entries->visit_members([&](uint32_t index, DiskId disk) {
      Members& members = disks[disk];
      members.numbers.push_back(page.first_number + index);
      members.unit_count += unit_count;
    });
  });
  for (auto& [disk, members] : disks) {
    const std::vector<uint32_t> numbers = std::move(members.numbers);
    DiskIndex& index = disk_indexes_[disk];
    index.extents.reserve(numbers.size());
    index.extents.insert(numbers.begin(), numbers.end());
    index.unit_count = members.unit_count;
  }
}

void MapState::log_change(DiskId disk, ExtentId extent, Revision revision) {
  if (load_revision_ == Revision::none) return;
  changes_.disk_extents.insert(disk);
  DiskIndex& index = disk_indexes_[disk];
  index.log.emplace_back(revision, extent);
  index.last_change = revision;
  while (index.log.size() > std::max(kMinimumLogLength, kTotalLogLength / disk_indexes_.size())) {
    index.log_start = index.log.front().first;
    index.log.pop_front();
  }
}

void MapState::advance_revision(Revision revision) {
  if (load_revision_ == Revision::none) {
    load_revision_ = revision;
    changes_.is_complete = true;
    pages_.shrink_to_fit();
    if (std::exchange(are_indexes_deferred_, false)) build_disk_indexes();
  }
  revision_ = revision;
  for (const VolumeId id : std::exchange(unlogged_volumes_, {})) {
    const DiskBitset members = collect_members(id);
    changes_.volume_members.insert_disks(members);
    volume_log_.add_change(revision, id, members);
  }
}

Transaction::Condition MapState::make_condition(std::string_view key) const {
  if (key.starts_with(kPagePrefix)) {
    const Page* page = pages_.find_slot(*parse_page_key(key));
    return {std::string(key), page != nullptr ? page->revision : Revision::none};
  }
  const Revision* revision = find_value(key_revisions_, key);
  return {std::string(key), revision != nullptr ? *revision : Revision::none};
}

std::vector<std::string> MapState::list_keys() const {
  std::vector<std::string> keys;
  keys.reserve(extent_count_ / kEntriesPerPage + key_revisions_.size());
  visit_pages([&](ExtentId start, const SharedPage&) { keys.push_back(make_page_key(start)); });
  for (const auto& [key, revision] : key_revisions_) keys.push_back(key);
  return keys;
}

const std::string* MapState::find_stored_value(std::string_view key) const {
  return find_value(stored_values_, key);
}

Uuid MapState::find_timeline(Revision revision) const {
  const auto successor = timelines_.upper_bound(revision);
  return successor != timelines_.begin() ? std::prev(successor)->second : Uuid();
}

const DiskRecord* MapState::find_disk(DiskId id) const {
  const DiskRecord* const* record = find_value(disks_by_id_, id);
  return record != nullptr ? *record : nullptr;
}

const DiskRecord* MapState::find_disk(Uuid uuid) const {
  const DiskId* id = find_value(disks_by_uuid_, uuid);
  return id != nullptr ? find_disk(*id) : nullptr;
}

std::vector<const DiskRecord*> MapState::list_server_disks(const std::string& server) const {
  std::vector<const DiskRecord*> records;
  for (auto element = disks_by_server_.lower_bound({server, DiskId::none});
       element != disks_by_server_.end() && element->first == server; ++element) {
    records.push_back(find_disk(element->second));
  }
  return records;
}

const VolumeRecord* MapState::find_volume(VolumeId id) const { return find_value(volumes_, id); }

const VolumeRecord* MapState::find_volume(const std::string& name) const {
  const VolumeId* id = find_value(volume_ids_, name);
  return id != nullptr ? find_volume(*id) : nullptr;
}

std::vector<VolumeId> MapState::list_group_members(const std::string& group) const {
  std::vector<VolumeId> members;
  for (auto element = volumes_by_group_.lower_bound({group, VolumeId::none});
       element != volumes_by_group_.end() && element->first == group; ++element) {
    members.push_back(element->second);
  }
  return members;
}

ExtentPage MapState::decode_page(ExtentId extent) const {
  const Page* page = pages_.find_slot(extent);
  return page != nullptr ? page->entries->decode_entries() : ExtentPage();
}

SharedPage MapState::share_page(ExtentId extent) const {
  const Page* page = pages_.find_slot(extent);
  return page != nullptr ? page->entries : nullptr;
}

FoundEntry MapState::find_entry(ExtentId extent) const {
  const Page* page = pages_.find_slot(extent);
  return page != nullptr ? page->entries->find_entry(extent.index % kEntriesPerPage) : FoundEntry();
}

uint32_t MapState::get_extent_count(VolumeId volume) const {
  const uint32_t* count = find_value(volume_extent_counts_, volume);
  return count != nullptr ? *count : 0;
}

uint64_t MapState::get_extent_size(VolumeId volume) const {
  return get_unit_count(volume) * cluster_->get_extent_size();
}

uint64_t MapState::get_assigned_bytes(DiskId disk) const {
  const DiskIndex* index = find_value(disk_indexes_, disk);
  return index != nullptr ? index->unit_count * cluster_->get_extent_size() : 0;
}

DiskExtents MapState::get_disk_extents(DiskId disk) const {
  static const ExtentNumbers::Set no_extents;
  const DiskIndex* index = find_value(disk_indexes_, disk);
  return {index != nullptr ? index->extents : no_extents, extent_numbers_};
}

bool MapState::collect_changed_extents(DiskId disk, Revision revision, ExtentSet& extents) const {
  if (revision < load_revision_) return false;
  const DiskIndex* index = find_value(disk_indexes_, disk);
  if (index == nullptr || index->last_change <= revision) return true;
  if (revision < index->log_start) return false;
  for (const auto& [change_revision, extent] : std::views::reverse(index->log)) {
    if (change_revision <= revision) break;
    extents.insert(extent);
  }
  return true;
}

bool MapState::has_changed_extents(DiskId disk, Revision revision) const {
  const DiskIndex* index = find_value(disk_indexes_, disk);
  return index != nullptr && index->last_change > revision;
}

}  // namespace evac
