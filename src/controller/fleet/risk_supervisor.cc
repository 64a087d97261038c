#include "controller/fleet/risk_supervisor.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "controller/fleet/disk_risk.h"
#include "controller/recovery/recovery_checks.h"

namespace evac {
namespace {

/// Scoring a disk's telemetry copies its record, so a large fleet spreads that over several ticks.
constexpr size_t kDisksPerTick = 1024;
/// The record of a disk and up to three events.
constexpr size_t kRiskChangesPerDisk = 4;

class RiskSupervisor {
 public:
  explicit RiskSupervisor(ControllerState& controller)
      : controller_(controller), fleet_(controller.fleet), state_(controller.get_map()) {}

  Task<void> run() {
    for (bool is_backlogged = false;;) {
      if (!is_backlogged) co_await sleep_for(Fleet::kTickInterval);
      const size_t first_index = next_index_;
      Transaction transaction = build_transaction();
      is_backlogged = is_full(transaction);
      if (transaction.changes.empty()) continue;
      if (co_await controller_.cache.commit(std::move(transaction))) {
        for (const EventRecord& event : events_) {
          log_message(LogLevel::info, "disk event: kind={} disk={} detail={}", event.kind,
                      event.disk, event.message);
        }
      } else {
        next_index_ = first_index;
        is_backlogged = false;
      }
    }
  }

 private:
  static bool is_full(const Transaction& transaction) {
    return transaction.changes.size() + kRiskChangesPerDisk > Transaction::kMaximumSize;
  }

  Transaction build_transaction() {
    Transaction transaction;
    events_.clear();
    const size_t disk_count = fleet_.get_disks().size();
    for (size_t count = std::min(disk_count, kDisksPerTick); count > 0 && !is_full(transaction);
         --count) {
      const FleetDisk& disk = fleet_.get_disks()[next_index_++ % disk_count];
      if (disk.record.is_lost() && disk.record.incident_time) continue;
      const size_t first_event = events_.size();
      DiskRecord record = disk.record;
      bool has_changed = update_risk(disk, record);
      has_changed |= update_incident_time(record);
      if (record.is_flagged() && !record.is_lost() && controller_.check_reconciled()) {
        update_drain_state(record);
      }
      if (!has_changed && events_.size() == first_event) continue;
      add_guarded_change(transaction, state_, encode_record(make_disk_key(record.id), record));
      for (const EventRecord& event : std::span(events_).subspan(first_event)) {
        transaction.changes.push_back(encode_event(event.kind, event.disk, event.message));
      }
    }
    return transaction;
  }

  void add_event(std::string kind, const DiskRecord& record, std::string message) {
    events_.push_back({.kind = std::move(kind), .disk = record.id, .message = std::move(message)});
  }

  void update_drain_state(DiskRecord& record) {
    const bool is_empty = state_.get_disk_extents(record.id).empty();
    if (is_empty && may_hold_unrecorded_copies(fleet_, state_, record.id)) return;
    if (std::exchange(record.is_drain_recorded, is_empty) == is_empty) return;
    record.is_refilled = !is_empty;
    if (is_empty) {
      add_event("drained", record, "the map records no copy on the disk");
    } else {
      // EntryCommitter records this itself for a move, so that it precedes the data.
      add_event("refilled", record, "draining again: a new extent had no other target");
    }
  }

  /// Returns true if the history in `record` has changed.
  bool update_risk(const FleetDisk& disk, DiskRecord& record) {
    const DiskReport& report = disk.report;
    // A pushed score needs no report of the disk.
    const bool is_reporting = record.is_online() && fleet_.is_responsive(disk);
    if (!is_reporting && (record.is_lost() || record.external_risk < kFlagRisk)) return false;
    const bool has_changed = is_reporting && report.health &&
                             update_history(record.health, *report.health, report.statistics.faults,
                                            report.fault_intervals);
    if (has_changed) update_firmware(disk.record.health.latest, record);
    if (record.is_flagged() || (!has_changed && !disk.risk.is_flagged)) return has_changed;
    const RiskAssessment risk = assess_disk(record, fleet_.get_risk_context(disk));
    if (risk.is_flagged) {
      record.drain_cause = DrainCause::risk_score;
      add_event("flagged", record,
                fmt::format("risk={:.2f}: {}", risk.risk, fmt::join(risk.reasons, "; ")));
    }
    return has_changed;
  }

  /// A recorded firmware that differs from the `previous` telemetry was configured, and stays.
  void update_firmware(const HealthSample& previous, DiskRecord& record) {
    const HealthSample& latest = record.health.latest;
    if (record.firmware.empty()) {
      record.model = latest.model;
      record.firmware = latest.firmware;
    } else if (record.firmware == previous.firmware && record.firmware != latest.firmware) {
      add_event("firmware", record, fmt::format("from {} to {}", record.firmware, latest.firmware));
      set_firmware(record, latest.firmware);
    }
  }

  /// Returns true if `record` has changed.
  bool update_incident_time(DiskRecord& record) const {
    if (!record.is_flagged() && !record.is_lost()) {
      return std::exchange(record.incident_time, std::nullopt).has_value();
    }
    if (record.incident_time) return false;
    // A map of format 1 has no time for its removed disks, which may have left years ago.
    const bool is_recent =
        record.presence != DiskPresence::removed ||
        std::ranges::any_of(state_.get_events(), [&](const auto& event) {
          return event.second.disk == record.id && event.second.time > get_wall_time() - 24h;
        });
    record.incident_time = is_recent ? get_wall_time() : WallTime();
    return true;
  }

  ControllerState& controller_;
  const Fleet& fleet_;
  const MapState& state_;
  size_t next_index_ = 0;
  std::vector<EventRecord> events_;
};

}  // namespace

Task<void> supervise_risk(ControllerState& controller) {
  co_await RiskSupervisor(controller).run();
}

}  // namespace evac
