#include "controller/snapshots/snapshot_checks.h"

#include "controller/name_list.h"
#include "map/snapshots.h"
#include "runtime/runtime.h"

namespace evac {
namespace {

/// The time that a creation may take beyond the wait for a silent writer.
constexpr Duration kCreationAllowance = 30s;

bool is_policy_overdue(const SnapshotPolicy& policy, WallTime now) {
  const WallTime since = std::max(policy.start_time, policy.last_success_time.value_or(WallTime()));
  return now - since > 2 * policy.period + (policy.last_error.empty()
                                                ? policy.options.writer_timeout + kCreationAllowance
                                                : 0s) ||
         (!policy.last_success_time && !policy.last_error.empty());
}

bool is_mirror_lagging(const VolumeRecord& volume, WallTime now) {
  const MirrorProgress& progress = volume.mirror.progress;
  const SnapshotRecord* last = find_snapshot(volume, volume.mirror.last_snapshot);
  if (!progress.last_error.empty()) return true;
  const Duration maximum_lag = 2 * progress.source_period + kCreationAllowance;
  if (last == nullptr) return now - volume.mirror.start_time > maximum_lag;
  return progress.source_period > 0s && now - last->creation_time > maximum_lag;
}

}  // namespace

void check_snapshots(const MapState& state, std::vector<HealthCheck>& checks) {
  std::vector<std::string> overdue_names;
  std::vector<std::string> growing_names;
  std::vector<std::string> partial_names;
  std::vector<std::string> lagging_names;
  const WallTime now = get_wall_time();
  for (const auto& [id, volume] : state.get_volumes()) {
    if (volume.state != VolumeState::ready) continue;
    if (volume.mirror.role == MirrorRole::secondary) {
      if (is_mirror_lagging(volume, now)) lagging_names.push_back(volume.name);
    } else if (volume.transfer) {
      partial_names.push_back(volume.name);
    }
    if (volume.mirror.role != MirrorRole::primary) continue;
    const std::vector<SnapshotPolicy>& policies = volume.snapshots.policies;
    if (std::ranges::any_of(policies, [&](const SnapshotPolicy& policy) {
          return is_policy_overdue(policy, now);
        })) {
      overdue_names.push_back(volume.name);
    }
    if (std::ranges::any_of(policies, &SnapshotPolicy::has_high_growth)) {
      growing_names.push_back(volume.name);
    }
  }
  const auto add_check = [&](const char* code, CheckSeverity severity,
                             const std::vector<std::string>& names, std::string_view condition,
                             const char* action) {
    if (names.empty()) return;
    checks.push_back(
        {code, severity,
         fmt::format("{} volumes {}: {}", names.size(), condition, summarize_names(names)),
         action});
  };
  add_check("snapshot_overdue", CheckSeverity::degraded, overdue_names,
            "have missed a scheduled snapshot",
            "Resolve the error in `evac snapshot policy list`.");
  add_check("snapshot_growth", CheckSeverity::info, growing_names,
            "have had over half of their data overwritten in one period of a policy",
            "If no application explains it, lock an earlier snapshot with `evac snapshot lock`.");
  add_check("mirror_lagging", CheckSeverity::degraded, lagging_names,
            "lag behind the snapshots of their source",
            "Resolve the error in `evac mirror status`, or check the source's policies and the "
            "gateways.");
  add_check("volume_partial", CheckSeverity::degraded, partial_names,
            "are partial, and cannot be opened",
            "Unless its command is still running, repeat it; `evac volume show NAME` prints it.");
}

}  // namespace evac
