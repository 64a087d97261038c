#pragma once

#include <map>
#include <vector>

#include "map/volume_reference.h"
#include "protocol/method.h"
#include "protocol/store_statistics.h"

/// The requests about the space that volumes use and reserve; see docs/guide/volumes.md.
namespace evac {

struct VolumeTally {
  static constexpr size_t kPositionalFieldCount = 3;

  VolumeId volume = VolumeId::none;
  uint64_t block_count = 0;
  uint32_t extent_count = 0;
  /// The versions below the heads, which `block_count` omits.
  uint64_t retained_block_count = 0;
  /// With its retained versions.
  uint64_t largest_extent_block_count = 0;
  /// The most records below the heads of one extent, with the trims.
  uint64_t largest_retained_record_count = 0;
  /// The trim records below the heads.
  uint64_t retained_trim_count = 0;
};

inline void add_tally(VolumeTally& total, const VolumeTally& part) {
  total.block_count += part.block_count;
  total.extent_count += part.extent_count;
  total.retained_block_count += part.retained_block_count;
  total.retained_trim_count += part.retained_trim_count;
  total.largest_extent_block_count =
      std::max(total.largest_extent_block_count, part.largest_extent_block_count);
  total.largest_retained_record_count =
      std::max(total.largest_retained_record_count, part.largest_retained_record_count);
}

/// Asks a shard for the data blocks of the extents for which it is responsible. Of each extent,
/// that is one member outside `unavailable_disks`, on which all shards agree.
struct MeasureVolumesRequest {
  static constexpr Method kMethod = Method::measure_volumes;
  static constexpr size_t kPositionalFieldCount = 2;
  using Response = std::vector<VolumeTally>;

  Revision map_revision = Revision::none;
  /// Sorted.
  std::vector<DiskId> unavailable_disks;
  /// Unless it is none, the response has no other volume.
  VolumeId volume = VolumeId::none;
};

struct VolumeUsage {
  static constexpr size_t kPositionalFieldCount = 2;

  /// Before replication, and without the extents of which no replica answered.
  uint64_t used_bytes = 0;
  uint32_t unreachable_extent_count = 0;
  /// The data that only snapshots retain, which `used_bytes` omits.
  uint64_t snapshot_bytes = 0;
};

using VolumeUsageTable = std::map<VolumeId, VolumeUsage>;

struct ListVolumeUsageRequest {
  static constexpr Method kMethod = Method::list_volume_usage;
  struct Row {
    VolumeId volume = VolumeId::none;
    VolumeUsage usage;
  };
  /// Includes the volumes in the trash.
  using Response = std::vector<Row>;
};

/// Asks a shard what its disks must hold for `volume` to have `reserved_bytes`.
struct CheckReservationRequest {
  static constexpr Method kMethod = Method::check_reservation;
  static constexpr size_t kPositionalFieldCount = 3;
  struct Demand {
    DiskId disk = DiskId::none;
    /// Beyond the data and the reservation that `volume` has on the disk.
    uint64_t added_bytes = 0;
    StoreUsage usage;
  };
  /// Omits the disks to which the reservation adds nothing.
  using Response = std::vector<Demand>;

  Revision map_revision = Revision::none;
  VolumeRecord volume;
  uint64_t reserved_bytes = 0;
};

/// Reserves the space of a whole volume, or makes it thin. A refusal is ErrorCode::no_space.
struct ReserveVolumeRequest {
  static constexpr Method kMethod = Method::reserve_volume;
  static constexpr size_t kPositionalFieldCount = 2;
  using Response = VolumeRecord;

  VolumeId volume = VolumeId::none;
  bool is_reserved = false;
  std::optional<VolumeReference> reference;
  /// Accepts a volume with snapshots, whose overwrites the reservation does not cover.
  bool allows_thin = false;
};

}  // namespace evac
