#include "controller/fleet/fleet.h"

#include <set>

#include "controller/admission.h"
#include "controller/fleet/disk_risk.h"
#include "protocol/heartbeat_timing.h"

namespace evac {
namespace {

constexpr uint64_t kMapSilenceTicks = 10;
/// A tick that is this late shows that the process was paused, so shards may have disconnected.
constexpr Duration kPauseThreshold = kResponsiveTimeout;
constexpr Duration kAssessmentInterval = 1s;
/// A client that retries can miss a shorter time without unconfirmed absences.
constexpr uint64_t kUnconfirmedGapTicks = 10;
constexpr size_t kDisksPerRound = 512;
/// The longest delay of a ControllerClient after an overload.
constexpr Duration kRegistrationRetryDelay = 3s;

bool is_absent(const DiskRecord& record) { return !record.is_online() || record.is_slow; }

}  // namespace

Fleet::Fleet(MapCache& cache) : cache_(cache) {
  cache.add_listener([this](const MapState::Changes& changes) { apply_changes(changes); });
}

Task<void> Fleet::run() {
  TaskScope assessment;
  assessment.spawn(assess_disks(), TaskPriority::normal);
  while (true) {
    const TimePoint tick_time = get_now() + kTickInterval;
    co_await sleep_until(tick_time);
    ++tick_;
    ledger_.expire_reservations();
    if (get_now() > tick_time + kPauseThreshold || !cache_.is_loaded()) warm_up_start_tick_ = tick_;
    detector_.record_tick(*this, disks_, cache_.get_state().get_settings().grace_period);
    if (count_unconfirmed_absences() == 0) continue;
    if (tick_ - std::exchange(last_unconfirmed_tick_, tick_) > kUnconfirmedGapTicks)
      first_unconfirmed_tick_ = tick_;
  }
}

FleetDisk& Fleet::get_disk(DiskId id) { return disks_.at(std::to_underlying(id) - 1); }

const FleetDisk& Fleet::get_disk(DiskId id) const { return disks_.at(std::to_underlying(id) - 1); }

void Fleet::apply_changes(const MapState::Changes& changes) {
  // A controller that was cut off from the map was probably cut off from the shards too.
  if (tick_ - std::exchange(change_tick_, tick_) > kMapSilenceTicks) warm_up_start_tick_ = tick_;
  const MapState& state = cache_.get_state();
  domains_.apply_changes(state, changes);
  census_.apply_changes(state, changes, domains_);
  for (const DiskId id : changes.disk_records) update_record(*state.find_disk(id));

  if (changes.has_maintenance_changed || changes.is_complete) {
    for (FleetDisk& disk : disks_) {
      disk.history.set_under_maintenance(
          is_under_maintenance(state.get_maintenance(), disk.record));
    }
  }

  const auto wake_shard = [](const FleetDisk& disk) { disk.session->map_changed.notify_all(); };
  if (changes.affects_all_shards) std::ranges::for_each(disks_, wake_shard);
  for (const DiskId id : changes.volume_members.list_disks()) wake_shard(get_disk(id));
  for (const DiskId id : changes.disk_extents) wake_shard(get_disk(id));
  for (const DiskId id : changes.disk_records) wake_shard(get_disk(id));
}

void Fleet::update_record(const DiskRecord& record) {
  if (disks_.size() < std::to_underlying(record.id)) disks_.resize(std::to_underlying(record.id));
  FleetDisk& disk = get_disk(record.id);
  const DiskRecord& previous = disk.record;
  const auto get_condition = [](const DiskRecord& value) {
    return std::tie(value.presence, value.is_slow, value.drain_cause, value.shard_instance);
  };
  if (get_condition(previous) != get_condition(record)) record_condition_change(disk);
  if (is_absent(record) && !is_absent(previous)) disk.absence_start = get_now();
  if (is_absent(record) && previous.id == DiskId::none) {
    disk.history.set_absence_balance(record.absence_balance);
  }
  if (previous.shard_instance != record.shard_instance) {
    // Until its first heartbeat, the new process counts as just heard from.
    disk.session = std::make_shared<ShardSession>();
    disk.session->heartbeat_tick = tick_;
  }
  // A failed disk can return to the same process, and is then wholly unverified too.
  if (previous.shard_instance != record.shard_instance ||
      (previous.is_lost() && !record.is_lost())) {
    disk.registration_time = disk.verification_time = get_now();
    disk.lowest_degraded_count = UINT32_MAX;
    disk.report = {.usage = disk.report.usage, .degraded_extent_count = UINT32_MAX};
  }
  disk.record = record;
  disk.history.set_under_maintenance(
      is_under_maintenance(cache_.get_state().get_maintenance(), record));
  disk.server_number = domains_.get_location(record.id).server;
  ledger_.add_disk(record.id);
  disk.risk = assess_disk(record, get_risk_context(disk));
}

void Fleet::record_condition_change(FleetDisk& disk) {
  disk.condition_change_time = get_now();
  ++condition_changes_;
}

Task<void> Fleet::assess_disks() {
  for (LoopSlicer slicer(kDisksPerRound);;) {
    co_await sleep_for(kAssessmentInterval);
    domains_.update_groups();
    // NOLINTNEXTLINE(modernize-loop-convert): disks are added while this task is suspended.
    for (size_t index = 0; index < disks_.size(); ++index) {
      FleetDisk& disk = disks_[index];
      disk.risk = assess_disk(disk.record, get_risk_context(disk));
      if (slicer.add_steps(1)) co_await yield_round();
    }
    erase_if(sessions_, [](const auto& element) { return element.second.expired(); });
  }
}

RiskContext Fleet::get_risk_context(const FleetDisk& disk) const {
  const FailureDomains::Batch& batch = domains_.get_batch(disk.record.id);
  const uint32_t own_count = disk.record.is_flagged() || disk.record.is_lost() ? 1 : 0;
  return {.batch_size = std::max(batch.observed_disk_count, 1U) - 1,
          .batch_failure_count = batch.is_suspect ? batch.incident_count - own_count : 0,
          .is_slow = disk.record.is_slow};
}

std::shared_ptr<ShardSession> Fleet::record_heartbeat(const HeartbeatRequest& request,
                                                      const RpcServer::Peer& peer) {
  std::shared_ptr<ShardSession> session = sessions_[request.shard_instance].lock();
  if (!session) sessions_[request.shard_instance] = session = std::make_shared<ShardSession>();
  // A heartbeat can arrive seconds after its shard has abandoned the connection, and just before
  // that connection closes. It is older than those of the connection that replaced it.
  const bool is_superseded = session->peer && session->peer->is_connected &&
                             session->peer->connection_number > peer->connection_number;
  if (!peer->is_connected || is_superseded) return session;
  session->peer = peer;
  session->heartbeat_tick = tick_;
  ++session->heartbeat_count;
  session->heartbeat_received.notify_all();
  if (!request.needs_snapshot) session->revision = request.revision;
  for (const DiskReport& report : request.disks) {
    if (report.disk == DiskId::none || std::to_underlying(report.disk) > disks_.size()) continue;
    FleetDisk& disk = get_disk(report.disk);
    if (disk.record.shard_instance != request.shard_instance) continue;
    disk.session = session;
    if (report.statistics.is_stalled() != disk.report.statistics.is_stalled()) {
      record_condition_change(disk);
    }
    std::optional<HealthSample> health;
    if (!report.health) health = std::move(disk.report.health);
    disk.report = report;
    if (report.usage.is_index_filling) filling_index_expiry_time_ = get_now() + kHeartbeatTimeout;
    if (report.degraded_extent_count < disk.lowest_degraded_count) {
      disk.lowest_degraded_count = report.degraded_extent_count;
      disk.verification_time = get_now();
    }
    ledger_.record_report(report.disk, report.usage.get_committed_bytes());
    if (!report.health) disk.report.health = std::move(health);
  }
  return session;
}

Task<void> Fleet::wait_for_view(DiskId id, Revision revision, TimePoint deadline) const {
  const FleetDisk& disk = get_disk(id);
  const std::shared_ptr<ShardSession> session = disk.session;
  while (session->revision < revision && is_responsive(disk) &&
         co_await session->heartbeat_received.wait_until(deadline)) {
  }
}

Task<void> Fleet::extend_heartbeat(std::shared_ptr<ShardSession> session) const {
  while (true) {
    session->heartbeat_tick = tick_;
    co_await sleep_for(kTickInterval);
  }
}

void Fleet::record_refused_registration() {
  registration_retry_tick_ = tick_ + kRegistrationRetryDelay / kTickInterval;
}

Task<void> Fleet::refresh_report(DiskId id) {
  const std::shared_ptr<ShardSession> session = get_disk(id).session;
  session->map_changed.notify_all();
  co_await session->heartbeat_received.wait_for(kHeartbeatInterval);
}

Duration Fleet::get_silence(const FleetDisk& disk) const {
  const uint64_t retry_tick = disk.session->peer ? 0 : std::min(registration_retry_tick_, tick_);
  return (tick_ - std::max({disk.session->heartbeat_tick, warm_up_start_tick_, retry_tick})) *
         kTickInterval;
}

bool Fleet::is_responsive(const FleetDisk& disk) const {
  return disk.session->peer && disk.session->peer->is_connected &&
         (tick_ - disk.session->heartbeat_tick) * kTickInterval <= kResponsiveTimeout;
}

bool Fleet::is_available(const FleetDisk& disk) const {
  return disk.record.is_online() && !disk.report.has_failed && is_responsive(disk);
}

bool Fleet::is_warmed_up() const {
  return (tick_ - warm_up_start_tick_) * kTickInterval >= kHeartbeatTimeout;
}

bool Fleet::has_all_heartbeats() const {
  if (is_warmed_up()) {
    // No shard sends heartbeats while the map is recovering.
    const MapState& state = cache_.get_state();
    return !detector_.is_isolated() || !cache_.is_fresh() || !state.get_leader() ||
           state.get_leader()->is_isolated || state.get_cluster()->is_recovering;
  }
  return std::ranges::all_of(disks_, [&](const FleetDisk& disk) {
    return !disk.record.is_online() || is_responsive(disk);
  });
}

size_t Fleet::count_unconfirmed_absences() const {
  const MapState& state = cache_.get_state();
  if (!cache_.is_fresh() || !state.get_leader() || state.get_cluster()->is_recovering) return 0;
  // No shard sends heartbeats before the upgrade, although a leader of the earlier release can run.
  if (state.is_upgrade_pending()) return 0;
  std::set<uint32_t> server_numbers;
  for (const FleetDisk& disk : disks_) {
    if (disk.record.is_online() && !is_responsive(disk)) server_numbers.insert(disk.server_number);
  }
  return server_numbers.size();
}

bool Fleet::has_lasting_unconfirmed_absences() const {
  return tick_ - last_unconfirmed_tick_ <= kUnconfirmedGapTicks &&
         (last_unconfirmed_tick_ - first_unconfirmed_tick_) * kTickInterval >=
             kIsolatedHeartbeatTimeout;
}

bool Fleet::is_late(const FleetDisk& disk) const {
  return disk.record.is_online() && !is_responsive(disk) && disk.session->peer &&
         disk.session->peer->is_connected && get_silence(disk) < kIsolatedHeartbeatTimeout &&
         !disk.report.has_failed && !disk.report.statistics.is_stalled();
}

Error Fleet::describe_missing_heartbeats() const {
  Error error{ErrorCode::retry, "the controller has not heard from all servers yet"};
  const auto unheard = std::ranges::find_if(disks_, [&](const FleetDisk& disk) {
    return disk.record.is_online() && !is_responsive(disk);
  });
  if (unheard != disks_.end()) {
    error.message += fmt::format("; check that server={} lists it in `controllers` and reaches it",
                                 unheard->record.server);
  }
  return error;
}

}  // namespace evac
