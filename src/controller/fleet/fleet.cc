#include "controller/fleet/fleet.h"

#include "controller/admission.h"
#include "controller/fleet/disk_risk.h"

namespace evac {
namespace {

/// A live shard sends a heartbeat every kHeartbeatInterval.
constexpr Duration kResponsiveSilence = 400ms;
constexpr uint64_t kMapSilenceTicks = 10;
constexpr Duration kWarmUpDuration = 1500ms;
/// A tick that is this late shows that the process was paused, so shards may have disconnected.
constexpr Duration kPauseThreshold = 400ms;
constexpr Duration kAssessmentInterval = 1s;
constexpr size_t kDisksPerRound = 512;

bool counts_as_batch_failure(const DiskRecord& record) {
  return record.presence == DiskPresence::failed || record.drain_cause == DrainCause::risk_score;
}

bool is_absent(const DiskRecord& record) { return !record.is_online() || record.is_slow; }

uint64_t get_planned_room(const FleetDisk& disk) {
  const StoreUsage& usage = disk.report.usage;
  const uint64_t limit_bytes = usage.limit_bytes[std::to_underlying(SpaceClass::planned_move)];
  return limit_bytes - std::min(usage.used_bytes + disk.reserved_bytes, limit_bytes);
}

}  // namespace

Fleet::Fleet(MapCache& cache) : cache_(cache) {
  cache.add_listener([this](const MapState::Changes& changes) { apply_changes(changes); });
}

Task<void> Fleet::run() {
  TaskScope assessment;
  assessment.spawn(assess_disks());
  while (true) {
    const TimePoint tick_time = get_now() + kTickInterval;
    co_await sleep_until(tick_time);
    ++tick_;
    if (get_now() > tick_time + kPauseThreshold || !cache_.is_loaded()) warm_up_start_tick_ = tick_;
  }
}

FleetDisk& Fleet::get_disk(DiskId id) { return disks_.at(std::to_underlying(id) - 1); }

const FleetDisk& Fleet::get_disk(DiskId id) const { return disks_.at(std::to_underlying(id) - 1); }

uint32_t Fleet::intern_name(const std::string& name) {
  return name_numbers_.try_emplace(name, name_numbers_.size()).first->second;
}

void Fleet::apply_changes(const MapState::Changes& changes) {
  // A controller that was cut off from the map was probably cut off from the shards too.
  if (tick_ - std::exchange(change_tick_, tick_) > kMapSilenceTicks) warm_up_start_tick_ = tick_;
  for (const DiskId id : changes.disk_records) update_record(*cache_.get_state().find_disk(id));

  const auto wake_shard = [](const FleetDisk& disk) { disk.session->map_changed.notify_all(); };
  if (changes.affects_all_shards) std::ranges::for_each(disks_, wake_shard);
  for (const DiskId id : changes.disk_extents) wake_shard(get_disk(id));
  for (const DiskId id : changes.disk_records) wake_shard(get_disk(id));
}

void Fleet::update_record(const DiskRecord& record) {
  if (disks_.size() < std::to_underlying(record.id)) disks_.resize(std::to_underlying(record.id));
  FleetDisk& disk = get_disk(record.id);
  const DiskRecord& previous = disk.record;
  const bool is_new = previous.id == DiskId::none;
  const auto get_condition = [](const DiskRecord& value) {
    return std::tie(value.presence, value.is_slow, value.drain_cause, value.shard_instance);
  };
  if (get_condition(previous) != get_condition(record)) ++condition_changes_;
  if (!is_new && previous.server != record.server) ++relocation_count_;
  if (is_absent(record) && !is_absent(previous)) disk.absence_start = get_now();
  if (previous.shard_instance != record.shard_instance) {
    // Until its first heartbeat, the new process counts as just heard from and wholly unverified.
    disk.registration_time = get_now();
    disk.session = std::make_shared<ShardSession>();
    disk.session->heartbeat_tick = tick_;
    disk.report = {.usage = disk.report.usage, .degraded_extent_count = UINT32_MAX};
  }
  if (!is_new && !previous.is_lost() && --rack_sizes_[disk.rack_number] == 0) {
    rack_sizes_.erase(disk.rack_number);
  }
  disk.record = record;
  disk.server_number = intern_name(record.server);
  disk.rack_number = intern_name(record.rack);
  if (!record.is_lost()) ++rack_sizes_[disk.rack_number];
  disk.batch_number = intern_name(record.model + '\n' + record.firmware);
  disk.risk = assess_disk(record, get_risk_context(disk));
}

Task<void> Fleet::assess_disks() {
  for (LoopSlicer slicer(kDisksPerRound);;) {
    co_await sleep_for(kAssessmentInterval);
    boost::unordered_flat_map<uint32_t, Batch> batches;
    // NOLINTNEXTLINE(modernize-loop-convert): disks are added while this task is suspended.
    for (size_t index = 0; index < disks_.size(); ++index) {
      FleetDisk& disk = disks_[index];
      if (disk.record.presence == DiskPresence::removed) continue;
      ++batches[disk.batch_number].size;
      batches[disk.batch_number].failure_count += counts_as_batch_failure(disk.record) ? 1 : 0;
      if (slicer.add_steps(1)) co_await yield_round();
    }
    batches_ = std::move(batches);
    // NOLINTNEXTLINE(modernize-loop-convert): as above.
    for (size_t index = 0; index < disks_.size(); ++index) {
      FleetDisk& disk = disks_[index];
      disk.risk = assess_disk(disk.record, get_risk_context(disk));
      if (slicer.add_steps(1)) co_await yield_round();
    }
    update_largest_planned_room();
    std::erase_if(sessions_, [](const auto& element) { return element.second.expired(); });
  }
}

void Fleet::update_largest_planned_room() {
  largest_planned_room_ = 0;
  for (const FleetDisk& disk : disks_) {
    const uint64_t room = get_planned_room(disk);
    if (room > largest_planned_room_ && is_writable(disk) && !disk.record.is_flagged()) {
      largest_planned_room_ = room;
    }
  }
}

RiskContext Fleet::get_risk_context(const FleetDisk& disk) const {
  const auto found = batches_.find(disk.batch_number);
  const Batch batch = found != batches_.end() ? found->second : Batch();
  const uint32_t own_failures = counts_as_batch_failure(disk.record) ? 1 : 0;
  return {.batch_size = std::max(batch.size, 1U) - 1,
          .batch_failure_count = std::max(batch.failure_count, own_failures) - own_failures,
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
    std::optional<HealthSample> health;
    if (!report.health) health = std::move(disk.report.health);
    disk.report = report;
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

Task<void> Fleet::refresh_report(DiskId id) {
  const std::shared_ptr<ShardSession> session = get_disk(id).session;
  session->map_changed.notify_all();
  co_await session->heartbeat_received.wait_for(kHeartbeatInterval);
}

Duration Fleet::get_silence(const FleetDisk& disk) const {
  return (tick_ - std::max(disk.session->heartbeat_tick, warm_up_start_tick_)) * kTickInterval;
}

bool Fleet::is_responsive(const FleetDisk& disk) const {
  return disk.session->peer && disk.session->peer->is_connected &&
         (tick_ - disk.session->heartbeat_tick) * kTickInterval <= kResponsiveSilence;
}

bool Fleet::is_available(const FleetDisk& disk) const {
  return disk.record.is_online() && !disk.report.has_failed && is_responsive(disk);
}

bool Fleet::is_warmed_up() const {
  return (tick_ - warm_up_start_tick_) * kTickInterval >= kWarmUpDuration;
}

bool Fleet::has_all_heartbeats() const {
  return is_warmed_up() || std::ranges::all_of(disks_, [&](const FleetDisk& disk) {
           return !disk.record.is_online() || is_responsive(disk);
         });
}

}  // namespace evac
