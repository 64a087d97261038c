#include "controller/services/volume_service.h"

#include <set>

#include "config/units.h"
#include "controller/map/volume_entries.h"
#include "controller/map/volume_update.h"
#include "controller/moves/extent_size.h"
#include "controller/moves/volume_placement.h"
#include "controller/recovery/recovery_checks.h"
#include "controller/services/class_change.h"
#include "controller/services/growth_announcement.h"
#include "controller/services/record_wait.h"
#include "controller/services/released_names.h"
#include "controller/services/tenant_quota.h"
#include "controller/services/volume_reservation.h"
#include "map/entry_lineage.h"
#include "map/names.h"
#include "protocol/access.h"
#include "protocol/heartbeat_timing.h"
#include "protocol/session_concealment.h"

namespace evac {
namespace {

constexpr uint64_t kSectorSize = 512;
/// Bounds the memory of controllers and etcd members.
constexpr uint64_t kMaximumClusterExtents = 100'000'000;
/// A duplicate of a creation continues it once the map shows no progress for this long.
constexpr Duration kCreationTakeoverDelay = 500ms;
/// Bounds the share of time in which creations scan the fleet.
constexpr Duration kCapacityLifetimePerDisk = 10us;
constexpr Duration kGarbageInterval = 5s;
/// A creation that has added no extent in this many intervals is abandoned.
constexpr int kAbandonedIntervals = 6;

Result<void> validate_size(const MapState& state, const VolumeRecord& volume, uint64_t size_bytes) {
  const uint64_t unit = volume.is_shared ? kBlockSize : kSectorSize;
  if (size_bytes == 0 || size_bytes % unit != 0) {
    return make_error(ErrorCode::invalid_argument, "size={} is not a positive multiple of {} bytes",
                      size_bytes, unit);
  }
  const uint64_t extent_size = state.get_cluster()->get_extent_blocks(volume) * kBlockSize;
  const uint64_t extent_count =
      VolumeLayout(*state.get_cluster(), volume).count_extents(size_bytes);
  if (extent_count > kMaximumVolumeExtents) {
    return make_error(ErrorCode::invalid_argument,
                      "size={} exceeds the limit of {} extents of extent_size={} per volume",
                      size_bytes, kMaximumVolumeExtents, extent_size);
  }
  if (state.get_extent_count() - state.get_extent_count(volume.id) + extent_count >
      kMaximumClusterExtents) {
    return make_error(ErrorCode::no_space,
                      "size={} needs {} extents, but the cluster has {} and its limit is {}; thin "
                      "volumes and the trash count in full",
                      size_bytes, extent_count - state.get_extent_count(volume.id),
                      state.get_extent_count(), kMaximumClusterExtents);
  }
  return {};
}

/// True if `request` asks for the volume whose creation `existing` has begun.
bool is_resumable(const ClusterRecord& cluster, const VolumeRecord& existing,
                  const CreateVolumeRequest& request) {
  const uint32_t width = std::max(existing.stripe_width, 1U);
  const uint32_t extent_blocks = cluster.get_extent_blocks(existing);
  return existing.state == VolumeState::creating &&
         request.extent_blocks.value_or(extent_blocks) == extent_blocks &&
         existing.size_bytes == request.size_bytes && existing.is_shared == request.is_shared &&
         request.stripe_width.value_or(width) == width &&
         (width == 1 || request.stripe_unit_blocks.value_or(existing.stripe_unit_blocks) ==
                            existing.stripe_unit_blocks) &&
         (!request.disk_class || request.disk_class == existing.settings.disk_class) &&
         (request.is_reserved || existing.reserved_bytes == 0);
}

/// A delayed duplicate of a creation must not put an empty volume under a name that its volume has
/// given up.
Result<void> check_not_superseded(const MapState& state, const CreateVolumeRequest& request) {
  const auto is_renamed = [&](const auto& element) {
    return state.find_volume(element.second)->name != request.name;
  };
  if (std::ranges::count(state.get_deleted_creations(), request.creation_id) == 0 &&
      std::ranges::none_of(state.list_created_volumes(request.creation_id), is_renamed)) {
    return {};
  }
  return make_error(ErrorCode::not_found,
                    "volume '{}' was created and has been deleted or renamed since", request.name);
}

/// Controllers that place the extents of one volume at once conflict in every transaction.
Task<void> wait_for_creation(MapCache& cache, VolumeId id) {
  constexpr Duration kPollInterval = 20ms;
  const MapState& state = cache.get_state();
  std::optional<uint32_t> extent_count;
  for (TimePoint deadline;; co_await sleep_for(kPollInterval)) {
    if (std::exchange(extent_count, state.get_extent_count(id)) != state.get_extent_count(id)) {
      deadline = get_now() + kCreationTakeoverDelay;
    }
    const VolumeRecord* volume = state.find_volume(id);
    if (volume == nullptr || volume->state != VolumeState::creating || get_now() >= deadline) break;
  }
}

void add_abandonment(Transaction& transaction, const MapState& state, VolumeRecord volume) {
  volume.state = VolumeState::deleting;
  add_volume_change(transaction, state, volume);
}

}  // namespace

VolumeService::VolumeService(ControllerState& controller, RpcServer& server,
                             VolumeIdSource id_source)
    : controller_(controller), id_source_(id_source) {
  server.add_method(*this, &VolumeService::create_volume);
  server.add_method(*this, &VolumeService::grow_volume);
  server.add_method(*this, &VolumeService::reserve_volume);
  server.add_method(*this, &VolumeService::configure_volume);
}

Result<VolumeId> VolumeService::add_creation(const CreateVolumeRequest& request,
                                             const RpcPeer& peer, const MapState& state,
                                             Transaction& transaction) const {
  EVAC_TRY(controller_.check_reconciled());
  EVAC_TRY(check_not_superseded(state, request));
  if (const VolumeRecord* existing = state.find_volume(request.name)) {
    if (existing->creation_id == request.creation_id) return existing->id;
    // An interrupted creation is continued by any request for the same volume.
    if (!is_resumable(*state.get_cluster(), *existing, request)) {
      if (existing->state != VolumeState::creating || !existing->transfer || !request.transfer) {
        return make_error(ErrorCode::already_exists, "volume '{}' already exists", request.name);
      }
      // A repeated import can have another size.
      add_abandonment(transaction, state, *existing);
      return VolumeId::none;
    }
    VolumeRecord volume = *existing;
    volume.creation_id = request.creation_id;
    volume.transfer = request.transfer;
    add_volume_change(transaction, state, volume);
    return volume.id;
  }
  EVAC_TRY(check_no_group(state, request.name));
  EVAC_TRY(check_name_released(controller_, request.name));
  const std::string* counter = creations_.find_pending_counter();
  const VolumeId last_id =
      counter != nullptr ? EVAC_TRY(decode_record<VolumeId>(*counter)) : state.get_last_volume_id();
  VolumeRecord volume{.id = id_source_(last_id),
                      .name = request.name,
                      .size_bytes = request.size_bytes,
                      .is_shared = request.is_shared,
                      .creation_id = request.creation_id};
  volume.transfer = request.transfer;
  const FailureDomains& domains = controller_.fleet.get_domains();
  if (request.disk_class) EVAC_TRY(check_disk_class(domains, *request.disk_class));
  volume.settings.disk_class =
      request.disk_class ? request.disk_class : choose_default_class(domains);
  EVAC_TRY(choose_extent_size(state, request.extent_blocks, volume));
  EVAC_TRY(choose_stripes(state, request.stripe_width, request.stripe_unit_blocks, volume));
  EVAC_TRY(enforce_quota(transaction, state, peer, volume, request.size_bytes));
  EVAC_TRY(validate_size(state, volume, request.size_bytes));
  EVAC_TRY(Placement(controller_.fleet, state, volume.settings.disk_class).place_new_extent());
  if (request.is_reserved) {
    EVAC_TRY(check_total_space(controller_.fleet, volume, request.size_bytes));
  }
  add_guarded_change(transaction, state, encode_record(kVolumeCounterKey, volume.id));
  add_volume_change(transaction, state, volume);
  return volume.id;
}

Task<Result<VolumeRecord>> VolumeService::create_volume(const CreateVolumeRequest& request,
                                                        const RpcServer::Peer& peer) {
  EVAC_CO_TRY(check_volume_access(peer->identity, request.name));
  // Only a role that may begin a transfer can complete it, and operators repeat its command.
  if (request.transfer) {
    EVAC_CO_TRY(check_method_access(*peer, std::to_underlying(Method::begin_transfer)));
  }
  EVAC_CO_TRY(validate_name("volume", request.name, kMaximumVolumeNameLength));
  if (request.transfer) EVAC_CO_TRY(check_command_length(*request.transfer));
  EVAC_CO_TRY(check_heartbeats(controller_.fleet));
  VolumeId id = VolumeId::none;
  bool is_duplicate = false;
  const auto build_creation = [&](const MapState& state, Transaction& transaction) -> Result<void> {
    id = EVAC_TRY(add_creation(request, *peer, state, transaction));
    is_duplicate = transaction.changes.empty();
    return {};
  };
  EVAC_CO_TRY(co_await creations_.update(bind_to_peer(peer, build_creation), request.name));
  if (id == VolumeId::none) {
    co_return make_error(ErrorCode::retry, "an earlier creation of volume '{}' was abandoned",
                         request.name);
  }
  if (is_duplicate) co_await wait_for_creation(controller_.cache, id);
  Result<VolumeRecord> volume =
      co_await extend_volume(id, std::nullopt, request.size_bytes, request.is_reserved, peer);
  if (!volume && volume.error().code == ErrorCode::no_space) {
    // Frees the name at once. After a failure, collect_garbage does it.
    std::ignore = co_await controller_.update_map(
        peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
          const VolumeRecord stored = EVAC_TRY(find_live_volume(state, id));
          if (stored.state == VolumeState::creating && stored.creation_id == request.creation_id) {
            add_abandonment(transaction, state, stored);
          }
          return {};
        });
  }
  if (!volume && volume.error().code == ErrorCode::not_found && request.is_reserved) {
    // Another controller can have refused the same request, and a retry learns the cause.
    co_return make_error(ErrorCode::retry, "the creation of volume '{}' was abandoned",
                         request.name);
  }
  if (!volume) co_return volume;
  if (volume->creation_id != request.creation_id) {
    co_return make_error(ErrorCode::already_exists, "volume '{}' already exists", request.name);
  }
  EVAC_CO_TRY(co_await confirm_stored_change(controller_, id));
  co_return conceal_sessions(*std::move(volume), peer->identity);
}

Task<Result<VolumeRecord>> VolumeService::grow_volume(const GrowVolumeRequest& request,
                                                      const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.cache.catch_up());
  EVAC_CO_TRY(controller_.check_reconciled());
  if (const VolumeRecord* stored = controller_.get_map().find_volume(request.volume)) {
    EVAC_CO_TRY(check_quota(controller_.get_map(), *peer, *stored, request.size_bytes));
  }
  const VolumeRecord volume =
      EVAC_CO_TRY(find_live_volume(controller_.get_map(), request.volume, request.reference));
  if (peer->identity && peer->identity->role == kGatewayRole &&
      volume.mirror.role != MirrorRole::secondary) {
    co_return make_error(ErrorCode::permission_denied,
                         "permission denied: role={} can grow only a secondary", kGatewayRole);
  }
  EVAC_CO_TRY(validate_size(controller_.get_map(), volume, request.size_bytes));
  if (request.size_bytes < volume.size_bytes) {
    co_return make_error(ErrorCode::invalid_argument,
                         "volume '{}' cannot shrink from size={} to size={}", volume.name,
                         volume.size_bytes, request.size_bytes);
  }
  if (request.size_bytes > volume.size_bytes) {
    EVAC_CO_TRY(check_no_missed_growth(controller_.get_map(), volume));
    const FailureDomains& domains = controller_.fleet.get_domains();
    if (const DiskClass disk_class = volume.settings.disk_class;
        disk_class && !domains.get_group(get_other_kind(*disk_class)).disks.empty()) {
      EVAC_CO_TRY(check_disk_class(domains, *disk_class));
    }
  }
  if (volume.reserved_bytes > 0 && request.size_bytes > volume.reserved_bytes) {
    EVAC_CO_TRY(check_heartbeats(controller_.fleet));
    EVAC_CO_TRY(
        check_total_space(controller_.fleet, volume, request.size_bytes - volume.reserved_bytes));
  }
  if (is_provisioner(peer->identity)) {
    EVAC_CO_TRY(co_await extensions_.update(
        bind_to_peer(peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
          return charge_growth(transaction, state, *peer,
                               EVAC_TRY(find_live_volume(state, request.volume, request.reference)),
                               request.size_bytes);
        })));
  }
  Result<VolumeRecord> extension =
      co_await extend_volume(request.volume, request.reference, request.size_bytes, false, peer);
  if (!extension && is_provisioner(peer->identity)) {
    // After a failure, the charge stays, as that of an interrupted growth does.
    std::ignore = co_await extensions_.update(
        [&](const MapState& state, Transaction& transaction) -> Result<void> {
          release_growth_charge(transaction, state, *peer, request.volume, request.size_bytes);
          return {};
        });
  }
  const VolumeRecord grown = EVAC_CO_TRY(std::move(extension));
  // An open without controllers takes the size from the members of the first extent.
  if (const Result<ObservedEntry> first = controller_.observe_entry({grown.id, 0})) {
    const TimePoint deadline = get_now() + 2 * kRevisionDeliveryTimeout;
    for (const DiskId disk : first->entry.get_members()) {
      co_await controller_.fleet.wait_for_view(disk, first->revision, deadline);
    }
  }
  EVAC_CO_TRY(co_await confirm_stored_change(controller_, request.volume));
  co_return conceal_sessions(grown, peer->identity);
}

Task<Result<VolumeRecord>> VolumeService::reserve_volume(const ReserveVolumeRequest& request,
                                                         const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.cache.catch_up());
  const MapState& state = controller_.get_map();
  const VolumeRecord volume = EVAC_CO_TRY(find_ready_volume(state, request.volume));
  EVAC_CO_TRY(check_reference(volume, request.reference));
  if (request.is_reserved) {
    EVAC_CO_TRY(check_heartbeats(controller_.fleet));
    EVAC_CO_TRY(co_await raise_reservation(controller_, peer, volume.id, request.reference,
                                           volume.size_bytes, request.allows_thin));
  } else {
    EVAC_CO_TRY(co_await controller_.update_map(
        peer, [&](const MapState& latest, Transaction& transaction) -> Result<void> {
          VolumeRecord record = EVAC_TRY(find_ready_volume(latest, request.volume));
          EVAC_TRY(check_reference(record, request.reference));
          if (std::exchange(record.reserved_bytes, 0) > 0)
            add_volume_change(transaction, latest, record);
          return {};
        }));
  }
  EVAC_CO_TRY(co_await confirm_stored_change(controller_, request.volume));
  co_return find_ready_volume(controller_.get_map(), request.volume);
}

Task<Result<VolumeRecord>> VolumeService::configure_volume(const ConfigureVolumeRequest& request,
                                                           const RpcServer::Peer& peer) {
  Result<void> fit;
  if (request.disk_class) {
    fit = co_await check_class_space(controller_, request.volume, *request.disk_class);
  }
  EVAC_CO_TRY(co_await controller_.update_map(
      peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
        VolumeRecord volume = EVAC_TRY(find_ready_volume(state, request.volume));
        EVAC_TRY(check_reference(volume, request.reference));
        VolumeSettings& settings = volume.settings;
        const std::string previous_encoding = encode_value(settings);
        if (request.disk_class) {
          EVAC_TRY(check_disk_class(controller_.fleet.get_domains(), *request.disk_class));
          if (settings.disk_class != request.disk_class) EVAC_TRY(fit);
          settings.disk_class = request.disk_class;
        }
        settings.limits = {request.iops.value_or(settings.limits.iops),
                           request.bytes_per_second.value_or(settings.limits.bytes_per_second)};
        if (encode_value(settings) == previous_encoding) return {};
        if (std::exchange(settings.revision, state.get_revision()) != request.settings_revision) {
          return make_error(ErrorCode::invalid_argument,
                            "another command has changed the settings of volume '{}'; see `evac "
                            "volume show`, and repeat this one",
                            volume.name);
        }
        add_volume_change(transaction, state, volume);
        return {};
      }));
  EVAC_CO_TRY(co_await confirm_stored_change(controller_, request.volume));
  co_return find_ready_volume(controller_.get_map(), request.volume);
}

/// Creates the missing entries, reserves their space, and only then publishes the size.
Task<Result<VolumeRecord>> VolumeService::extend_volume(
    VolumeId id, const std::optional<VolumeReference>& reference, uint64_t size_bytes,
    bool is_reserved, const RpcServer::Peer& peer) {
  const auto needs_reservation = [&](const VolumeRecord& volume) {
    return (is_reserved || volume.reserved_bytes > 0) && volume.reserved_bytes < size_bytes;
  };
  while (true) {
    const VolumeRecord stored = EVAC_CO_TRY(find_live_volume(controller_.get_map(), id, reference));
    size_bytes = std::max(size_bytes, stored.size_bytes);
    if (stored.state == VolumeState::ready && stored.size_bytes == size_bytes &&
        !needs_reservation(stored)) {
      co_return stored;
    }
    EVAC_CO_TRY(co_await create_entries(stored, size_bytes, needs_reservation(stored), peer));
    if (needs_reservation(stored)) {
      EVAC_CO_TRY(co_await raise_reservation(controller_, peer, id, reference, size_bytes, true));
    }
    std::optional<Revision> announcement;
    if (stored.state == VolumeState::ready && stored.size_bytes < size_bytes) {
      announcement = EVAC_CO_TRY(co_await announce_growth(controller_, id, peer));
    }
    EVAC_CO_TRY(co_await extensions_.update(
        bind_to_peer(peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
          VolumeRecord volume = EVAC_TRY(find_live_volume(state, id, reference));
          if (volume.state == VolumeState::ready && volume.size_bytes < size_bytes &&
              std::exchange(volume.growth_revision, Revision::none) != announcement) {
            return {};
          }
          volume.size_bytes = std::max(volume.size_bytes, size_bytes);
          if (needs_reservation(volume) || !has_all_entries(state, volume)) return {};
          EVAC_TRY(enforce_quota(transaction, state, *peer, volume, volume.size_bytes));
          volume.state = VolumeState::ready;
          add_volume_change(transaction, state, volume);
          return {};
        })));
  }
}

Task<Result<void>> VolumeService::create_entries(VolumeRecord volume, uint64_t size_bytes,
                                                 bool is_reserved, const RpcServer::Peer& peer) {
  volume.size_bytes = size_bytes;
  const Revision revision = controller_.get_map().get_revision();
  if (get_now() >= capacity_expiry_time_ &&
      std::exchange(capacity_revision_, revision) != revision) {
    capacity_expiry_time_ =
        get_now() + kCapacityLifetimePerDisk * std::ssize(controller_.fleet.get_disks());
    capacities_.clear();
  }
  const DiskClass disk_class = volume.settings.disk_class;
  std::shared_ptr<const WritableCapacity>& capacity = capacities_[disk_class];
  if (!capacity) capacity = std::make_shared<const WritableCapacity>(controller_.fleet, disk_class);
  VolumePlacement placement(controller_.fleet, capacity, controller_.get_map(), volume,
                            is_reserved ? volume.size_bytes : 0);
  const auto make_entry = [&](ExtentId extent) -> Result<ExtentEntry> {
    const Result<ReplicaSet> disks = placement.place_extent(extent.index);
    if (!disks && disks.error().code == ErrorCode::no_space) {
      return make_error(ErrorCode::no_space, "no space to reserve {} for volume '{}': {}",
                        format_size(volume.size_bytes), volume.name, disks.error().message);
    }
    return make_first_entry(*controller_.get_map().get_cluster(), volume.id, EVAC_TRY(disks));
  };
  while (!has_all_entries(controller_.get_map(), volume)) {
    EVAC_CO_TRY(co_await extensions_.update(
        bind_to_peer(peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
          EVAC_TRY(find_live_volume(state, volume.id));
          placement.start_transaction(state);
          return add_missing_entries(state, volume, transaction, make_entry);
        })));
  }
  co_return {};
}

Task<void> VolumeService::collect_garbage() {
  /// The extent count of each volume in creation, and the intervals for which it has had it.
  std::map<VolumeId, std::pair<uint32_t, int>> creations;
  std::set<std::pair<VolumeId, Revision>> announcements;
  while (true) {
    co_await sleep_for(kGarbageInterval);
    co_await erase_released_names(controller_);
    if (const Transaction ended = list_ended_charges(controller_.get_map());
        !ended.changes.empty()) {
      // The next interval repeats a failed commit.
      std::ignore = co_await controller_.cache.commit(ended);
    }
    for (const auto& [id, announcement] : std::exchange(announcements, {})) {
      co_await withdraw_growth(controller_, id, announcement);
    }
    Transaction abandonment;
    const MapState& state = controller_.get_map();
    const auto previous_creations = std::exchange(creations, {});
    for (const auto& [id, volume] : state.get_volumes()) {
      if (volume.growth_revision != Revision::none) {
        announcements.emplace(id, volume.growth_revision);
      }
      if (volume.state != VolumeState::creating) continue;
      const auto previous = previous_creations.find(id);
      const uint32_t extent_count = state.get_extent_count(id);
      const bool is_stuck =
          previous != previous_creations.end() && previous->second.first == extent_count;
      creations[id] = {extent_count, is_stuck ? previous->second.second + 1 : 0};
      if (creations[id].second >= kAbandonedIntervals && abandonment.changes.empty()) {
        add_abandonment(abandonment, state, volume);
      }
    }
    // A failure here is retried in the next interval.
    if (!abandonment.changes.empty()) std::ignore = co_await controller_.cache.commit(abandonment);
  }
}

}  // namespace evac
