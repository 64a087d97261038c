#pragma once

#include "protocol/controller_client.h"
#include "protocol/disk_messages.h"

namespace evac {

/// Obtains `request.claim` from every controller that answers. Returns a retry hint if another
/// server keeps its own claim for `timeout`.
Task<Result<void>> claim_drive(ControllerClient& controllers, CheckIdentityRequest request,
                               Duration timeout);
Task<void> release_drive_claim(ControllerClient& controllers, CheckIdentityRequest request);
/// Renews the claim until it is cancelled.
Task<void> renew_drive_claim(ControllerClient& controllers, CheckIdentityRequest request);

}  // namespace evac
