#include "controller/fleet/disk_supervisor.h"

#include "base/log.h"

namespace evac {
namespace {

constexpr Duration kHeartbeatTimeout = 1500ms;
/// A shard whose connection closed reconnects within milliseconds if it is alive.
constexpr Duration kDisconnectedSilence = 500ms;

/// A disk is slow if its service time exceeds both the minimum and a multiple of the reference.
constexpr Duration kMinimumSlowServiceTime = 40ms;
constexpr int kSlowFactor = 8;
constexpr Duration kSlowConfirmationTime = 600ms;
constexpr Duration kRecoveryConfirmationTime = 2s;

constexpr size_t kDisksPerRound = 1024;

constexpr size_t kMaximumEvents = 10000;
/// The record of a disk and up to three events.
constexpr size_t kChangesPerDisk = 4;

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
    const Duration slow_threshold = compute_slow_threshold();
    Transaction transaction;
    pending_log_events_.clear();
    LoopSlicer slicer(kDisksPerRound);
    for (size_t index = 0; index < fleet_.get_disks().size(); ++index) {
      if (slicer.add_steps(1)) co_await yield_round();
      const FleetDisk& disk = fleet_.get_disks()[index];
      if (transaction.changes.size() + kChangesPerDisk > Transaction::kMaximumSize) break;
      if (disk.record.is_lost()) continue;
      if (is_steady(disk, slow_threshold)) continue;
      DiskRecord record = disk.record;
      events_.clear();
      update_presence(disk, record);
      if (record.is_online() && fleet_.is_responsive(disk)) {
        update_slowness(disk, slow_threshold, record);
      }
      if (events_.empty()) continue;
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

  /// True if the disk's record needs no change.
  bool is_steady(const FleetDisk& disk, Duration slow_threshold) const {
    return fleet_.is_writable(disk) && disk.report.statistics.service_time <= slow_threshold &&
           !suspicions_.contains(disk.record.id);
  }

  void add_event(const std::string& kind, const DiskRecord& record, const std::string& message) {
    pending_log_events_.push_back({.kind = kind, .disk = record.id, .message = message});
    events_.push_back(encode_event(kind, record.id, message));
  }

  void update_presence(const FleetDisk& disk, DiskRecord& record) {
    const RpcServer::Peer& peer = disk.session->peer;
    const Duration silence = fleet_.get_silence(disk);
    const Duration timeout = peer && !peer->is_connected ? kDisconnectedSilence : kHeartbeatTimeout;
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

  /// Load slows down at least the three servers that a write goes to, so the reference is the
  /// third slowest server, or in a large fleet the one at the 90th percentile.
  Duration compute_slow_threshold() const {
    boost::unordered_flat_map<uint32_t, Duration> server_times;
    for (const FleetDisk& disk : fleet_.get_disks()) {
      if (!fleet_.is_available(disk)) continue;
      Duration& time = server_times[disk.server_number];
      time = std::max(time, disk.report.statistics.service_time);
    }
    std::vector<Duration> times;
    for (const auto& [server, time] : server_times) times.push_back(time);
    const size_t rank = std::max(kReplicaCount - 1, times.size() / 10);
    if (rank >= times.size()) return Duration::max();
    std::ranges::sort(times, std::greater());
    return std::max(kMinimumSlowServiceTime, kSlowFactor * times[rank]);
  }

  void update_slowness(const FleetDisk& disk, Duration threshold, DiskRecord& record) {
    const Duration service_time = disk.report.statistics.service_time;
    const bool is_slow = service_time > (record.is_slow ? threshold / 2 : threshold);
    if (is_slow == record.is_slow) {
      suspicions_.erase(record.id);
      return;
    }
    // An idle disk repeats its last service time, which confirms nothing.
    Suspicion& suspicion =
        suspicions_.try_emplace(record.id, get_now(), service_time).first->second;
    const Duration confirmation_time = is_slow ? kSlowConfirmationTime : kRecoveryConfirmationTime;
    if (get_now() < suspicion.start_time + confirmation_time) {
      suspicion.service_time = service_time;
      return;
    }
    if (is_slow && service_time == suspicion.service_time) return;
    record.is_slow = is_slow;
    add_event(is_slow ? "slow" : "online", record,
              fmt::format("service_time={:.1f}ms", to_seconds(service_time) * 1000));
  }

  /// An observation that disagrees with the recorded value of `is_slow`.
  struct Suspicion {
    TimePoint start_time;
    Duration service_time;
  };

  ControllerState& controller_;
  const Fleet& fleet_;
  std::map<DiskId, Suspicion> suspicions_;
  std::vector<KeyValue> events_;
  std::vector<EventRecord> pending_log_events_;
};

}  // namespace

Task<void> supervise_disks(ControllerState& controller) {
  co_await DiskSupervisor(controller).run();
}

}  // namespace evac
