#pragma once

#include <map>
#include <vector>

#include "map/volume_reference.h"
#include "protocol/method.h"
#include "protocol/store_statistics.h"

/// The requests about the space that volumes use and reserve; see docs/volumes.md.
namespace evac {

struct VolumeTally {
  static constexpr size_t kPositionalFieldCount = 3;

  VolumeId volume = VolumeId::none;
  uint64_t block_count = 0;
  uint32_t extent_count = 0;
  /// The data blocks that only snapshots can read, which `block_count` omits.
  uint64_t retained_block_count = 0;
};

/// Asks a shard for the data blocks of the extents for which it is responsible. Of each extent,
/// that is one member outside `unavailable_disks`, on which all shards agree.
struct MeasureVolumesRequest {
  static constexpr Method kMethod = Method::measure_volumes;
  static constexpr size_t kPositionalFieldCount = 2;
  using Response = std::vector<VolumeTally>;

  Revision map_revision = Revision::none;
  /// Sorted.
  std::vector<DiskId> unavailable_disks;
};

struct VolumeUsage {
  static constexpr size_t kPositionalFieldCount = 2;

  /// Before replication, and without the extents of which no replica answered.
  uint64_t used_bytes = 0;
  uint32_t unreachable_extent_count = 0;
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
};

}  // namespace evac
