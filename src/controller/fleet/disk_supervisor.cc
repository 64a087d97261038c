#include "controller/fleet/disk_supervisor.h"

#include "base/log.h"
#include "controller/fleet/maintenance_windows.h"
#include "protocol/heartbeat_timing.h"

namespace evac {
namespace {

constexpr size_t kSupervisedDisksPerRound = 4096;

constexpr size_t kMaximumEvents = 10000;
/// The record of a disk and up to three events.
constexpr size_t kChangesPerDisk = 4;
/// These hold the disks of a rack, so that its loss or return takes one round trip to etcd.
constexpr size_t kConcurrentDiskCommits = 16;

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
      co_await build_batches();
      if (batches_.back().transaction.changes.empty()) batches_.pop_back();
      if (batches_.empty()) {
        is_backlogged = false;
        continue;
      }
      // A failed change is built again from the state that it then finds.
      const Result<void> result =
          co_await run_concurrently(batches_.size(), kConcurrentDiskCommits,
                                    [&](size_t index) { return commit_batch(batches_[index]); });
      is_backlogged = result && batches_.size() == kConcurrentDiskCommits;
    }
  }

 private:
  struct Batch {
    bool is_full() const {
      return transaction.changes.size() + kChangesPerDisk > Transaction::kMaximumSize;
    }

    Transaction transaction;
    std::vector<EventRecord> log_events;
  };

  Task<Result<void>> commit_batch(Batch& batch) {
    EVAC_CO_TRY(co_await controller_.cache.commit(std::move(batch.transaction)));
    for (const EventRecord& event : batch.log_events) {
      log_message(LogLevel::info, "disk event: kind={} disk={} detail={}", event.kind, event.disk,
                  event.message);
    }
    co_return {};
  }

  Task<void> build_batches() {
    const MapState& state = controller_.get_map();
    batches_.assign(1, {});
    countdown_.add_changes(state, batches_.back().transaction);
    // A restart of the controllers extends a grace period by up to this much.
    const Duration balance_step = std::max<Duration>(state.get_settings().grace_period / 10, 5s);
    LoopSlicer slicer(kSupervisedDisksPerRound);
    for (size_t index = 0; index < fleet_.get_disks().size(); ++index) {
      if (slicer.add_steps(1)) co_await yield_round();
      const FleetDisk& disk = fleet_.get_disks()[index];
      if (batches_.back().is_full()) {
        if (batches_.size() == kConcurrentDiskCommits) break;
        batches_.emplace_back();
      }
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
      Transaction& transaction = batches_.back().transaction;
      add_guarded_change(transaction, state, encode_record(make_disk_key(record.id), record));
      transaction.changes.insert(transaction.changes.end(), events_.begin(), events_.end());
    }
    Transaction& transaction = batches_.back().transaction;
    size_t event_count = state.get_events().size();
    for (auto event = state.get_events().begin();
         event_count-- > kMaximumEvents && transaction.changes.size() < Transaction::kMaximumSize;
         ++event) {
      add_guarded_change(transaction, state, {event->first});
    }
  }

  void add_event(const std::string& kind, const DiskRecord& record, const std::string& message) {
    batches_.back().log_events.push_back({.kind = kind, .disk = record.id, .message = message});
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
  std::vector<Batch> batches_;
};

}  // namespace

Task<void> supervise_disks(ControllerState& controller) {
  co_await DiskSupervisor(controller).run();
}

}  // namespace evac
