#pragma once

#include "map/records.h"

namespace evac {

/// Accompanies a volume's id in a command, and states what the sender resolved the name to.
struct VolumeReference {
  static constexpr size_t kPositionalFieldCount = 3;

  std::string name;
  Uuid creation_id;
  Revision name_revision = Revision::none;
};

inline VolumeReference make_reference(const VolumeRecord& volume) {
  return {volume.name, volume.creation_id, volume.name_revision};
}

/// Returns ErrorCode::not_found if `volume` is another creation than that of `reference`, if any.
Result<void> check_creation(const VolumeRecord& volume,
                            const std::optional<VolumeReference>& reference);
/// Like check_creation, and also refuses a volume that was renamed, deleted or restored since.
Result<void> check_reference(const VolumeRecord& volume,
                             const std::optional<VolumeReference>& reference);

/// The error of a request whose volume has lost the `name` under which it was opened.
Error make_lost_name_error(std::string_view name);

/// Identifies one creation of a volume in one cluster, whatever its name. The creation id alone is
/// zero in a volume that was recovered without its record.
inline Uuid compute_volume_uuid(Uuid cluster_id, const VolumeRecord& volume) {
  return {cluster_id.high ^ volume.creation_id.high,
          cluster_id.low ^ volume.creation_id.low ^ std::to_underlying(volume.id)};
}

}  // namespace evac
