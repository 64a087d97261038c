#include "controller/services/admin_service.h"

#include "controller/fleet/disk_risk.h"
#include "controller/fleet/drive_reuse.h"
#include "controller/fleet/failure_assessment.h"
#include "controller/map/removal_guard.h"
#include "controller/moves/evacuation_plan.h"
#include "controller/moves/extent_condition.h"
#include "controller/moves/placement.h"
#include "controller/recovery/recovery_checks.h"
#include "controller/services/cluster_status.h"
#include "controller/services/flash_status.h"
#include "controller/services/lock_guard.h"
#include "controller/services/log_dependents.h"
#include "controller/services/missing_logs.h"
#include "controller/services/record_wait.h"

namespace evac {
namespace {

/// Each changed disk takes one key for its record and one for its event.
constexpr size_t kDisksPerTransaction = Transaction::kMaximumSize / 2;
constexpr size_t kConcurrentDiskChanges = 8;
constexpr Duration kRemovalListingPeriod = 7 * 24h;

Result<DiskRecord> find_disk(const MapState& state, DiskId id) {
  const DiskRecord* record = state.find_disk(id);
  if (record != nullptr && record->presence != DiskPresence::removed) return *record;
  return make_error(ErrorCode::not_found, "unknown disk id '{}'; see `evac disk list`", id);
}

void add_recent_removals(const MapState& state, std::vector<DiskId>& disks) {
  for (const auto& [key, event] : state.get_events()) {
    if (event.kind == "removed" && event.time + kRemovalListingPeriod > get_wall_time()) {
      disks.push_back(event.disk);
    }
  }
}

/// See map/command_lineage.h.
Revision make_command_revision(const MapState& state) {
  return Revision{std::to_underlying(state.get_revision()) + 1};
}

/// Even a command that changes no value supersedes one that a rebuild has missed.
void update_command_revision(const MapState& state, bool changes_value,
                             Revision& command_revision) {
  if (changes_value || command_revision < state.get_cluster()->revision_base) {
    command_revision = make_command_revision(state);
  }
}

void add_disk_change(const MapState& state, const DiskRecord& record, const std::string& event,
                     Transaction& transaction) {
  add_guarded_change(transaction, state, encode_record(make_disk_key(record.id), record));
  if (!event.empty()) {
    transaction.changes.push_back(encode_event(event, record.id, "by operator order"));
  }
}

/// Changes `record`, and returns the kind of the resulting event; empty if nothing changed.
Result<std::string> apply_action(const Fleet& fleet, const MapState& state, DiskAction action,
                                 DiskRecord& record) {
  if (action != DiskAction::mark_failed) record.drain_revision = make_command_revision(state);
  switch (action) {
    case DiskAction::drain:
      return std::exchange(record.drain_cause, DrainCause::operator_order) == DrainCause::none
                 ? "flagged"
                 : "";
    case DiskAction::undrain: {
      if (record.is_lost()) {
        return make_error(ErrorCode::conflict, "{} has failed and cannot return to service",
                          record.id);
      }
      // The acknowledgement covers telemetry that the leader has not recorded yet.
      const DiskReport& report = fleet.get_disk(record.id).report;
      if (report.health) update_history(record.health, *report.health, report.statistics.faults);
      acknowledge_history(record.health);
      record.acknowledged_external_risk = record.external_risk.value_or(0);
      return cancel_drain(record) ? "undrained" : "";
    }
    case DiskAction::remove:
      EVAC_TRY(check_log_host_removal(fleet, record));
      if (record.is_log_device) EVAC_TRY(check_flash_removal(fleet, fleet.get_disk(record.id)));
      if (const size_t count = state.get_disk_extents(record.id).size(); count > 0) {
        return make_error(ErrorCode::conflict,
                          "cannot remove {}: the map still records a copy of {} extents on it; "
                          "wait for its drain or repair",
                          record.id, count);
      }
      if (!record.is_flagged() && !record.is_lost() &&
          !fleet.get_disk(record.id).report.has_failed) {
        return make_error(ErrorCode::conflict, "cannot remove {}: it is neither drained nor failed",
                          record.id);
      }
      if (may_hold_unrecorded_copies(fleet, state, record.id)) {
        return make_error(ErrorCode::conflict,
                          "cannot remove {}: it can hold the only copies of extents, because the "
                          "map is incomplete. Start its server and run `evac map reconcile`; if "
                          "it is destroyed, run `evac disk fail` and `evac volume accept-loss`",
                          record.id);
      }
      if (list_needed_holders(fleet, state).contains(record.id)) {
        return make_error(ErrorCode::conflict,
                          "cannot remove {}: it can hold the last copy of a lost block. Return it "
                          "to a server, or rewrite the blocks that `evac fsck` lists and wait for "
                          "min_copies=3",
                          record.id);
      }
      record.is_drain_recorded = !record.is_lost() && !fleet.get_disk(record.id).report.has_failed;
      record.presence = DiskPresence::removed;
      return "removed";
    case DiskAction::mark_failed:
      EVAC_TRY(check_heartbeats(fleet));
      if (fleet.is_readable(fleet.get_disk(record.id))) {
        return make_error(ErrorCode::conflict, "{} is in service; drain it instead", record.id);
      }
      if (!record.is_lost())
        record.is_failure_assumed = !fleet.is_responsive(fleet.get_disk(record.id));
      return std::exchange(record.presence, DiskPresence::failed) != DiskPresence::failed ? "failed"
                                                                                          : "";
  }
  return make_error(ErrorCode::invalid_argument, "unknown action={}", std::to_underlying(action));
}

/// Drains or undrains `disks`. Unlike a removal or a failure, that depends on no other disk, so the
/// transactions run concurrently.
Task<Result<void>> change_drain_causes(ControllerState& controller, const RpcServer::Peer& peer,
                                       DiskAction action, std::vector<DiskId> disks) {
  const auto add_changes = [&](const MapState& state, std::span<const DiskId> batch,
                               Transaction& transaction) -> Result<void> {
    for (const DiskId id : batch) {
      DiskRecord record = EVAC_TRY(find_disk(state, id));
      const std::string event = EVAC_TRY(apply_action(controller.fleet, state, action, record));
      add_disk_change(state, record, event, transaction);
    }
    return {};
  };
  bool is_validated = false;
  const auto commit_batch = [&](size_t batch_index) -> Task<Result<void>> {
    const auto rest = std::span(disks).subspan(batch_index * kDisksPerTransaction);
    EVAC_CO_TRY(co_await controller.update_map(
        peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
          // A request with one invalid disk changes none.
          if (Transaction unused; !is_validated) EVAC_TRY(add_changes(state, disks, unused));
          is_validated = true;
          return add_changes(state, rest.first(std::min(rest.size(), kDisksPerTransaction)),
                             transaction);
        }));
    co_return {};
  };
  co_return co_await run_concurrently(divide_rounding_up(disks.size(), kDisksPerTransaction),
                                      kConcurrentDiskChanges, commit_batch);
}

Result<void> check_log_dependents(const Fleet& fleet, const MapState& state,
                                  const std::set<DiskId>& hosts) {
  const LogDependents dependents(fleet, state);
  for (const DiskId id : hosts) {
    if (state.find_disk(id)->presence == DiskPresence::removed) continue;
    EVAC_TRY(dependents.check_host_removal(fleet.get_disk(id)));
  }
  return {};
}

Result<void> validate_scores(const MapState& state, const SetDiskRiskRequest& request) {
  const bool is_list = request.is_list || request.scores.size() > 1;
  std::set<DiskId> disks;
  for (const auto& [disk, risk] : request.scores) {
    if (risk && !(*risk >= 0 && *risk <= 1)) {
      return make_error(ErrorCode::invalid_argument, "risk={} of {} is outside 0..1", *risk, disk);
    }
    // A model's list of disks lags behind their removal, which must not discard its other scores.
    if (!is_list || state.find_disk(disk) == nullptr) EVAC_TRY(find_disk(state, disk));
    if (!disks.insert(disk).second) {
      return make_error(ErrorCode::invalid_argument, "{} has more than one score", disk);
    }
  }
  return {};
}

/// Skips a removed disk.
void add_score_change(const MapState& state, const ExternalRisk& score, Transaction& transaction) {
  Result<DiskRecord> record = find_disk(state, score.disk);
  if (!record) return;
  update_command_revision(state, record->external_risk != score.risk, record->score_revision);
  if (set_external_risk(*record, score.risk)) {
    transaction.changes.push_back(
        encode_event("undrained", score.disk, "the external score no longer calls for a drain"));
  }
  if (encode_value(*record) == encode_value(*state.find_disk(score.disk))) return;
  add_guarded_change(transaction, state, encode_record(make_disk_key(score.disk), *record));
}

Result<void> validate_settings(const Settings& settings) {
  if (!(settings.latency_ratio > 1)) {
    return make_error(ErrorCode::invalid_argument, "latency_ratio={} must be above 1",
                      settings.latency_ratio);
  }
  constexpr Duration kMaximumPeriod = 3650 * 24h;
  if (settings.grace_period < 0s || settings.scrub_period < 1s ||
      std::max(settings.grace_period, settings.scrub_period) > kMaximumPeriod) {
    return make_error(ErrorCode::invalid_argument,
                      "grace_period={}s and scrub_period={}s must be within 0s and 1s to 10 years",
                      to_seconds(settings.grace_period), to_seconds(settings.scrub_period));
  }
  return {};
}

}  // namespace

AdminService::AdminService(ControllerState& controller, RpcServer& server)
    : controller_(controller) {
  server.add_method(*this, &AdminService::list_disks);
  server.add_method(*this, &AdminService::change_disks);
  server.add_method(*this, &AdminService::set_disk_risk);
  server.add_method(*this, &AdminService::update_settings);
  server.add_method(*this, &AdminService::plan_evacuation);
  server.add_method(*this, &AdminService::list_events);
}

Task<Result<ListDisksRequest::Response>> AdminService::list_disks(const ListDisksRequest& request) {
  const bool is_current =
      EVAC_CO_TRY(co_await prepare_fleet_read(controller_, request.allows_outdated_map));
  std::vector<DiskId> removed_disks = request.removed_disks;
  if (request.includes_recent_removals) add_recent_removals(controller_.get_map(), removed_disks);
  ListDisksRequest::Response response{summarize_disks(controller_, removed_disks)};
  const bool is_reliable = is_current && controller_.check_reconciled() &&
                           controller_.recovery.check_confirmed() &&
                           controller_.recovery.get_census().unknown_extent_count == 0;
  for (DiskSummary& disk : response.disks) disk.is_map_outdated = !is_reliable;
  // At 12,000 disks, each of the three steps up to the encoding takes tens of milliseconds.
  co_await yield_round();
  mark_reused_drives(response.disks);
  co_await yield_round();
  if (!request.includes_log_devices) {
    std::erase_if(response.disks, [](const auto& disk) { return disk.record.is_log_device; });
  }
  co_return response;
}

Task<Result<EvacuationPlan>> AdminService::plan_evacuation(const PlanEvacuationRequest& request) {
  EVAC_CO_TRY(co_await prepare_fleet_read(controller_));
  EVAC_CO_TRY(controller_.check_reconciled());
  for (const DiskId id : request.disks) {
    if (EVAC_CO_TRY(find_disk(controller_.get_map(), id)).is_lost()) {
      co_return make_error(ErrorCode::conflict, "{} has failed, so repair replaces its copies", id);
    }
  }
  co_return compute_evacuation_plan(controller_.fleet, controller_.get_map(), request.disks);
}

Task<Result<EmptyResponse>> AdminService::change_disks(const ChangeDisksRequest& request,
                                                       const RpcServer::Peer& peer) {
  const std::set<DiskId> disks(request.disks.begin(), request.disks.end());
  std::set<DiskId> completed;
  if (request.action == DiskAction::drain || request.action == DiskAction::undrain) {
    EVAC_CO_TRY(co_await change_drain_causes(controller_, peer, request.action,
                                             {disks.begin(), disks.end()}));
    completed = disks;
  }
  while (completed.size() < disks.size()) {
    std::vector<DiskId> batch;
    EVAC_CO_TRY(co_await controller_.update_map(
        peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
          batch.clear();
          for (const DiskId id : disks) {
            if (completed.contains(id)) continue;
            const DiskRecord* stored = state.find_disk(id);
            if (request.action == DiskAction::remove && stored != nullptr &&
                stored->presence == DiskPresence::removed) {
              batch.push_back(id);
              continue;
            }
            DiskRecord record = EVAC_TRY(find_disk(state, id));
            const std::string event =
                EVAC_TRY(apply_action(controller_.fleet, state, request.action, record));
            if (transaction.conditions.size() == kDisksPerTransaction) continue;
            batch.push_back(id);
            add_disk_change(state, record, event, transaction);
          }
          if (request.action == DiskAction::mark_failed && !request.is_forced &&
              completed.empty()) {
            EVAC_TRY(check_safe_to_fail(controller_.fleet, state, disks));
          }
          if (request.action == DiskAction::remove) {
            // In a rolled-back map, a disk can look empty although it holds later writes.
            EVAC_TRY(controller_.recovery.check_confirmed());
            if (Result<void> check = check_log_dependents(controller_.fleet, state, disks);
                !check) {
              if (!request.is_forced) return check;
              // Nothing shows which volumes have writes in an absent log.
              for (const auto& [id, volume] : state.get_volumes()) {
                EVAC_TRY(check_may_give_up_data(state, volume, *peer));
              }
            }
            if (replace_with_removal_fence(transaction, state, batch)) batch.clear();
          }
          return {};
        }));
    completed.insert(batch.begin(), batch.end());
  }
  EVAC_CO_TRY(co_await confirm_stored_disks(controller_, request.disks));
  co_return EmptyResponse{};
}

Task<Result<EmptyResponse>> AdminService::set_disk_risk(const SetDiskRiskRequest& request,
                                                        const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.cache.catch_up());
  EVAC_CO_TRY(validate_scores(controller_.get_map(), request));
  const auto commit_batch = [&](size_t batch_index) -> Task<Result<void>> {
    const auto rest = std::span(request.scores).subspan(batch_index * kDisksPerTransaction);
    EVAC_CO_TRY(co_await controller_.update_map(
        peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
          for (const ExternalRisk& score :
               rest.first(std::min(rest.size(), kDisksPerTransaction))) {
            add_score_change(state, score, transaction);
          }
          return {};
        }));
    co_return {};
  };
  EVAC_CO_TRY(
      co_await run_concurrently(divide_rounding_up(request.scores.size(), kDisksPerTransaction),
                                kConcurrentDiskChanges, commit_batch));
  std::vector<DiskId> disks(request.scores.size());
  std::ranges::transform(request.scores, disks.begin(), &ExternalRisk::disk);
  EVAC_CO_TRY(co_await confirm_stored_disks(controller_, disks));
  co_return EmptyResponse{};
}

Task<Result<Settings>> AdminService::update_settings(const UpdateSettingsRequest& request,
                                                     const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.update_map(
      peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
        EVAC_TRY(controller_.check_reconciled());
        const Settings& stored = state.get_settings();
        Settings settings = stored;
        const auto assign_field = [&](size_t field_index, auto& field, const auto& value) {
          if (!value) return;
          update_command_revision(state, std::exchange(field, *value) != *value,
                                  settings.command_revisions[field_index]);
        };
        assign_field(0, settings.is_evacuation_paused, request.is_evacuation_paused);
        assign_field(1, settings.is_rebalancing_enabled, request.is_rebalancing_enabled);
        assign_field(2, settings.latency_ratio, request.latency_ratio);
        assign_field(3, settings.grace_period, request.grace_period);
        assign_field(4, settings.scrub_period, request.scrub_period);
        EVAC_TRY(validate_settings(settings));
        if (encode_value(settings) != encode_value(stored)) {
          add_guarded_change(transaction, state, encode_record(kSettingsKey, settings));
        }
        return {};
      }));
  EVAC_CO_TRY(co_await confirm_stored_change(controller_));
  co_return controller_.get_map().get_settings();
}

Task<Result<ListEventsRequest::Response>> AdminService::list_events(
    const ListEventsRequest& /*request*/) {
  EVAC_CO_TRY(co_await controller_.prepare_monitoring_read());
  ListEventsRequest::Response response;
  for (const auto& [key, event] : controller_.get_map().get_events()) {
    response.events.push_back(event);
  }
  co_return response;
}

}  // namespace evac
