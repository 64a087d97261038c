#pragma once

#include "controller/controller_state.h"
#include "protocol/disk_messages.h"

namespace evac {

/// Refuses `shard` its server's name, and `disk` if given, while another process has it:
/// ErrorCode::already_exists if that process sends heartbeats, and ErrorCode::retry until the map
/// records it as offline.
Result<void> check_identity(const ControllerState& controller, const ShardIdentity& shard,
                            std::optional<Uuid> disk);

/// Returns true if the device of `request` can be an outdated copy of the disk of `record`: it is
/// at another server, and no serial number shows it to be the same drive. Fails with
/// ErrorCode::conflict if it would then displace an offline disk with the last copy of an extent.
Result<bool> check_relocation(const ControllerState& controller,
                              const CheckIdentityRequest& request, const DiskRecord& record);

}  // namespace evac
