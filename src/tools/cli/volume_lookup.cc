#include "tools/cli/volume_lookup.h"

namespace evac {

Result<VolumeRecord> find_volume(const ListVolumesRequest::Response& listing,
                                 const std::string& name) {
  const auto volume = std::ranges::find(listing.volumes, name, &VolumeRecord::name);
  if (volume != listing.volumes.end()) return *volume;
  return make_error(ErrorCode::not_found, "volume '{}' does not exist; see `evac volume list`",
                    name);
}

Result<VolumeRecord> fetch_volume(ClusterSession& session, const std::string& name) {
  return find_volume(EVAC_TRY(session.call_controller(ListVolumesRequest{})), name);
}

Json convert_to_json(const VolumeRecord& volume) {
  return {{"name", volume.name},
          {"id", std::to_underlying(volume.id)},
          {"size_bytes", volume.size_bytes},
          {"shared", volume.is_shared}};
}

}  // namespace evac
