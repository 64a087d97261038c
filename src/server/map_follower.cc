#include "server/map_follower.h"

#include "base/log.h"
#include "net/rpc/rpc_server.h"
#include "server/membership.h"
#include "server/omitted_records.h"
#include "server/volume_space.h"

namespace evac {
namespace {

constexpr Duration kHealthInterval = 500ms;
constexpr Duration kRetryDelay = 50ms;

bool is_log_host_eligible(const DiskInstruction& instruction) {
  return !instruction.is_flagged && !instruction.is_slow && !instruction.is_revoked;
}

LogReport make_log_report(const HostedDisk& disk) {
  const LogStatistics statistics = disk.store->get_log_statistics();
  const bool is_eligible = is_log_host_eligible(disk.instruction);
  return {.is_ring_active = statistics.ring_state == RingState::active,
          .is_ring_starting = statistics.ring_state == RingState::starting,
          .is_ring_released = !is_eligible && statistics.ring_stream_count == 0,
          .ring_bytes = statistics.ring_bytes,
          .ring_used_bytes = statistics.ring_used_bytes,
          .ring_written_bytes = statistics.ring_written_bytes,
          .dirty_block_count = statistics.dirty_block_count,
          .logged_write_count = statistics.logged_write_count,
          .direct_write_count = statistics.direct_write_count,
          .missing_hosts = statistics.missing_hosts,
          .has_frames_of_closed_disk = statistics.has_frames_of_closed_disk,
          .bound_disk_tags = is_eligible ? std::nullopt : statistics.bound_disk_tags};
}

DiskReport make_disk_report(HostedDisk& disk, bool includes_health) {
  DiskReport report{.disk = disk.id,
                    .has_failed = disk.store->has_failed() || disk.mirror.has_conflict(),
                    .usage = disk.store->get_usage(),
                    .statistics = disk.store->get_statistics(),
                    .copied_block_count = disk.copied_block_count,
                    .client_request_count = disk.client_request_count};
  report.statistics.service_time = disk.monitor.get_service_time();
  report.statistics.faults = disk.monitor.get_faults();
  report.last_scrub_time = disk.last_scrub_time;
  report.is_salvaged = disk.store->has_unconfirmed_blocks() || disk.has_uncommitted_confirmation;
  for (const auto& [extent, copy] : disk.former_copies) {
    report.retained_block_count += copy->retained_indices.size();
  }
  report.fault_intervals = disk.monitor.get_fault_intervals();
  report.log = make_log_report(disk);
  if (includes_health) report.health = disk.store->get_device().get_health_sample();
  if (!disk.is_loaded) {
    report.degraded_extent_count = UINT32_MAX;
  } else if (disk.unverified_extents.size() > DiskReport::kMaximumListedExtents) {
    report.degraded_extent_count = disk.unverified_extents.size();
  } else {
    report.degraded_extents = disk.list_degraded_extents();
    report.degraded_extent_count = report.degraded_extents.size();
    if (report.degraded_extent_count > DiskReport::kMaximumListedExtents) {
      report.degraded_extents.clear();
    }
  }
  return report;
}

HeartbeatRequest make_heartbeat(const ShardState& shard, bool includes_health) {
  HeartbeatRequest request{.cluster_id = shard.view.get_cluster().id,
                           .shard_instance = shard.instance,
                           .revision = shard.view.get_revision(),
                           .awaited_revision = shard.view.get_awaited_revision()};
  request.history = {.position = shard.view.get_position(),
                     .extent_blocks = shard.view.get_cluster().extent_blocks,
                     .foreign_disks = shard.disks.get_foreign_disks()};
  if (shard.addresses) request.address_cursor = shard.addresses->get_cursor();
  for (const auto& disk : shard.disks.get_hosted_disks()) {
    disk->mirror.extend_heartbeat(request);
    request.disks.push_back(make_disk_report(*disk, includes_health));
    request.disks.back().uncommitted_revision = disk->mirror.get_uncommitted_revision();
    request.disks.back().unstored_records = disk->mirror.list_unstored_records();
    if (disk->is_loaded) continue;
    request.needs_snapshot = true;
    request.revision = std::max(request.revision, disk->start_revision);
    request.view_revision = shard.view.get_revision();
    if (!disk->mirror.has_conflict()) request.unloaded_disks.push_back(disk->id);
  }
  return request;
}

void apply_map_update(ShardState& shard, const HeartbeatRequest::Response& update) {
  shard.view.apply_records(update);
  for (size_t index = 0; index < shard.disks.get_hosted_disks().size(); ++index) {
    HostedDisk& disk = *shard.disks.get_hosted_disks()[index];
    disk.instruction = update.disks[index];
    disk.store->set_layer_table(shard.view.get_layer_table());
    disk.store->set_log_host_eligible(is_log_host_eligible(disk.instruction));
    // A failed disk is closed, so that it can be added again. The other disks need not reopen.
    disk.instruction.is_removed |=
        disk.instruction.is_revoked && (disk.monitor.is_stalled() || disk.store->has_failed());
    const bool is_snapshot = disk.instruction.update_kind == UpdateKind::snapshot;
    const bool is_covered = is_snapshot || disk.is_loaded;
    if (is_covered) disk.mirror.detect_conflict(update, is_snapshot);
    if (disk.mirror.has_conflict()) {
      disk.instruction.is_removed |= disk.instruction.is_revoked;
      disk.is_loaded = false;
      continue;
    }
    if (!is_covered) continue;
    EVAC_CHECK(disk.instruction.update_kind != UpdateKind::deferred);
    update_memberships(disk, shard.view.get_cluster(), update, is_snapshot);
    disk.is_loaded = !disk.instruction.is_removed;
    disk.record_completeness();
  }
  shard.disks.drop_removed_disks();
  apply_reservations(shard, update);
  // Redirects and resolutions need the locations of the members, also without a controller.
  for (const ExtentUpdate& extent : update.extents) {
    if (extent.entry) shard.directory.prefetch_locations(extent.entry->get_members());
  }
  for (const auto& disk : shard.disks.get_hosted_disks())
    disk->store->set_latency_ratio(update.settings.latency_ratio);
  shard.view.advance_revision(update);
}

/// Returns nothing if the request became outdated before it was answered.
Task<std::optional<Result<HeartbeatRequest::Response>>> send_heartbeat(
    ShardState& shard, RpcClient& controller, const HeartbeatRequest& request) {
  std::optional<Result<HeartbeatRequest::Response>> response;
  Signal ended;
  const auto call_controller = [&]() -> Task<void> {
    response = co_await controller.call(request);
    ended.notify_all();
  };
  const auto detect_change = [&]() -> Task<void> {
    if (shard.view.get_awaited_revision() == request.awaited_revision)
      co_await shard.view.get_report_signal().wait();
    ended.notify_all();
  };
  TaskScope tasks;
  tasks.spawn(call_controller());
  tasks.spawn(detect_change());
  co_await ended.wait();
  co_return response;
}

}  // namespace

Task<void> follow_controller(ShardState& shard, RpcClient& controller) {
  TimePoint next_health_time;
  std::string last_error;
  OmittedRecordFetcher omitted_records(controller);
  const std::vector<RpcClient*>& controllers = shard.controllers.get_connections();
  TimePoint& confirmation_time = shard.view_confirmation_times.at(
      std::ranges::find(controllers, &controller) - controllers.begin());
  controller.extend_silence_limit();
  while (true) {
    const bool includes_health = get_now() >= next_health_time;
    if (includes_health) next_health_time = get_now() + kHealthInterval;
    HeartbeatRequest request = make_heartbeat(shard, includes_health);
    request.has_other_source = &controller != &shard.controllers.get_update_source();
    request.accepts_omitted_records = true;
    const TimePoint send_time = get_now();
    auto outcome = co_await send_heartbeat(shard, controller, request);
    if (!outcome) continue;
    if (*outcome && (*outcome)->copies) {
      const Result<bool> is_complete =
          co_await omitted_records.complete_update(*(*outcome)->copies);
      if (is_complete && !*is_complete) continue;
      if (!is_complete) outcome = std::unexpected(is_complete.error());
    }
    if (!*outcome || (*outcome)->is_busy) {
      shard.controllers.avoid_update_source(controller, shard.instance.low);
    }
    if (!*outcome) {
      const Error& error = outcome->error();
      if (error.code == ErrorCode::conflict) co_return;
      if (!is_transient(error.code) && std::exchange(last_error, error.message) != error.message) {
        log_message(LogLevel::error, "heartbeat refused: cause={}", error.message);
      }
      co_await sleep_for(kRetryDelay);
      continue;
    }

    const HeartbeatRequest::Response& update = **outcome;
    const auto& disks = shard.disks.get_hosted_disks();
    if (update.revision <= shard.view.get_revision()) confirmation_time = send_time;
    // The update covers only the disks of the request, and the view must never move backward.
    if (update.revision < shard.view.get_revision() ||
        !std::ranges::equal(update.disks, disks, {}, &DiskInstruction::disk, &HostedDisk::id)) {
      continue;
    }
    // A disk that was added again since the request has the id of the one that the update covers.
    if (!disks.empty() && request.revision < disks.back()->start_revision) continue;
    // The update has no changes of a disk that another controller has loaded since the request.
    if (std::ranges::any_of(request.unloaded_disks,
                            [&](DiskId id) { return shard.disks.find_disk(id)->is_loaded; })) {
      continue;
    }
    for (size_t index = 0; index < disks.size(); ++index) {
      if (disks[index]->incarnation.needs_reopening()) co_return;
      const DiskInstruction& instruction = update.disks[index];
      if (instruction.is_revoked && !instruction.is_removed && !disks[index]->store->has_failed() &&
          !disks[index]->monitor.is_stalled() && !disks[index]->mirror.has_conflict()) {
        co_return;
      }
    }
    if (shard.addresses && request.address_cursor) {
      shard.addresses->add_batch(*request.address_cursor, update.addresses);
    }
    apply_map_update(shard, update);
    confirmation_time = send_time;
  }
}

}  // namespace evac
