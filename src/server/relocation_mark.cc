#include "server/relocation_mark.h"

#include "map/map_keys.h"
#include "protocol/recovery_messages.h"
#include "server/map_mirror.h"

namespace evac {
namespace {

/// Further volumes are judged by the revision alone.
constexpr size_t kMaximumMarkedVolumes = 256;

struct LatestSnapshot {
  VolumeId volume = VolumeId::none;
  Layer limit = Layer::base;
};

struct RelocationMark {
  Revision map_revision = Revision::none;
  /// The latest one of each volume that the disk has stored as ready.
  std::vector<LatestSnapshot> snapshots;
};

}  // namespace

Result<std::string> encode_relocation_mark(const BlockStore& store) {
  RelocationMark mark{store.get_map_revision()};
  const DiskInventory inventory = EVAC_TRY(read_inventory(store));
  for (const RecordCopy& copy : inventory.records) {
    if (!copy.key.starts_with(kVolumePrefix)) continue;
    const VolumeRecord volume = EVAC_TRY(decode_record<VolumeRecord>(copy.value));
    std::optional<Layer> limit;
    for (const Boundary& boundary : volume.layers.boundaries) {
      if (boundary.state != SnapshotState::pending) limit = boundary.limit;
    }
    if (limit && mark.snapshots.size() < kMaximumMarkedVolumes) {
      mark.snapshots.push_back({volume.id, *limit});
    }
  }
  return encode_value(mark);
}

bool has_snapshot_after_relocation(const BlockStore& store, const ShardView& view,
                                   VolumeId volume) {
  const RecordStore::Records& records = store.get_records().list_records();
  const auto record = records.find(kRelocatedKey);
  if (record == records.end()) return false;
  const auto mark = decode_value<RelocationMark>(record->second).value_or(RelocationMark());
  const Revision layers_revision = view.get_layers_revision(volume);
  // The view lacks the volume of an unassigned copy.
  if (layers_revision == Revision::none) return true;
  if (layers_revision <= mark.map_revision) return false;
  // After a start, that revision is the one of any change of the volume's record.
  const VolumeLayers& layers = view.get_layers(volume);
  const auto known = std::ranges::find(mark.snapshots, volume, &LatestSnapshot::volume);
  return known == mark.snapshots.end() || layers.unknown_limits.end > known->limit ||
         (!layers.boundaries.empty() && layers.boundaries.back().limit > known->limit);
}

}  // namespace evac
