#pragma once

#include "controller/map/map_cache.h"
#include "controller/recovery/unassigned_extents.h"
#include "protocol/shard_messages.h"

namespace evac {

/// `live_disk_count` is the number of disks in `state` that are not lost.
DiskGrouping compute_disk_grouping(size_t live_disk_count);

/// Indexes the records that disks store copies of by the revision of their last change.
class RecordFeed {
 public:
  explicit RecordFeed(MapCache& cache);

  /// Returns the records that the shard lacks, except those of volumes.
  /// `base_revision` is absent if no disk of the shard continues from an earlier update.
  std::optional<RecordUpdate> make_update(const HeartbeatRequest& request, bool is_snapshot,
                                          std::optional<Revision> base_revision) const;
  std::vector<std::shared_ptr<const RecordCopy>> share_volume_records(
      const VolumeSet& volumes) const;

 private:
  void apply_changes(const MapState::Changes& changes);
  void update_disk(DiskId id);
  void update_volume(VolumeId id);
  void store_copy(RecordCopy& stored, RecordCopy copy);
  void add_group_records(const std::set<uint32_t>& groups, RecordUpdate& update) const;

  const MapCache& cache_;
  std::map<std::string, RecordCopy> common_records_;
  boost::unordered_flat_map<VolumeId, std::shared_ptr<const RecordCopy>> volumes_;
  /// Element i has id i + 1.
  std::deque<RecordCopy> disks_;
  /// The elements of `common_records_` and `disks_`, by revision and key.
  std::map<std::pair<Revision, std::string>, const RecordCopy*> changes_;
  /// The disks that are not lost.
  std::set<DiskId> live_disks_;
  DiskGrouping grouping_;
  Revision regrouping_revision_ = Revision::none;
};

}  // namespace evac
