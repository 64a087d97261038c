#include "nbd/kernel/device_identity.h"

#include <sstream>

#include "map/ownership.h"
#include "map/volume_reference.h"
#include "nbd/export_name.h"

namespace evac::nbd {

bool DeviceIdentity::matches_volume(const ClusterRecord& cluster,
                                    const VolumeRecord& volume) const {
  return binding ? binding->volume_uuid == compute_volume_uuid(cluster.id, volume)
                 : creation_id == volume.creation_id;
}

SessionToken DeviceIdentity::get_token() const {
  if (binding) return binding->token;
  // The age of the cache is unknown, so it is valid only if its host was the last writer at the
  // upgrade, or if nobody has ever written.
  return {kMigratedWriterToken, kInitialClaim};
}

DeviceIdentity make_device_identity(const ClusterRecord& cluster, const VolumeRecord& volume) {
  DeviceIdentity identity{volume.name, volume.creation_id};
  identity.binding = {cluster.id, compute_volume_uuid(cluster.id, volume),
                      make_session_token(volume)};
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
                           binding->token.limit, std::to_underlying(binding->token.id));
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
  uint64_t token_id = 0;
  if (uint64_t limit = 0; fields >> limit >> token_id) {
    identity.binding = {cluster_id, volume_uuid, {TokenId{token_id}, Generation{limit}}};
  }
  if (format_backend(identity) == backend) return identity;
  return make_error(ErrorCode::invalid_argument, "device backend='{}' has an unknown format",
                    backend);
}

}  // namespace evac::nbd
