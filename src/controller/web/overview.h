#pragma once

#include "controller/web/admin_json.h"
#include "controller/web/cluster_monitor.h"

/// The JSON documents of the page; see docs/operations/monitoring.md.
namespace evac {

Json build_overview(std::string_view controller_name, const ClusterSnapshot& snapshot);

/// The document of `evac disk show`, with the disk's recent events.
Result<Json> build_disk_details(const ClusterSnapshot& snapshot, DiskId id);

}  // namespace evac
