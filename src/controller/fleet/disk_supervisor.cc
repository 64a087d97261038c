#include "controller/fleet/disk_supervisor.h"

#include "base/log.h"
#include "controller/fleet/maintenance_windows.h"
#include "protocol/heartbeat_timing.h"

namespace evac {
namespace {

constexpr size_t kSupervisedDisksPerRound = 1024;

constexpr size_t kMaximumEvents = 10000;
/// The record of a disk and up to three events.
constexpr size_t kChangesPerDisk = 4;

/// A disk that is recorded as nearly full must free a quarter of its margin to lose that state.
bool is_nearly_full(const FleetDisk& disk) {
  const StoreUsage& usage = disk.report.usage;
  if (usage.capacity_bytes == 0) return disk.record.is_nearly_full;
  return usage.is_nearly_full(disk.record.is_nearly_full ? usage.get_fullness_margin() / 4 : 0);
}

class DiskSupervisor {
 public:
  explicit DiskSupervisor(ControllerState& controller)
      : controller_(controller), fleet_(controller.fleet) {}

  Task<void> run() {
    for (bool is_backlogged = false;;) {
      if (!is_backlogged) co_await sleep_for(Fleet::kTickInterval);
      Transaction transaction = co_await build_transaction();
      is_backlogged = transaction.changes.size() + kChangesPerDisk > Transaction::kMaximumSize;
      if (transaction.changes.empty()) continue;
      // A failed change is built again from the state that it then finds.
      if (co_await controller_.cache.commit(std::move(transaction))) {
        for (const EventRecord& event : pending_log_events_) {
          log_message(LogLevel::info, "disk event: kind={} disk={} detail={}", event.kind,
                      event.disk, event.message);
        }
      } else {
        is_backlogged = false;
      }
    }
  }

 private:
  Task<Transaction> build_transaction() {
    const MapState& state = controller_.get_map();
    Transaction transaction;
    pending_log_events_.clear();
    countdown_.add_changes(state, transaction);
    // A restart of the controllers extends a grace period by up to this much.
    const Duration balance_step = std::max<Duration>(state.get_settings().grace_period / 10, 5s);
    LoopSlicer slicer(kSupervisedDisksPerRound);
    for (size_t index = 0; index < fleet_.get_disks().size(); ++index) {
      if (slicer.add_steps(1)) co_await yield_round();
      const FleetDisk& disk = fleet_.get_disks()[index];
      if (transaction.changes.size() + kChangesPerDisk > Transaction::kMaximumSize) break;
      if (disk.record.is_lost()) continue;
      const bool is_fullness_outdated = is_nearly_full(disk) != disk.record.is_nearly_full;
      if (fleet_.is_writable(disk) && !is_fullness_outdated) continue;
      DiskRecord record = disk.record;
      record.is_nearly_full = is_nearly_full(disk);
      events_.clear();
      update_presence(disk, record);
      if (record.is_online() && fleet_.is_responsive(disk)) {
        update_slowness(disk, record);
      }
      record.absence_balance = disk.history.get_absence_balance();
      if (events_.empty() && !is_fullness_outdated &&
          abs(record.absence_balance - disk.record.absence_balance) < balance_step)
        continue;
      add_guarded_change(transaction, state, encode_record(make_disk_key(record.id), record));
      transaction.changes.insert(transaction.changes.end(), events_.begin(), events_.end());
    }
    size_t event_count = state.get_events().size();
    for (auto event = state.get_events().begin();
         event_count-- > kMaximumEvents && transaction.changes.size() < Transaction::kMaximumSize;
         ++event) {
      add_guarded_change(transaction, state, {event->first});
    }
    co_return transaction;
  }

  void add_event(const std::string& kind, const DiskRecord& record, const std::string& message) {
    pending_log_events_.push_back({.kind = kind, .disk = record.id, .message = message});
    events_.push_back(encode_event(kind, record.id, message));
  }

  void update_presence(const FleetDisk& disk, DiskRecord& record) {
    const RpcServer::Peer& peer = disk.session->peer;
    const Duration silence = fleet_.get_silence(disk);
    Duration timeout =
        peer && !peer->is_connected ? kDisconnectedHeartbeatTimeout : kHeartbeatTimeout;
    if (fleet_.get_detector().is_isolated()) timeout = kIsolatedHeartbeatTimeout;
    if (disk.report.has_failed) {
      record.presence = DiskPresence::failed;
      add_event("failed", record, "its server reports the device as dead");
    } else if (record.is_online() && fleet_.is_warmed_up() && silence >= timeout) {
      record.presence = DiskPresence::offline;
      add_event("offline", record, fmt::format("server={} sends no heartbeat", record.server));
    } else if (!record.is_online() && fleet_.is_responsive(disk)) {
      record.presence = DiskPresence::online;
      add_event("online", record, fmt::format("server={} sends heartbeats again", record.server));
    }
  }

  void update_slowness(const FleetDisk& disk, DiskRecord& record) {
    if (std::exchange(record.is_slow, fleet_.is_slow(disk)) == fleet_.is_slow(disk)) return;
    add_event(record.is_slow ? "slow" : "online", record,
              fmt::format("service_time={:.1f}ms absence_balance={:.0f}s",
                          to_seconds(disk.report.statistics.service_time) * 1000,
                          to_seconds(disk.history.get_absence_balance())));
  }

  WindowCountdown countdown_;
  ControllerState& controller_;
  const Fleet& fleet_;
  std::vector<KeyValue> events_;
  std::vector<EventRecord> pending_log_events_;
};

}  // namespace

Task<void> supervise_disks(ControllerState& controller) {
  co_await DiskSupervisor(controller).run();
}

}  // namespace evac
