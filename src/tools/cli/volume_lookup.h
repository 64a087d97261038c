#pragma once

#include "protocol/client_messages.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/output.h"

namespace evac {

Result<VolumeRecord> find_volume(const ListVolumesRequest::Response& listing,
                                 const std::string& name);
Result<VolumeRecord> fetch_volume(ClusterSession& session, const std::string& name);
Json convert_to_json(const VolumeRecord& volume);

void register_volume_extents_command(Command group);

}  // namespace evac
