#pragma once

#include "map/volume_reference.h"
#include "protocol/method.h"

/// Operators' requests that concern the trash and the names of volumes. All are idempotent.
namespace evac {

inline constexpr Duration kTrashRetention = 7 * 24h;

struct ListTrashRequest {
  static constexpr Method kMethod = Method::list_trash;
  static constexpr size_t kPositionalFieldCount = 0;
  using Response = std::vector<VolumeRecord>;
};

struct RestoreVolumeRequest {
  static constexpr Method kMethod = Method::restore_volume;
  static constexpr size_t kPositionalFieldCount = 2;
  using Response = EmptyResponse;

  VolumeId volume = VolumeId::none;
  std::string name;
  std::optional<VolumeReference> reference;
};

/// Refused for a volume that is not in the trash.
struct PurgeVolumeRequest {
  static constexpr Method kMethod = Method::purge_volume;
  static constexpr size_t kPositionalFieldCount = 1;
  using Response = EmptyResponse;

  VolumeId volume = VolumeId::none;
  std::optional<VolumeReference> reference;
};

struct RenameVolumeRequest {
  static constexpr Method kMethod = Method::rename_volume;
  static constexpr size_t kPositionalFieldCount = 3;
  using Response = EmptyResponse;

  VolumeId volume = VolumeId::none;
  std::string name;
  std::string new_name;
  std::optional<VolumeReference> reference;
};

}  // namespace evac
