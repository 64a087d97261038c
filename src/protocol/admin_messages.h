#pragma once

#include <optional>
#include <string>
#include <vector>

#include "map/volume_reference.h"
#include "protocol/log_report.h"
#include "protocol/method.h"
#include "protocol/ownership_messages.h"
#include "protocol/store_statistics.h"

/// Requests from operators to controllers. Any controller serves them, and all are idempotent.
namespace evac {

/// Creating, growing and deleting a volume commit one map entry for each extent.
inline constexpr Duration kVolumeChangeTimeout = 2min;

struct CreateVolumeRequest {
  static constexpr Method kMethod = Method::create_volume;
  static constexpr size_t kPositionalFieldCount = 4;
  using Response = VolumeRecord;

  std::string name;
  uint64_t size_bytes = 0;
  bool is_shared = false;
  /// Random; equal in the retries of one request.
  Uuid creation_id;
  /// Absent for the cluster's defaults. A width of 1 disables striping.
  std::optional<uint32_t> stripe_width;
  std::optional<uint32_t> stripe_unit_blocks;
  bool is_reserved = false;
  /// Absent for the size that suits the volume and the disks.
  std::optional<uint32_t> extent_blocks;
  /// Makes the volume partial from the start.
  std::optional<VolumeTransfer> transfer;
  /// Absent for the cluster's default.
  DiskClass disk_class;
};

/// Changes the VolumeSettings of a volume. Absent fields keep their value.
struct ConfigureVolumeRequest {
  static constexpr Method kMethod = Method::configure_volume;
  static constexpr size_t kPositionalFieldCount = 6;
  using Response = VolumeRecord;

  VolumeId volume = VolumeId::none;
  VolumeReference reference;
  /// The VolumeSettings::revision that the sender has seen. A delayed duplicate thus undoes no
  /// later change.
  Revision settings_revision = Revision::none;
  std::optional<DiskKind> disk_class;
  std::optional<uint64_t> iops;
  std::optional<uint64_t> bytes_per_second;
};

struct GrowVolumeRequest {
  static constexpr Method kMethod = Method::grow_volume;
  static constexpr size_t kPositionalFieldCount = 2;
  using Response = VolumeRecord;

  VolumeId volume = VolumeId::none;
  uint64_t size_bytes = 0;
  std::optional<VolumeReference> reference;
};

struct DeleteVolumeRequest {
  static constexpr Method kMethod = Method::delete_volume;
  static constexpr size_t kPositionalFieldCount = 1;
  using Response = EmptyResponse;

  VolumeId volume = VolumeId::none;
  /// Evicts the owner instead of failing.
  bool is_forced = false;
  /// Bypasses the trash.
  bool is_purge = false;
  std::optional<VolumeReference> reference;
  /// That of the sender's lookup. The request can arrive long after its sender has given up, and
  /// must not delete what a later session has written.
  std::optional<Generation> last_claim;
  /// Random. The deletion fails unless the preparation with this id is pending.
  std::optional<Uuid> preparation_id;
  /// Only applies a DeletionEvent with `preparation_id`. A controller of 0.4 deletes the volume.
  bool is_preparation = false;
};

enum class DiskState : uint8_t { active = 0, draining = 1, drained = 2, offline = 3, failed = 4 };

/// Why a flash device does or does not take writes.
enum class FlashCondition : uint8_t {
  active = 0,
  /// Its ring is being read or formatted, or awaits the replay of the server's disks.
  starting = 1,
  /// It is slow, hangs, or has recently failed a request.
  stalled = 2,
  flagged = 3,
  offline = 4,
  failed = 5,
};

struct DiskSummary {
  static constexpr size_t kPositionalFieldCount = 9;

  bool is_stalled() const { return record.is_online() && service_time >= kDeviceDeadline; }
  bool is_removed() const { return record.presence == DiskPresence::removed; }
  /// The map records no copy on the disk, and its server stores none. Only the removal makes that
  /// permanent: until then, a drained disk can be refilled, and a failed one can return.
  bool is_safe_to_pull() const {
    return !is_map_outdated && extent_count == 0 && !record.is_unreconciled && !is_needed_holder &&
           (state == DiskState::drained || state == DiskState::failed);
  }

  DiskRecord record;
  DiskState state = DiskState::active;
  RiskAssessment risk;
  uint64_t used_bytes = 0;
  /// Extents whose map entry names the disk.
  uint64_t extent_count = 0;
  /// Totals since the disk's server started.
  uint64_t copied_block_count = 0;
  uint64_t client_request_count = 0;
  ObservedFaults faults;
  Duration service_time{};
  std::optional<WallTime> last_scrub_time;
  /// Reserved for volumes, and not yet written.
  uint64_t held_bytes = 0;
  /// The controller's map can be behind etcd, rolled back or incomplete.
  bool is_map_outdated = false;
  /// The disk is a former holder that can have the last copy of a lost block, or its write log can
  /// have acknowledged writes of another disk.
  bool is_needed_holder = false;
  /// The disk in service that has the drive, or the location, of this failed or removed one.
  DiskId successor = DiskId::none;
  LogReport log;
  /// Of a flash device.
  FlashCondition flash_condition = FlashCondition::active;
  std::optional<uint64_t> used_endurance_percent;
};

struct ListDisksRequest {
  static constexpr Method kMethod = Method::list_disks;
  static constexpr size_t kPositionalFieldCount = 0;
  struct Response {
    /// Sorted by id.
    std::vector<DiskSummary> disks;
  };

  /// Removed disks that are listed too.
  std::vector<DiskId> removed_disks;
  /// For monitoring, which must work without etcd.
  bool allows_outdated_map = false;
  /// Also lists the disks that were removed in the last seven days.
  bool includes_recent_removals = false;
  bool includes_log_devices = false;
};

enum class DiskAction : uint8_t {
  drain = 0,
  undrain = 1,
  remove = 2,
  /// The operator confirms that an offline disk is powered off or destroyed.
  mark_failed = 3,
};

/// Validates all disks before it changes any.
struct ChangeDisksRequest {
  static constexpr Method kMethod = Method::change_disks;
  using Response = EmptyResponse;

  DiskAction action = DiskAction::drain;
  std::vector<DiskId> disks;
  /// Marks disks as failed even if they can hold the last copies of an extent, and removes them
  /// even if an absent disk can need their write log.
  bool is_forced = false;
};

struct ExternalRisk {
  DiskId disk = DiskId::none;
  /// A score in 0..1 from the operator's own model; absent to withdraw it.
  std::optional<double> risk;
};

/// Validates all scores before it changes any. After a transient error, some may have been set.
struct SetDiskRiskRequest {
  static constexpr Method kMethod = Method::set_disk_risk;
  static constexpr size_t kPositionalFieldCount = 1;
  using Response = EmptyResponse;
  /// A request for a whole fleet takes hundreds of commits.
  static constexpr Duration kTimeout = 60s;

  /// Each disk at most once.
  std::vector<ExternalRisk> scores;
  /// For the audit log: the HTTP client that has pushed the scores.
  ClientIdentity client;
  /// A single score is part of a list too, so a removed disk is skipped.
  bool is_list = false;
};

/// Absent fields keep their value.
struct UpdateSettingsRequest {
  static constexpr Method kMethod = Method::update_settings;
  using Response = Settings;

  std::optional<bool> is_evacuation_paused;
  std::optional<bool> is_rebalancing_enabled;
  std::optional<double> latency_ratio;
  std::optional<Duration> grace_period;
  std::optional<Duration> scrub_period;
};

enum class ClusterHealth : uint8_t { ok = 0, degraded = 1, critical = 2 };

enum class CheckSeverity : uint8_t { info = 0, degraded = 1, critical = 2 };

/// A condition that an operator should know about; see docs/operations/monitoring.md.
struct HealthCheck {
  std::string code;
  CheckSeverity severity = CheckSeverity::info;
  std::string message;
  std::string action;
};

/// The disks of one model and firmware.
struct BatchStatus {
  static constexpr size_t kPositionalFieldCount = 10;

  std::string model;
  std::string firmware;
  /// Of the disks that are neither failed nor removed.
  uint32_t disk_count = 0;
  uint32_t flagged_count = 0;
  uint64_t capacity_bytes = 0;
  /// The most copies of one extent that the batch should hold.
  uint32_t copy_limit = 0;
  bool is_suspect = false;
  /// The extents that the loss of the batch would leave with one copy, and with none.
  uint64_t extents_with_two_copies = 0;
  uint64_t extents_with_all_copies = 0;
  /// The data in the latter, estimated from the mean size of the batch's extents.
  uint64_t bytes_with_all_copies = 0;
};

/// The time that the client latencies of a ClusterStatus cover.
inline constexpr Duration kLatencyWindow = 5s;

/// All sizes count one copy of the data; see docs/operations/capacity.md.
struct CapacityStatus {
  bool can_absorb_storm() const { return is_within(storm_limit_bytes); }
  bool can_absorb_rack_loss() const { return is_within(rack_loss_limit_bytes); }
  /// A limit of 0 means that fewer than three servers would remain.
  bool is_within(uint64_t byte_count) const { return byte_count > 0 && stored_bytes <= byte_count; }

  /// Includes the space that reserved volumes have not written.
  uint64_t stored_bytes = 0;
  uint64_t limit_bytes = 0;
  /// The most data with which the `storm_disk_count` largest disks can drain.
  uint64_t storm_limit_bytes = 0;
  uint64_t storm_disk_count = 0;
  /// The most data with which `largest_rack` can be repaired without the clients' space.
  uint64_t rack_loss_limit_bytes = 0;
  std::string largest_rack;
  /// The mean over about `growth_window`; unset in the first minute.
  std::optional<double> growth_bytes_per_day;
  Duration growth_window{};
  /// Unset unless that growth reaches `limit_bytes` within ten years.
  std::optional<Duration> time_until_full;
};

/// The disks of one kind, and the volumes of that class.
struct ClassStatus {
  static constexpr size_t kPositionalFieldCount = 5;

  DiskKind kind = DiskKind::hdd;
  /// Without failed and removed disks.
  uint64_t disk_count = 0;
  /// Without the growth.
  CapacityStatus capacity;
  uint64_t extents_blocked = 0;
  /// Extents with a copy on a disk of the other kind.
  uint64_t extents_misplaced = 0;
};

struct ClusterStatus {
  static constexpr size_t kPositionalFieldCount = 16;

  ClusterHealth health = ClusterHealth::ok;
  uint32_t min_copies = 0;
  uint64_t extent_count = 0;
  /// Extents with fewer than three available copies.
  uint64_t extents_degraded = 0;
  uint64_t extents_at_risk = 0;
  uint64_t extents_blocked = 0;
  /// Why extents are blocked, and the capacity whose addition would unblock them.
  std::string blocked_reason;
  uint64_t blocked_bytes = 0;
  uint64_t moves_active = 0;
  uint64_t cutovers_total = 0;
  uint64_t blocks_moved_total = 0;
  /// Client p99 over kLatencyWindow, with failed and waiting requests; zero without traffic.
  Duration read_p99{};
  Duration write_p99{};
  /// Name of the elected controller; empty if there is none.
  std::string leader;
  Settings settings;
  Revision revision = Revision::none;
  /// Most severe first.
  std::vector<HealthCheck> checks;
  std::vector<BatchStatus> batches;
  /// Where `blocked_bytes` is needed.
  std::vector<RackShortfall> rack_shortfalls;
  /// Among the requests of `read_p99` and `write_p99`.
  uint64_t failed_request_count = 0;
  uint64_t waiting_request_count = 0;
  CapacityStatus capacity;
  /// The kinds that have disks or misplaced extents.
  std::vector<ClassStatus> classes;
};

struct GetStatusRequest {
  static constexpr Method kMethod = Method::get_status;
  static constexpr size_t kPositionalFieldCount = 0;
  using Response = ClusterStatus;

  /// The status has to explain an outage of etcd. A sender that bases a decision on it clears this.
  bool allows_outdated_map = true;
};

struct EvacuationPlan {
  static constexpr size_t kPositionalFieldCount = 9;

  struct Target {
    DiskId disk = DiskId::none;
    uint64_t byte_count = 0;
    /// The used share of the disk after the drain.
    double fill_level = 0;
  };

  /// The disks to drain, and what they hold.
  std::vector<DiskId> disks;
  uint64_t byte_count = 0;
  uint64_t extent_count = 0;
  /// Extents with two or more copies on `disks`.
  uint64_t at_risk_extent_count = 0;
  std::vector<Target> targets;
  /// The time that the copies to `targets` take at `bytes_per_second_per_disk`.
  Duration duration{};
  double bytes_per_second_per_disk = 0;
  /// Extents that would keep a flagged copy, and the capacity whose addition would unblock them.
  uint64_t blocked_extent_count = 0;
  uint64_t shortfall_bytes = 0;
  std::vector<RackShortfall> rack_shortfalls;
  /// False until the cluster has completed a move.
  bool is_rate_measured = false;
};

/// Predicts the drain of the flagged disks together with `disks`.
struct PlanEvacuationRequest {
  static constexpr Method kMethod = Method::plan_evacuation;
  using Response = EvacuationPlan;

  std::vector<DiskId> disks;
};

struct ListEventsRequest {
  static constexpr Method kMethod = Method::list_events;
  struct Response {
    /// Oldest first.
    std::vector<EventRecord> events;
  };
};

}  // namespace evac
