#pragma once

#include "controller/controller_state.h"
#include "protocol/disk_messages.h"

namespace evac {

/// Refuses `shard` its server's name, and `disk` if given, while another process has it:
/// ErrorCode::already_exists if that process sends heartbeats, and ErrorCode::retry until the map
/// records it as offline.
Result<void> check_identity(const ControllerState& controller, const ShardIdentity& shard,
                            std::optional<Uuid> disk);

/// True if the map records the disk that `shard` has found at another server.
bool is_disk_relocated(const MapState& state, const ShardIdentity& shard, const DiskRecord& record);

}  // namespace evac
