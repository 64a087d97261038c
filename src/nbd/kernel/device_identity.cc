#include "nbd/kernel/device_identity.h"

#include <sstream>

#include "map/host_caches.h"
#include "map/ownership.h"
#include "map/volume_reference.h"
#include "nbd/export_name.h"

namespace evac::nbd {

bool DeviceIdentity::matches_volume(const ClusterRecord& cluster,
                                    const VolumeRecord& volume) const {
  return binding ? binding->volume_uuid == compute_volume_uuid(cluster.id, volume)
                 : creation_id == volume.creation_id;
}

Generation DeviceIdentity::get_generation_limit(const VolumeRecord& volume) const {
  if (binding) return binding->generation_limit;
  // The latest owner can have written since the device was created.
  const bool has_had_owner = !volume.former_owner.empty() || !volume.fenced_owners.empty();
  return has_had_owner ? volume.generation : compute_generation_limit(volume);
}

DeviceIdentity make_device_identity(const ClusterRecord& cluster, const VolumeRecord& volume) {
  DeviceIdentity identity{volume.name, volume.creation_id};
  identity.binding = {cluster.id, compute_volume_uuid(cluster.id, volume),
                      compute_generation_limit(volume), make_host_cache_id(volume)};
  return identity;
}

std::string make_backend_prefix(const std::string& volume_name) {
  return fmt::format("evacstore {} ", volume_name);
}

std::string format_backend(const DeviceIdentity& identity) {
  std::string backend =
      fmt::format("{}{}", make_backend_prefix(identity.volume_name), identity.creation_id);
  if (const auto& binding = identity.binding) {
    backend += fmt::format(" {} {} {} {}", binding->cluster_id, binding->volume_uuid,
                           binding->generation_limit, std::to_underlying(binding->cache_id));
  }
  return backend;
}

Result<DeviceIdentity> parse_backend(const std::string& backend) {
  std::istringstream fields(backend);
  const auto read_uuid = [&] {
    std::string text;
    fields >> text;
    return parse_uuid(text).value_or(Uuid());
  };
  DeviceIdentity identity;
  std::string product;
  fields >> product >> identity.volume_name;
  identity.creation_id = read_uuid();
  const Uuid cluster_id = read_uuid();
  const Uuid volume_uuid = read_uuid();
  uint64_t cache_id = 0;
  if (uint64_t limit = 0; fields >> limit >> cache_id) {
    identity.binding = {cluster_id, volume_uuid, Generation{limit}, HostCacheId{cache_id}};
  }
  if (format_backend(identity) == backend) return identity;
  return make_error(ErrorCode::invalid_argument, "device backend='{}' has an unknown format",
                    backend);
}

}  // namespace evac::nbd
