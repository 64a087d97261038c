#pragma once

#include "protocol/heartbeat_timing.h"

/// A replica accepts a write with a `client` certificate only under a **layer lease**: a recent
/// proof that the write's layer was not sealed. See docs/design/snapshot-protocol.md.
namespace evac {

/// Counts from the sending of the request whose response grants the lease.
inline constexpr Duration kLayerLeaseLifetime = kHeartbeatTimeout;
/// Bounds the remaining time of a lease that lacks a known seal. The margin covers the changes that
/// a busy controller leaves to another one.
inline constexpr Duration kLayerLeaseExpiryDelay = kLayerLeaseLifetime + 5 * kHeartbeatInterval;

}  // namespace evac
