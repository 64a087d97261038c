#pragma once

#include "controller/fleet/fleet.h"
#include "controller/recovery/confirmation_rule.h"
#include "controller/recovery/copy_ranking.h"
#include "protocol/shard_messages.h"

namespace evac {

/// Compares the map with what the shards report about their disks, which shows whether it was lost
/// or rolled back; see docs/operations/map-recovery.md.
class RecoveryMonitor {
 public:
  /// A disk whose registration waits for a reconciliation.
  struct WaitingDisk {
    /// The fields that the registration determines.
    DiskRecord record;
    TimePoint report_time;
    HistoryPosition position;
    bool is_log_device = false;
  };

  /// Sums over the recent reports of all shards.
  struct Census {
    /// The other cluster that most disks belong to.
    ForeignDisk foreign_cluster;
    size_t foreign_disk_count = 0;
    size_t undescribed_disk_count = 0;
    /// Copies of extents that the map does not account for, and records that it has missed.
    size_t unknown_extent_count = 0;
    /// The map has no volume and half of the disks belong to `foreign_cluster`, or it is recovering
    /// and most do.
    bool is_map_foreign = false;
  };

  /// `has_observed_rebuild` is the result of MapCache::has_observed_rebuild for the previous cache.
  RecoveryMonitor(MapCache& cache, const Fleet& fleet, bool has_observed_rebuild);

  /// Keeps the census current.
  Task<void> run();

  /// Fails while the disks may not register. Reports a rollback if one has seen another history.
  Task<Result<void>> check_registration(const RegisterDisksRequest& request);
  /// True if the map serves, and its state includes the shard's view.
  bool includes_view(const HeartbeatRequest& request) const;
  /// For a request that fails `includes_view`, returns ErrorCode::conflict if the shard has to
  /// register again. Reports a rollback if the shard has seen another history.
  Task<Error> diagnose_view(const HeartbeatRequest& request);
  void record_heartbeat(const HeartbeatRequest& request);
  /// Precondition: `includes_view(request)`. Reports a rollback if a disk holds writes that the
  /// map's rebuild has missed.
  void record_confirmation(const HeartbeatRequest& request);
  /// Returns a retry hint until the running shards have confirmed the map's history. They would
  /// otherwise serve a client that has opened a volume by its name in a rolled-back map.
  Result<void> check_confirmed() const { return cache_.check_confirmed(); }
  /// Returns the silent servers if too few have confirmed the map, and it records disks as offline.
  std::vector<std::string> list_awaited_servers() const;
  /// True if this controller has confirmed the map, or has seen a renewal of a leader that had.
  bool has_confirmed_history() const { return cache_.is_confirmed() || has_confirmed_leader_; }

  const Census& get_census() const { return census_; }
  /// Includes paths without a readable disk, whose `uuid` is zero.
  std::vector<DiskRecord> list_waiting_disks() const;
  CopyRanking rank_waiting_disks() const;
  /// When the latest of the waiting disks appeared.
  TimePoint get_arrival_time() const { return arrival_time_; }

 private:
  struct ShardReport {
    /// By path, or by index if the report is from a heartbeat.
    std::map<std::string, ForeignDisk> foreign_disks;
    size_t undescribed_disk_count = 0;
    size_t unknown_extent_count = 0;
    TimePoint time;
  };

  void record_waiting_disks(const RegisterDisksRequest& request);
  /// Precondition: the cache has caught up by a commit since `witness` reported `position` and
  /// `revision`.
  Result<void> verify_history(HistoryPosition position, Revision revision,
                              std::string_view witness);
  void update_census();
  ConfirmationTally tally_confirmations() const;

  MapCache& cache_;
  const Fleet& fleet_;
  bool has_observed_rebuild_;
  bool has_confirmed_leader_ = false;
  /// By server and path.
  std::map<std::pair<std::string, std::string>, WaitingDisk> waiting_disks_;
  TimePoint arrival_time_;
  /// By shard instance. Omits the shards that have nothing to report.
  std::map<Uuid, ShardReport> reports_;
  std::set<DiskId> confirming_disks_;
  std::set<std::string> confirming_servers_;
  TimePoint first_confirmation_time_;
  /// Limits the rate of `tally_confirmations`, which visits every disk.
  TimePoint next_evaluation_time_;
  uint64_t heartbeat_count_ = 0;
  bool is_diagnosing_ = false;
  Census census_;
};

}  // namespace evac
