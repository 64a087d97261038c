#pragma once

#include "protocol/controller_client.h"

namespace evac {

/// Waits until no controller knows of a running disk check of a pending upgrade, and fails if one
/// knows of a failed check. The controller that finishes the upgrade can lack a server's reports.
Task<Result<void>> wait_for_disk_checks(ControllerClient& controllers, Duration timeout);

}  // namespace evac
