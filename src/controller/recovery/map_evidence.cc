#include "controller/recovery/map_evidence.h"

#include "map/command_lineage.h"
#include "map/snapshot_creation.h"

namespace evac {
namespace {

constexpr size_t kDisksInParallel = 256;
constexpr Duration kInventoryTimeout = 30s;

std::string describe_disk(const DiskRecord& disk) {
  return fmt::format("server={} path={}", disk.server, disk.path);
}

/// True for a disk that has joined the empty cluster that controllers form after a loss of the map.
bool knows_only_interim_map(const DiskInventory& inventory, Uuid cluster_id) {
  const auto copy = std::ranges::find(inventory.records, kClusterKey, &RecordCopy::key);
  if (!inventory.extents.empty() || copy == inventory.records.end()) return false;
  const Result<ClusterRecord> cluster = decode_record<ClusterRecord>(copy->value);
  return cluster && cluster->id != cluster_id;
}

Result<void> add_volume_copy(VolumeEvidence& volume, RecordCopy copy,
                             std::optional<uint32_t> source_index) {
  const auto add_source = [&](const VolumeRecord& stored) {
    if (source_index) volume.sealed_ends[*source_index] = get_sealed_end(stored);
  };
  RecordCopy& latest = volume.latest_copy;
  if (volume.record && copy.value == latest.value) {
    latest.revision = std::max(latest.revision, copy.revision);
    add_source(*volume.record);
    return {};
  }
  VolumeRecord record = EVAC_TRY(decode_record<VolumeRecord>(copy.value));
  add_source(record);
  VolumeRecord other = volume.record.value_or(record);
  if (record.is_layout_unknown && !other.is_layout_unknown) return {};
  if (other.is_layout_unknown && !record.is_layout_unknown) {
    volume.record.reset();
    other = record;
  }
  // Another request can take over a creation, so `creation_id` is final only afterward. A record
  // that a rebuild has invented has none.
  const auto is_identified = [](const VolumeRecord& value) {
    return value.state != VolumeState::creating && value.creation_id != Uuid();
  };
  if (record.creation_id != other.creation_id && is_identified(record) && is_identified(other)) {
    return make_error(ErrorCode::conflict,
                      "it records volume '{}', and another disk records '{}' with the same id={}. "
                      "One of them was created in a rolled-back map; stop the servers that "
                      "served that map, and repeat the command",
                      record.name, other.name, record.id);
  }
  if (!volume.record || copy.revision > latest.revision) {
    std::swap(latest, copy);
  } else {
    std::swap(record, other);
  }
  if (volume.record) volume.earlier_records[copy.revision] = other;
  record.size_bytes = std::max(record.size_bytes, other.size_bytes);
  volume.record = std::move(record);
  return {};
}

Result<void> add_copy(MapEvidence& evidence, RecordCopy copy,
                      std::optional<uint32_t> source_index) {
  if (copy.key.starts_with(kDiskPrefix)) {
    evidence.disks.add_copy(EVAC_TRY(decode_record<DiskCopy>(copy.value)), copy.revision);
  } else if (copy.key.starts_with(kVolumePrefix)) {
    const VolumeId id = EVAC_TRY(parse_volume_key(copy.key));
    return add_volume_copy(evidence.volumes[id], std::move(copy), source_index);
  } else if (is_copied_to_all_disks(copy.key)) {
    if (copy.key.starts_with(kPurgePrefix)) {
      Revision& revision = evidence.purges[EVAC_TRY(decode_record<Uuid>(copy.value))];
      revision = std::max(revision, copy.revision);
    }
    RecordCopy& latest = evidence.common_records[copy.key];
    if (copy.revision >= latest.revision) std::swap(latest, copy);
    if (copy.key == kSettingsKey) {
      Settings settings = EVAC_TRY(decode_record<Settings>(latest.value));
      if (merge_missed_commands(settings, EVAC_TRY(decode_record<Settings>(copy.value)))) {
        latest.value = *encode_record(kSettingsKey, settings).value;
      }
    }
  }
  return {};
}

}  // namespace

Task<Result<MapEvidence>> MapEvidence::collect_inventories(RpcClientPool& connections,
                                                           Uuid cluster_id,
                                                           std::vector<DiskRecord> present_disks,
                                                           CopyRanking ranking) {
  std::map<Uuid, const DiskRecord*> disks_by_uuid;
  for (const DiskRecord& disk : present_disks) {
    const auto [first, is_new] = disks_by_uuid.emplace(disk.uuid, &disk);
    if (is_new) continue;
    co_return make_error(ErrorCode::retry, "the disk at {} is a copy of that at {}; remove one",
                         describe_disk(disk), describe_disk(*first->second));
  }
  MapEvidence evidence;
  EVAC_CO_TRY(co_await run_concurrently(
      present_disks.size(), kDisksInParallel, [&](size_t index) -> Task<Result<void>> {
        const DiskRecord& disk = present_disks[index];
        Result<DiskInventory> inventory = co_await run_with_timeout(
            kInventoryTimeout,
            connections.get_client(disk.address).call(ReadInventoryRequest{disk.uuid}));
        if (inventory && knows_only_interim_map(*inventory, cluster_id)) co_return {};
        if (inventory) {
          for (RecordCopy& copy : inventory->records) {
            copy.revision = ranking.rank_copy(disk.uuid, copy);
          }
        }
        const Result<void> result = inventory ? evidence.add_inventory(disk, *std::move(inventory))
                                              : std::unexpected(inventory.error());
        if (result) co_return {};
        co_return make_error(result.error().code, "cannot use the disk at {}: {}",
                             describe_disk(disk), result.error().message);
      }));
  co_return evidence;
}

Result<void> MapEvidence::add_inventory(const DiskRecord& disk, DiskInventory inventory) {
  // A blank disk proves nothing. It registers after the reconciliation.
  if (inventory.map_revision == Revision::none && inventory.extents.empty()) return {};
  highest_revision = std::max(highest_revision, inventory.map_revision);
  // So does a salvaged disk, which is no holder. Its records are intact if it has lost only a log.
  if (inventory.is_salvaged) {
    ++salvaged_disk_count;
    for (RecordCopy& copy : inventory.records) EVAC_TRY(add_copy(*this, std::move(copy), {}));
    return {};
  }
  const auto source_index = static_cast<uint32_t>(sources.size());
  sources.push_back(disk);
  if (!inventory.is_described && !inventory.extents.empty()) undescribed_disks.push_back(disk);
  disks.add_present_disk(disk, inventory.id);
  is_record_space_low |= inventory.is_record_space_low;
  for (RecordCopy& copy : inventory.records) {
    EVAC_TRY(add_copy(*this, std::move(copy), source_index));
  }
  for (ExtentHolding& holding : inventory.extents) {
    if (holding.entry) {
      last_member = std::max(last_member, std::ranges::max(holding.entry->get_members()));
    }
    VolumeEvidence& volume = volumes[holding.extent.volume];
    volume.has_described_holder |= inventory.is_described;
    auto& extent = volume.extents[holding.extent.index];
    if (!extent) extent = std::make_unique<ExtentEvidence>();
    extent->add_holding(source_index, std::move(holding));
  }
  return {};
}

void MapEvidence::add_backup(const MapBackup& backup) {
  highest_revision = std::max(highest_revision, backup.revision);
  for (const KeyValue& record : {encode_record(kSettingsKey, backup.settings),
                                 encode_record(kVolumeCounterKey, backup.last_volume_id)}) {
    common_records.try_emplace(record.key, record.key, *record.value);
  }
  // Otherwise whatever the disks do not hold was purged, or belongs to a rolled-back map.
  const bool lacks_records = !undescribed_disks.empty() || !common_records.contains(kClusterKey);
  if (lacks_records) {
    for (const DiskRecord& record : backup.disks) disks.add_copy({record}, Revision::none);
  }
  const auto cluster = find_common_record<ClusterRecord>(kClusterKey);
  const bool may_be_unstored =
      is_record_space_low && cluster && cluster->revision_base == backup.cluster.revision_base;
  for (const VolumeRecord& record : backup.volumes) {
    if (!lacks_records && !volumes.contains(record.id)) continue;
    VolumeEvidence& found = volumes[record.id];
    if (!found.record || found.record->is_layout_unknown) {
      found.record = record;
    } else if (may_be_unstored && record.creation_id == found.record->creation_id &&
               backup.revision > found.latest_copy.revision) {
      found.record = record;
      found.latest_copy.revision = backup.revision;
    }
  }
}

}  // namespace evac
