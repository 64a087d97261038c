#pragma once

#include <map>

#include "controller/fleet/fleet.h"
#include "protocol/admin_messages.h"

namespace evac {

/// By the UUID of a missing host of the write log, the running disks that have yet to replay its
/// ring.
using MissingLogs = std::map<Uuid, std::vector<DiskId>>;

MissingLogs list_missing_logs(const Fleet& fleet);

/// Adds the check `missing_write_log` for each such host.
void check_missing_logs(const Fleet& fleet, std::vector<HealthCheck>& checks);

/// Fails if `host` has a ring that a disk has yet to replay. A removed disk never opens again.
Result<void> check_log_host_removal(const Fleet& fleet, const DiskRecord& host);

}  // namespace evac
