#include "map/volume_reference.h"

namespace evac {

Result<void> check_creation(const VolumeRecord& volume,
                            const std::optional<VolumeReference>& reference) {
  if (!reference || reference->creation_id == volume.creation_id) return {};
  return make_error(ErrorCode::not_found,
                    "volume '{}' does not exist: its id={} belongs to another volume",
                    reference->name, volume.id);
}

Result<void> check_reference(const VolumeRecord& volume,
                             const std::optional<VolumeReference>& reference) {
  EVAC_TRY(check_creation(volume, reference));
  if (!reference) return {};
  if (reference->name != volume.name) {
    return make_error(ErrorCode::not_found, "volume '{}' has been renamed to '{}'", reference->name,
                      volume.name);
  }
  if (reference->name_revision == volume.name_revision) return {};
  return make_error(ErrorCode::not_found,
                    "another command has renamed, deleted or restored volume '{}'; see `evac "
                    "events`",
                    reference->name);
}

Error make_lost_name_error(std::string_view name) {
  return {ErrorCode::not_found, fmt::format("volume '{}' was deleted or renamed", name)};
}

}  // namespace evac
