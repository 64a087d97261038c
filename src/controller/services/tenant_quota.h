#pragma once

#include "map/map_state.h"
#include "net/rpc/rpc_server.h"

/// The quota of a provisioner; see docs/guide/tenants.md. Other peers pass all checks.
namespace evac {

/// Bounds a tenant's share of the map, which a quota of bytes does not.
inline constexpr size_t kMaximumTenantVolumeCount = 16384;

/// Fails unless `peer` may give `volume`, which can be new, `size_bytes`.
Result<void> check_quota(const MapState& state, const RpcPeer& peer, const VolumeRecord& volume,
                         uint64_t size_bytes);

/// Like check_quota, and makes `transaction` conflict with every other that has passed this check.
Result<void> enforce_quota(Transaction& transaction, const MapState& state, const RpcPeer& peer,
                           const VolumeRecord& volume, uint64_t size_bytes);

/// Like enforce_quota, and charges `size_bytes` from now on, before the growth creates extents.
Result<void> charge_growth(Transaction& transaction, const MapState& state, const RpcPeer& peer,
                           const VolumeRecord& volume, uint64_t size_bytes);

/// Ends the charge of a growth to `size_bytes` that has failed. It stays if the failed growths of
/// the tenant, whose extents remain, would add up to over four times its quota.
void release_growth_charge(Transaction& transaction, const MapState& state, const RpcPeer& peer,
                           VolumeId volume, uint64_t size_bytes);

/// Returns the deletions of the charges of growths that have completed or have lost their volume.
Transaction list_ended_charges(const MapState& state);

}  // namespace evac
