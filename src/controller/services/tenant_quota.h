#pragma once

#include "map/map_state.h"
#include "net/rpc/rpc_server.h"

/// The quota of a provisioner; see docs/guide/tenants.md. Other peers pass both checks.
namespace evac {

/// Bounds a tenant's share of the map, which a quota of bytes does not.
inline constexpr size_t kMaximumTenantVolumeCount = 16384;

/// Fails unless `peer` may give `volume`, which can be new, `size_bytes`.
Result<void> check_quota(const MapState& state, const RpcPeer& peer, const VolumeRecord& volume,
                         uint64_t size_bytes);

/// Like check_quota, and makes `transaction` conflict with every other that has passed this check.
Result<void> enforce_quota(Transaction& transaction, const MapState& state, const RpcPeer& peer,
                           const VolumeRecord& volume, uint64_t size_bytes);

}  // namespace evac
