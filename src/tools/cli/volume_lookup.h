#pragma once

#include "protocol/client_messages.h"
#include "protocol/space_messages.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/output.h"

namespace evac {

Result<VolumeRecord> find_volume(const ListVolumesRequest::Response& listing,
                                 const std::string& name);
Result<VolumeRecord> fetch_volume(ClusterSession& session, const std::string& name);
/// Selects by `id` among the trashed volumes of that name.
Result<VolumeRecord> fetch_trashed_volume(ClusterSession& session, const std::string& name,
                                          std::optional<uint64_t> id);
/// Omits all volumes if the cluster cannot measure them.
VolumeUsageTable fetch_usage(ClusterSession& session);
Json convert_to_json(const VolumeRecord& volume);
/// Adds `used_bytes`, which is null if it is unknown.
Json convert_to_json(const VolumeRecord& volume, const VolumeUsageTable& usage);
std::string format_used_size(const VolumeRecord& volume, const VolumeUsageTable& usage);
std::string describe_stripes(const VolumeRecord& volume);
Result<DiskKind> parse_disk_kind(std::string_view text);
std::string describe_class(const VolumeRecord& volume);
std::string describe_limits(const VolumeRecord& volume);
std::vector<std::string> format_disks(const ReplicaSet& disks);

/// The option that fetch_trashed_volume resolves.
inline OptionSpecification make_volume_id_option() {
  return {"--id", "ID", "Chooses among deleted volumes of the same name"};
}

}  // namespace evac
