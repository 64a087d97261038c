#pragma once

#include "base/time.h"

/// The durations on which shards, controllers and clients must agree.
namespace evac {

/// A live shard sends a heartbeat to every controller this often.
inline constexpr Duration kHeartbeatInterval = 200ms;
/// The leader commits at least this often.
inline constexpr Duration kLeaderRenewalInterval = 300ms;

/// A controller chooses no disk whose shard it has not heard for this long.
inline constexpr Duration kResponsiveTimeout = 2 * kHeartbeatInterval;
/// Every running shard sends a heartbeat in this time; the disks of any other are offline.
inline constexpr Duration kHeartbeatTimeout = 15 * kHeartbeatInterval / 2;
/// Replaces kHeartbeatTimeout after a connection has closed, because a live shard reconnects within
/// milliseconds.
inline constexpr Duration kDisconnectedHeartbeatTimeout = kHeartbeatTimeout / 3;
/// Replaces kHeartbeatTimeout for an isolated leader. By then, a controller that does hear the
/// shards has replaced it.
inline constexpr Duration kIsolatedHeartbeatTimeout = 2 * kHeartbeatTimeout;

/// A shard receives a committed revision within this time.
inline constexpr Duration kRevisionDeliveryTimeout = 5 * kHeartbeatInterval / 4;
/// A shard that receives no revision for this long is cut off from the map.
inline constexpr Duration kMapOutageTimeout = kLeaderRenewalInterval + 3 * kHeartbeatInterval / 2;

}  // namespace evac
