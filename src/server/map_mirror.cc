#include "server/map_mirror.h"

#include "base/log.h"
#include "map/command_lineage.h"
#include "map/fence_lineage.h"
#include "map/map_keys.h"
#include "map/quorum.h"
#include "map/snapshot_creation.h"
#include "map/volume_lineage.h"
#include "protocol/recovery_messages.h"

namespace evac {
namespace {

/// Followed by an encoded ExtentId; holds an ExtentEntry.
constexpr std::string_view kEntryPrefix = "e";
/// Followed by a map key; holds a StoredCopy.
constexpr std::string_view kCopyPrefix = "m";
constexpr const char* kPositionKey = "position";
/// Stored after the records of the disk's first snapshot.
constexpr const char* kDescribedKey = "described";

constexpr size_t kMaximumReportedExtents = 1024;
constexpr Duration kSnapshotRetryInterval = 2s;
constexpr Duration kCommitRetryInterval = 100ms;
/// With less free space, another snapshot would store nothing more.
constexpr uint64_t kMinimumFreeBytes = 2 * kKiB;
/// This much free space holds the growth of all records that are changing at one time.
constexpr uint64_t kAmpleFreeBytes = kMiB;
/// The records of volumes may take this many times the space that is free or holds entries.
constexpr uint64_t kMaximumVolumeSpaceRatio = 3;

struct StoredCopy {
  Revision revision = Revision::none;
  std::string value;
};

struct StoredPosition {
  static constexpr size_t kPositionalFieldCount = 2;

  DiskId disk = DiskId::none;
  HistoryPosition position;
};

std::string make_entry_key(ExtentId extent) {
  return std::string(kEntryPrefix) + encode_value(extent);
}

std::string make_copy_key(std::string_view map_key) {
  return std::string(kCopyPrefix).append(map_key);
}

template <typename Value>
std::optional<Value> find_record(const BlockStore& store, std::string_view key) {
  const RecordStore::Records& records = store.get_records().list_records();
  const auto found = records.find(key);
  if (found == records.end()) return std::nullopt;
  Result<Value> value = decode_value<Value>(found->second);
  return value ? std::optional(*std::move(value)) : std::nullopt;
}

auto list_records(const BlockStore& store, std::string_view prefix) {
  const RecordStore::Records& records = store.get_records().list_records();
  std::string end(prefix);
  ++end.back();
  return std::ranges::subrange(records.lower_bound(prefix), records.lower_bound(end));
}

std::optional<StoredCopy> find_volume_copy(const BlockStore& store, VolumeId volume) {
  return find_record<StoredCopy>(store, make_copy_key(make_volume_key(volume)));
}

/// Returns an empty record if the disk has none, or one of a creation that is not final.
VolumeRecord find_created_volume(const BlockStore& store, VolumeId volume) {
  const auto copy = find_volume_copy(store, volume);
  if (!copy) return {};
  const Result<VolumeRecord> record = decode_record<VolumeRecord>(copy->value);
  return record && record->state != VolumeState::creating ? *record : VolumeRecord();
}

/// A volume never shrinks, so a rebuild of the map has missed the growth that `stored` records.
bool has_missed_growth(const VolumeRecord& volume, const VolumeRecord& stored) {
  return stored.creation_id == volume.creation_id && stored.size_bytes > volume.size_bytes &&
         stored.state != VolumeState::creating && volume.state != VolumeState::deleting;
}

bool is_record_space_low(const BlockStore& store) {
  uint64_t available_bytes = store.get_records().get_free_bytes();
  if (available_bytes >= kAmpleFreeBytes) return false;
  uint64_t volume_bytes = 0;
  for (const auto& [key, value] : list_records(store, make_copy_key(kVolumePrefix))) {
    volume_bytes += key.size() + value.size();
  }
  const auto is_low = [&] { return volume_bytes > kMaximumVolumeSpaceRatio * available_bytes; };
  for (const auto& [key, value] : list_records(store, kEntryPrefix)) {
    if (!is_low()) break;
    available_bytes += key.size() + value.size();
  }
  return is_low();
}

}  // namespace

MapMirror::MapMirror(DiskId id, BlockStore& store) : id_(id), store_(store) {
  for (const ExtentId extent : store.list_extents()) extents_.insert(extent);
  for (const auto& [key, value] : list_records(store, kEntryPrefix)) {
    if (const auto extent = decode_value<ExtentId>(key.substr(kEntryPrefix.size()))) {
      extents_.insert(*extent);
    }
  }
}

void MapMirror::detect_conflict(const HeartbeatRequest::Response& update, bool is_snapshot) {
  if (!update.copies || (!is_snapshot && unassigned_extents_.empty())) return;
  for (const RecordCopy& copy : update.copies->records) {
    if (has_conflict_ || !copy.key.starts_with(kVolumePrefix)) continue;
    const Result<VolumeRecord> volume = decode_record<VolumeRecord>(copy.value);
    // A record that a rebuild has invented has no creation id.
    if (!volume || volume->creation_id == Uuid() || !has_volume(volume->id)) continue;
    const Uuid creation_id = find_created_volume(store_, volume->id).creation_id;
    if (creation_id == Uuid() || creation_id == volume->creation_id) continue;
    has_conflict_ = true;
    log_message(LogLevel::error,
                "disk holds a volume of another history of the map, and is left unchanged: disk={} "
                "volume_id={}",
                id_, volume->id);
  }
}

std::vector<FreeingProof> MapMirror::apply_update(const HeartbeatRequest::Response& update,
                                                  bool is_snapshot,
                                                  const std::set<ExtentId>& kept_extents) {
  std::erase_if(offer_revisions_, [&](const auto& offer) {
    if (offer.second <= update.revision) extents_.insert(offer.first);
    return offer.second <= update.revision;
  });
  is_enabled_ = update.copies.has_value();
  if (is_enabled_) unstored_position_ = {update.copies->timeline, update.revision};
  if (is_snapshot) {
    unassigned_extents_ = extents_;
    stored_volume_revisions_.clear();
    is_complete_ = is_enabled_;
    is_commit_urgent_ = is_enabled_;
    if (is_enabled_) next_snapshot_time_ = get_now() + kSnapshotRetryInterval;
    store_position();
  }
  if (is_snapshot && is_enabled_) {
    for (const auto& [key, value] : list_records(store_, make_copy_key(kRevocationPrefix))) {
      missed_keys_.insert(key.substr(kCopyPrefix.size()));
    }
  }
  for (const ExtentUpdate& extent : update.extents) {
    if (extent.entry && extent.entry->has_member(id_)) extents_.insert(extent.extent);
  }
  mark_unconfirmed_entries(update.extents);
  // A volume's record, and its purge, are durable before the changes of its extents.
  if (is_enabled_) apply_records(*update.copies);
  std::vector<FreeingProof> proofs;
  for (const ExtentUpdate& extent : update.extents) {
    if (kept_extents.contains(extent.extent) || !apply_extent(extent)) continue;
    proofs.push_back({id_, extent.extent, update.revision,
                      extent.entry ? FreeingProof::Reason::moved : FreeingProof::Reason::purged});
  }
  unassigned_extents_.insert(kept_extents.begin(), kept_extents.end());
  if (is_snapshot && find_record<StoredCopy>(store_, make_copy_key(kClusterKey))) {
    put_record(kDescribedKey, "");
  }
  unstored_position_.reset();
  if (std::exchange(is_commit_urgent_, false) && queued_revision_ == Revision::none) {
    queued_revision_ = update.revision;
    if (committer_.is_empty()) committer_.spawn(commit_urgent_records());
  }
  return proofs;
}

std::optional<FreeingProof> MapMirror::prove_rejoin(const ExtentUpdate& update,
                                                    Revision revision) const {
  EVAC_CHECK(update.entry && !update.entry->is_unconfirmed &&
             update.entry->get_join_epoch(id_) != Epoch::none);
  if (find_lineage(update) != Lineage::included) return std::nullopt;
  return FreeingProof(id_, update.extent, revision, FreeingProof::Reason::rejoined);
}

/// The former entry is the evidence with which a further reconciliation confirms the extent.
void MapMirror::mark_unconfirmed_entries(std::span<const ExtentUpdate> updates) {
  std::map<VolumeId, Layer> sealed_ends;
  for (const auto& [extent, entry] : updates) {
    if (!entry || !entry->is_unconfirmed) continue;
    std::optional<ExtentEntry> former = find_stored_entry(extent);
    if (!former || std::exchange(former->is_unconfirmed, true)) continue;
    const auto [sealed_end, is_new] = sealed_ends.try_emplace(extent.volume);
    if (is_new) sealed_end->second = get_sealed_end(find_created_volume(store_, extent.volume));
    former->former_sealed_end = sealed_end->second;
    put_record(make_entry_key(extent), encode_value(*former));
  }
}

bool MapMirror::apply_extent(const ExtentUpdate& update) {
  const auto& [extent, entry] = update;
  if (!extents_.contains(extent)) return false;
  const std::string key = make_entry_key(extent);
  const bool is_member = entry && entry->has_member(id_);
  const Lineage lineage = find_lineage(update);
  if (lineage == Lineage::missed || (lineage == Lineage::unknown && !is_member)) {
    unassigned_extents_.insert(extent);
    return false;
  }
  if (is_member) unassigned_extents_.erase(extent);
  if (entry && entry->is_unconfirmed) return false;
  if (is_member) {
    // The new extents of a recovered volume have an origin and a later epoch.
    const bool is_created =
        entry->epoch == Epoch::first ||
        (!entry->origins.empty() && !entry->is_moving() && get_stored_epoch(extent) == Epoch::none);
    is_commit_urgent_ |=
        !entry->origins.empty() && precedes_accepted_loss(*entry, {get_stored_epoch(extent)});
    put_record(key, encode_value(*entry));
    // A cutover waits only for the records of the members that stay.
    is_commit_urgent_ |= is_created || !share_majority(entry->current, entry->get_write_set()) ||
                         contains_disk(entry->synchronized_members, id_);
    if (is_enabled_ && entry->is_moving()) ++stored_transition_count_;
  } else {
    store_position();
    store_.get_records().erase_record(key);
    extents_.erase(extent);
    unassigned_extents_.erase(extent);
    if (!has_volume(extent.volume)) emptied_volumes_.push_back(extent.volume);
    return true;
  }
  return false;
}

void MapMirror::apply_records(const RecordUpdate& update) {
  for (const VolumeId volume : std::exchange(emptied_volumes_, {})) {
    if (has_volume(volume)) continue;
    stored_volume_revisions_.erase(volume);
    missed_volumes_.erase(volume);
    refused_keys_.erase(make_volume_key(volume));
    store_.get_records().erase_record(make_copy_key(make_volume_key(volume)));
  }
  const DiskGrouping grouping{std::max(update.disk_group_count, 1U), update.has_shuffled_groups};
  const auto is_needed = [&](std::string_view key) {
    if (key.starts_with(kVolumePrefix)) {
      return has_volume(parse_volume_key(key).value_or(VolumeId::none));
    }
    return !key.starts_with(kDiskPrefix) ||
           grouping.get_group(parse_disk_key(key).value_or(id_)) == grouping.get_group(id_);
  };
  const bool is_regrouped = std::exchange(grouping_, grouping) != grouping;
  if (is_regrouped) stored_volume_revisions_.clear();
  for (const RecordCopy& copy : update.records) {
    const VolumeId volume = copy.key.starts_with(kVolumePrefix)
                                ? parse_volume_key(copy.key).value_or(VolumeId::none)
                                : VolumeId::none;
    if (const auto known = stored_volume_revisions_.find(volume);
        known != stored_volume_revisions_.end()) {
      if (known->second == copy.revision) continue;
      stored_volume_revisions_.erase(known);
    }
    if (!is_needed(copy.key)) continue;
    missed_keys_.erase(copy.key);
    refused_keys_.erase(copy.key);
    const std::string key = make_copy_key(copy.key);
    const std::optional<StoredCopy> stored = find_record<StoredCopy>(store_, key);
    if (stored && stored->value == copy.value) {
      if (volume != VolumeId::none) stored_volume_revisions_[volume] = copy.revision;
      continue;
    }
    if (stored && copy.key.starts_with(kVolumePrefix) && keeps_volume_copy(copy)) continue;
    if (stored && has_missed_commands(copy, stored->value)) {
      missed_keys_.insert(copy.key);
      continue;
    }
    if (!put_record(key, encode_value(StoredCopy{copy.revision, copy.value}))) {
      refused_keys_.insert(copy.key);
      refusal_free_bytes_ = store_.get_records().get_free_bytes();
    }
    is_commit_urgent_ |= stored || !copy.key.starts_with(kVolumePrefix);
  }
  if (!is_regrouped) return;
  std::erase_if(refused_keys_, std::not_fn(is_needed));
  std::vector<std::string> unneeded_keys;
  for (const auto& [key, value] : list_records(store_, kCopyPrefix)) {
    if (!is_needed(key.substr(kCopyPrefix.size()))) unneeded_keys.push_back(key);
  }
  for (const std::string& key : unneeded_keys) {
    store_.get_records().erase_record(key);
    missed_keys_.erase(key.substr(kCopyPrefix.size()));
  }
}

std::optional<ExtentEntry> MapMirror::find_stored_entry(ExtentId extent) const {
  return find_record<ExtentEntry>(store_, make_entry_key(extent));
}

Epoch MapMirror::get_stored_epoch(ExtentId extent) const {
  const auto entry = find_stored_entry(extent);
  return entry ? entry->epoch : Epoch::none;
}

bool MapMirror::has_stored_snapshots(VolumeId volume) const {
  return !find_created_volume(store_, volume).snapshots.records.empty();
}

Lineage MapMirror::find_lineage(const ExtentUpdate& update) const {
  const auto& [extent, entry] = update;
  if (!entry || entry->is_unconfirmed || !extents_.contains(extent)) return Lineage::included;
  const auto stored = find_stored_entry(extent);
  const Lineage lineage = stored ? compare_lineage(*entry, *stored, id_) : Lineage::included;
  if (lineage == Lineage::included || store_.get_summary(extent).digest == 0) {
    return Lineage::included;
  }
  // No rebuild takes in a salvaged disk.
  return store_.is_salvaged() ? Lineage::unknown : lineage;
}

/// True if the next reconciliation needs the stored record that `copy` would replace.
bool MapMirror::keeps_volume_copy(const RecordCopy& copy) {
  const Result<VolumeRecord> volume = decode_record<VolumeRecord>(copy.value);
  if (!volume) return false;
  const StoredCopy stored = find_volume_copy(store_, volume->id).value_or(StoredCopy());
  const Result<VolumeRecord> former = decode_record<VolumeRecord>(stored.value);
  if (former && (has_missed_change(*volume, *former, stored.revision) ||
                 has_missed_fence(*volume, *former) || has_missed_growth(*volume, *former))) {
    missed_volumes_.insert(volume->id);
    return true;
  }
  missed_volumes_.erase(volume->id);
  return former && volume->is_layout_unknown && !former->is_layout_unknown;
}

bool MapMirror::has_volume(VolumeId volume) const {
  const auto first = extents_.lower_bound({volume, 0});
  return first != extents_.end() && first->volume == volume;
}

bool MapMirror::put_record(const std::string& key, const std::string& value) {
  const RecordStore::Records& records = store_.get_records().list_records();
  const auto stored = records.find(key);
  if (!is_enabled_ || (stored != records.end() && stored->second == value)) return true;
  store_position();
  return put_with_eviction(key, value);
}

/// A missing entry makes at worst its own extent unconfirmed, so entries yield to other records.
bool MapMirror::put_with_eviction(const std::string& key, const std::string& value) {
  RecordStore& records = store_.get_records();
  assessed_free_bytes_.reset();
  while (true) {
    const Result<void> result = records.put_record(key, value);
    if (result) return true;
    is_complete_ = false;
    const auto entries = list_records(store_, kEntryPrefix);
    if (key.starts_with(kEntryPrefix)) {
      records.erase_record(key);
      return false;
    }
    if (result.error().code != ErrorCode::no_space || entries.empty()) return false;
    records.erase_record(std::string(entries.back().first));
  }
}

void MapMirror::store_position() {
  if (const auto position = std::exchange(unstored_position_, std::nullopt)) {
    put_with_eviction(kPositionKey, encode_value(StoredPosition{id_, *position}));
  }
}

Task<void> MapMirror::commit_urgent_records() {
  while (queued_revision_ != Revision::none) {
    committing_revision_ = std::exchange(queued_revision_, Revision::none);
    // The journal retries a failed commit. The heartbeats report a disk that has failed for good.
    while (!co_await store_.get_records().commit_records() && !store_.has_failed()) {
      co_await sleep_for(kCommitRetryInterval);
    }
  }
  committing_revision_ = Revision::none;
}

Revision MapMirror::get_uncommitted_revision() const {
  return committing_revision_ != Revision::none ? committing_revision_ : queued_revision_;
}

UnstoredRecords MapMirror::list_unstored_records() {
  // On a small disk, each heartbeat would otherwise read the records of all volumes.
  const uint64_t free_bytes = store_.get_records().get_free_bytes();
  if (std::exchange(assessed_free_bytes_, free_bytes) != free_bytes) {
    is_space_low_ = is_record_space_low(store_);
  }
  UnstoredRecords records{.is_space_low = is_space_low_};
  const auto add_volume = [&](VolumeId volume) {
    records.has_unlisted_volume = records.volumes.size() == UnstoredRecords::kMaximumListedVolumes;
    if (!records.has_unlisted_volume) records.volumes.push_back(volume);
  };
  std::ranges::for_each(missed_volumes_, add_volume);
  for (const std::string& key : refused_keys_) {
    if (key.starts_with(kVolumePrefix)) {
      add_volume(parse_volume_key(key).value_or(VolumeId::none));
    } else {
      records.has_common_record = true;
    }
  }
  return records;
}

Task<Result<void>> MapMirror::commit_entries() {
  const uint64_t transition_count = stored_transition_count_;
  if (durable_transition_count_ == transition_count) co_return {};
  EVAC_CO_TRY(co_await store_.get_records().commit_records());
  durable_transition_count_ = std::max(durable_transition_count_, transition_count);
  co_return {};
}

void MapMirror::extend_heartbeat(HeartbeatRequest& request) {
  HistoryReport& report = request.history;
  report.missed_record_count += missed_volumes_.size() + missed_keys_.size();
  if (is_enabled_ && !is_complete_ && !store_.has_failed()) {
    ++report.undescribed_disk_count;
    const uint64_t free_bytes = store_.get_records().get_free_bytes();
    const bool may_store_more = free_bytes >= kMinimumFreeBytes ||
                                (!refused_keys_.empty() && free_bytes > refusal_free_bytes_);
    request.needs_snapshot |= get_now() >= next_snapshot_time_ && may_store_more;
  }
  const size_t count = std::min(unassigned_extents_.size(), kMaximumReportedExtents);
  auto next = unassigned_extents_.upper_bound(report_cursor_);
  for (size_t index = 0; index < count; ++index, ++next) {
    if (next == unassigned_extents_.end()) next = unassigned_extents_.begin();
    const ExtentId extent = report_cursor_ = *next;
    const auto entry = find_stored_entry(extent);
    const VolumeRecord volume = find_created_volume(store_, extent.volume);
    report.unassigned_extents.push_back(
        {extent, entry ? entry->epoch : Epoch::none, volume.creation_id,
         store_.get_summary(extent).digest != 0 && (entry || !was_salvaged_),
         store_.is_salvaged() ? std::nullopt : entry,
         find_volume_copy(store_, extent.volume).value_or(StoredCopy()).revision, volume.size_bytes,
         id_});
  }
}

void describe_history(const BlockStore& store, DiskRegistration& registration) {
  const auto stored = find_record<StoredPosition>(store, kPositionKey).value_or(StoredPosition());
  registration.map_revision = std::max(store.get_map_revision(), stored.position.revision);
  registration.position = stored.position;
  registration.recorded_id = stored.disk;
}

Result<DiskInventory> read_inventory(const BlockStore& store) {
  DiskRegistration registration;
  describe_history(store, registration);
  DiskInventory inventory{registration.recorded_id, registration.map_revision,
                          store.get_records().list_records().contains(kDescribedKey)};
  inventory.is_salvaged = store.is_salvaged();
  inventory.is_record_space_low = is_record_space_low(store);
  for (const auto& [key, value] : list_records(store, kCopyPrefix)) {
    StoredCopy copy = EVAC_TRY(decode_value<StoredCopy>(value));
    inventory.records.push_back(
        {key.substr(kCopyPrefix.size()), std::move(copy.value), copy.revision});
  }
  const std::vector<ExtentId> written = store.list_extents();
  std::set<ExtentId> unrecorded_extents(written.begin(), written.end());
  for (const auto& [key, value] : list_records(store, kEntryPrefix)) {
    const ExtentId extent = EVAC_TRY(decode_value<ExtentId>(key.substr(kEntryPrefix.size())));
    ExtentEntry entry = EVAC_TRY(decode_value<ExtentEntry>(value));
    inventory.extents.push_back({extent, std::move(entry), unrecorded_extents.erase(extent) > 0});
  }
  for (const ExtentId extent : unrecorded_extents) {
    inventory.extents.push_back({extent, std::nullopt, true, store.find_join_epoch(extent)});
  }
  return inventory;
}

}  // namespace evac
