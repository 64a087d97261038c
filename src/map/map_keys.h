#pragma once

#include <string>
#include <string_view>

#include "base/codec.h"
#include "map/extent_entry.h"
#include "map/map_store.h"
#include "map/ownership_migration.h"
#include "map/records.h"

/// The layout of the map in the MapStore; see docs/reference/map-format.md.
namespace evac {

/// Entries per key. More would save etcd's per-key overhead, but make every change larger.
inline constexpr uint32_t kEntriesPerPage = 16;
using ExtentPage = std::vector<ExtentEntry>;

inline constexpr std::string_view kClusterKey = "cluster";
inline constexpr std::string_view kSettingsKey = "settings";
inline constexpr std::string_view kLeaderKey = "leader";
inline constexpr std::string_view kMaintenanceKey = "maintenance";
/// Holds the last VolumeId.
inline constexpr std::string_view kVolumeCounterKey = "volume_counter";
/// Holds the creation ids of the volumes deleted last, oldest first.
inline constexpr std::string_view kDeletedVolumesKey = "deleted_volumes";
/// Each key holds a name that a volume has given up, and the disks of its first extent.
inline constexpr std::string_view kReleasedNamePrefix = "released_names/";
/// Holds an earlier value of LeaderRecord::cluster_time.
inline constexpr std::string_view kClusterTimeKey = "cluster_time";
/// Rewritten to obtain a revision that nobody else has.
inline constexpr std::string_view kSequenceKey = "sequence";
inline constexpr std::string_view kDiskPrefix = "disks/";
inline constexpr std::string_view kVolumePrefix = "volumes/";
inline constexpr std::string_view kPagePrefix = "extents/";
inline constexpr std::string_view kTotalsPrefix = "totals/";
inline constexpr std::string_view kEventPrefix = "events/";
/// Each key holds the id of a timeline, which starts at the key's revision.
inline constexpr std::string_view kTimelinePrefix = "timelines/";
/// Each key holds a PurgeRecord.
inline constexpr std::string_view kPurgePrefix = "purges/";
inline constexpr uint32_t kPurgeKeyCount = 256;
/// Each key ends with the serial number of a revoked certificate, and holds its description.
inline constexpr std::string_view kRevocationPrefix = "revocations/";
/// Each key ends with a revoked serial number that a controller has found missing from
/// kRevocationPrefix, as in a lost or restored map. Only the launchers of etcd enforce them.
inline constexpr std::string_view kRevokedSerialPrefix = "revoked_serials/";
/// The audit log and the list of gateways. No decision depends on them.
inline constexpr std::string_view kMonitoringPrefix = "monitoring/";
/// The parts of a backup, from `evac map restore` until `evac map reconcile`.
inline constexpr std::string_view kBackupPrefix = "backup/";

/// True if every disk stores a copy of `key`. Such a key is small, rarely changes and is never
/// deleted.
bool is_copied_to_all_disks(std::string_view key);

/// Returns the first extent of the page that holds `extent`.
constexpr ExtentId get_page_start(ExtentId extent) {
  return {extent.volume, extent.index / kEntriesPerPage * kEntriesPerPage};
}

std::string make_disk_key(DiskId disk);
std::string make_volume_key(VolumeId volume);
std::string make_page_key(ExtentId extent);
std::string make_totals_key(size_t lane);
/// Volumes share a bounded number of these keys.
std::string make_purge_key(VolumeId volume);
/// Returns the first extent of a page.
Result<ExtentId> parse_page_key(std::string_view key);
Result<VolumeId> parse_volume_key(std::string_view key);
Result<DiskId> parse_disk_key(std::string_view key);

/// Returns the stored form of a record, in the lowest format that can express it.
std::string format_record(const Encoder& record);
/// Returns the encoding of the record in a stored `value`.
Result<std::string_view> parse_record(std::string_view value);

template <typename Record>
KeyValue encode_record(std::string_view key, const Record& record) {
  Encoder encoder;
  encoder.encode(record);
  return {std::string(key), format_record(encoder)};
}

template <typename Record>
Result<Record> decode_record(std::string_view value) {
  Result<Record> record = decode_value<Record>(EVAC_TRY(parse_record(value)));
  if constexpr (std::is_same_v<Record, VolumeRecord>) {
    if (record) migrate_volume_ownership(*record);
  }
  return record;
}

/// Returns the change that starts a timeline.
inline KeyValue encode_timeline(Uuid timeline) {
  return encode_record(fmt::format("{}{}", kTimelinePrefix, timeline), timeline);
}

/// Returns the change that records an event at the present time.
KeyValue encode_event(std::string kind, DiskId disk, std::string message);

}  // namespace evac
