#include "controller/services/tenant_quota.h"

#include "config/units.h"
#include "controller/map/map_cache.h"
#include "map/growth_charge.h"
#include "protocol/access.h"

namespace evac {
namespace {

/// One key serves all tenants, because prefixes can overlap.
constexpr std::string_view kQuotaFenceKey = "quota_fence";

constexpr uint64_t kFailedGrowthQuotaFactor = 4;

GrowthCharge get_growth_charge(const MapState& state, VolumeId volume) {
  const std::string* value = state.find_stored_value(make_growth_charge_key(volume));
  const GrowthCharge empty{volume};
  return value != nullptr ? decode_record<GrowthCharge>(*value).value_or(empty) : empty;
}

/// A growth creates the extents and raises the reservation before the size.
uint64_t get_charged_bytes(const MapState& state, const VolumeRecord& volume) {
  return std::max(
      {volume.size_bytes, volume.reserved_bytes, get_growth_charge(state, volume.id).size_bytes});
}

}  // namespace

Result<void> check_quota(const MapState& state, const RpcPeer& peer, const VolumeRecord& volume,
                         uint64_t size_bytes) {
  if (!is_provisioner(peer.identity)) return {};
  EVAC_TRY(check_volume_access(peer.identity, volume.name));
  const VolumeRecord* stored = state.find_volume(volume.id);
  // The repetition of a request succeeds, also above a quota that was lowered.
  if (stored != nullptr && size_bytes <= get_charged_bytes(state, *stored)) return {};
  const PeerIdentity& identity = *peer.identity;
  uint64_t other_bytes = 0;
  uint64_t trashed_bytes = 0;
  size_t other_count = 0;
  for (const auto& [id, other] : state.get_volumes()) {
    if (id == volume.id || other.state == VolumeState::deleting ||
        !other.name.starts_with(identity.volume_prefix))
      continue;
    ++other_count;
    const uint64_t charged_bytes = get_charged_bytes(state, other);
    other_bytes += charged_bytes;
    if (other.state == VolumeState::trashed) trashed_bytes += charged_bytes;
  }
  if (stored == nullptr && other_count >= kMaximumTenantVolumeCount) {
    return make_error(ErrorCode::permission_denied,
                      "prefix='{}' has the maximum of {} volumes, including those in the trash",
                      identity.volume_prefix, kMaximumTenantVolumeCount);
  }
  if (size_bytes <= identity.quota_bytes - std::min(other_bytes, identity.quota_bytes)) return {};
  return make_error(ErrorCode::permission_denied,
                    "size={} exceeds the quota={} of name={}: the other volumes with prefix='{}' "
                    "have or are growing to {}, of which {} is in the trash",
                    format_exact_size(size_bytes), format_exact_size(identity.quota_bytes),
                    identity.name, identity.volume_prefix, format_size(other_bytes),
                    format_size(trashed_bytes));
}

Result<void> enforce_quota(Transaction& transaction, const MapState& state, const RpcPeer& peer,
                           const VolumeRecord& volume, uint64_t size_bytes) {
  if (!is_provisioner(peer.identity)) return {};
  EVAC_TRY(check_quota(state, peer, volume, size_bytes));
  add_guarded_change(transaction, state, encode_record(kQuotaFenceKey, get_random().draw_uuid()));
  return {};
}

Result<void> charge_growth(Transaction& transaction, const MapState& state, const RpcPeer& peer,
                           const VolumeRecord& volume, uint64_t size_bytes) {
  if (!is_provisioner(peer.identity) || size_bytes <= get_charged_bytes(state, volume)) return {};
  EVAC_TRY(enforce_quota(transaction, state, peer, volume, size_bytes));
  GrowthCharge charge = get_growth_charge(state, volume.id);
  charge.size_bytes = size_bytes;
  add_guarded_change(transaction, state, encode_record(make_growth_charge_key(volume.id), charge));
  return {};
}

void release_growth_charge(Transaction& transaction, const MapState& state, const RpcPeer& peer,
                           VolumeId volume, uint64_t size_bytes) {
  GrowthCharge charge = get_growth_charge(state, volume);
  if (!is_provisioner(peer.identity) || charge.size_bytes != size_bytes) return;
  charge.size_bytes = 0;
  charge.failed_size_bytes = std::max(charge.failed_size_bytes, size_bytes);
  uint64_t failed_bytes = charge.failed_size_bytes;
  for (const auto& [id, other] : state.get_volumes()) {
    if (id == volume || !other.name.starts_with(peer.identity->volume_prefix)) continue;
    failed_bytes += get_growth_charge(state, id).failed_size_bytes;
  }
  if (failed_bytes / kFailedGrowthQuotaFactor > peer.identity->quota_bytes) return;
  add_guarded_change(transaction, state, encode_record(make_growth_charge_key(volume), charge));
}

Transaction list_ended_charges(const MapState& state) {
  Transaction transaction;
  for (const auto& [key, value] : state.list_stored_values(std::string(kGrowthChargePrefix))) {
    if (transaction.changes.size() == Transaction::kMaximumSize) break;
    const GrowthCharge charge = decode_record<GrowthCharge>(value).value_or(GrowthCharge());
    const VolumeRecord* volume = state.find_volume(charge.volume);
    if (volume == nullptr ||
        volume->size_bytes >= std::max(charge.size_bytes, charge.failed_size_bytes)) {
      add_guarded_change(transaction, state, {key});
    }
  }
  return transaction;
}

}  // namespace evac
