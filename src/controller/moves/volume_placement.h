#pragma once

#include "controller/moves/placement.h"
#include "map/volume_layout.h"

namespace evac {

/// Returns an error that names what is missing, unless the disks of `kind` can hold a volume.
Result<void> check_disk_class(const FailureDomains& domains, DiskKind kind);
/// Returns the first kind whose unflagged disks can hold a volume, or else the first that can
/// together with its flagged ones.
DiskClass choose_default_class(const FailureDomains& domains);

/// Sets the stripes of a new volume. An absent value is the default for its size and cluster.
Result<void> choose_stripes(const MapState& state, std::optional<uint32_t> width,
                            std::optional<uint32_t> unit_blocks, VolumeRecord& volume);

/// Places the extents that one volume lacks, in ascending order and in several transactions.
class VolumePlacement {
 public:
  /// The disks must have the space to raise the volume's reservation to `reserved_bytes`.
  VolumePlacement(const Fleet& fleet, std::shared_ptr<const WritableCapacity> capacity,
                  const MapState& state, const VolumeRecord& volume, uint64_t reserved_bytes);

  /// Forgets the choices that `state` does not hold.
  void start_transaction(const MapState& state);
  Result<ReplicaSet> place_extent(uint32_t index);

 private:
  /// Sets `group_plan_`, unless no plan keeps each disk within its share.
  void plan_group(uint32_t first_index);
  Result<ReplicaSet> choose_disks(uint32_t index, Placement& placement, BytesByDisk& planned_bytes);
  void count_copies(uint32_t index, const ReplicaSet& disks, BytesByDisk& planned_bytes);
  /// Returns what the reservation of an extent grows by.
  uint64_t get_added_bytes(uint32_t index) const;

  const Fleet& fleet_;
  VolumeId id_;
  DiskClass disk_class_;
  VolumeLayout layout_;
  uint8_t extent_size_shift_;
  uint64_t previous_reserved_bytes_;
  uint64_t reserved_bytes_;
  std::optional<StripeSpread> spread_;
  /// What the first `committed_count_` extents add to each disk's holds.
  BytesByDisk committed_bytes_;
  uint32_t committed_count_ = 0;
  /// These include the present transaction.
  BytesByDisk planned_bytes_;
  std::optional<Placement> placement_;
  /// The disks of the remaining extents of the present stripe group.
  std::deque<ReplicaSet> group_plan_;
  uint32_t plan_retry_count_ = 0;
};

}  // namespace evac
