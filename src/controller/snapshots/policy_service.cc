#include "controller/snapshots/policy_service.h"

#include "config/units.h"
#include "controller/snapshots/snapshot_creator.h"
#include "controller/snapshots/snapshot_update.h"
#include "map/names.h"
#include "map/snapshot_creation.h"
#include "map/snapshots.h"

namespace evac {
namespace {

/// Leaves room for "-YYYYMMDDTHHMMSSZ".
constexpr size_t kMaximumPolicyNameLength = kMaximumSnapshotNameLength - 17;
constexpr size_t kMaximumPolicyCount = 8;
/// The names of a policy's snapshots have this resolution.
constexpr Duration kMinimumPolicyPeriod = 1s;

Result<void> validate_policy(const SetSnapshotPolicyRequest& request) {
  EVAC_TRY(validate_name("policy", request.name, kMaximumPolicyNameLength));
  if (request.period == 0s) return {};
  EVAC_TRY(validate_snapshot_options(request.options));
  EVAC_TRY(validate_snapshot_options({.keep_duration = request.period}));
  if (request.period < kMinimumPolicyPeriod) {
    return make_error(ErrorCode::invalid_argument, "period={} is below the minimum of {}",
                      format_exact_duration(request.period),
                      format_exact_duration(kMinimumPolicyPeriod));
  }
  if (request.options.keep_duration > 0s) return {};
  return make_error(ErrorCode::invalid_argument,
                    "a snapshot every {} that never expires would exceed the maximum of {} "
                    "snapshots",
                    format_exact_duration(request.period), kMaximumBoundaryCount);
}

/// Returns the most snapshots that `policies` keep at one time.
uint64_t count_scheduled_snapshots(const std::vector<SnapshotPolicy>& policies) {
  uint64_t count = 0;
  for (const SnapshotPolicy& policy : policies) {
    const Duration lifetime = std::max(policy.options.keep_duration, policy.options.lock_duration);
    count += lifetime / policy.period + 1;
  }
  return count;
}

Result<void> apply_policy(VolumeRecord& volume, const SetSnapshotPolicyRequest& request) {
  std::vector<SnapshotPolicy>& policies = volume.snapshots.policies;
  const bool is_for_group = volume.name != request.target;
  auto policy = std::ranges::find(policies, request.name, &SnapshotPolicy::name);
  if (policy != policies.end() && policy->is_for_group != is_for_group) {
    return make_error(ErrorCode::already_exists, "policy '{}' belongs to '{}'", request.name,
                      is_for_group ? volume.name : volume.snapshots.group);
  }
  if (request.period == 0s) {
    if (policy != policies.end()) policies.erase(policy);
    return {};
  }
  EVAC_TRY(check_snapshot_support(volume, request.options));
  const uint64_t former_count = count_scheduled_snapshots(policies);
  if (policy == policies.end()) {
    if (policies.size() >= kMaximumPolicyCount) {
      return make_error(ErrorCode::invalid_argument, "volume '{}' has the maximum of {} policies",
                        volume.name, kMaximumPolicyCount);
    }
    policy = policies.insert(policy, {request.name, is_for_group});
  }
  if (std::exchange(policy->period, request.period) != request.period) {
    policy->start_time = get_wall_time();
  }
  policy->options = request.options;
  // The policies of release 0.4 can exceed the maximum, and are then shortened one at a time.
  const uint64_t count = count_scheduled_snapshots(policies);
  if (count <= std::max<uint64_t>(kMaximumBoundaryCount, former_count)) return {};
  return make_error(ErrorCode::invalid_argument,
                    "the policies of volume '{}' would keep snapshot_count={} together, which "
                    "exceeds the maximum of {}; keep the frequent snapshots for a shorter time",
                    volume.name, count, kMaximumBoundaryCount);
}

/// Returns the volumes in the trash that return to `group` when they are restored.
std::vector<VolumeRecord> list_trashed_members(const MapState& state, const std::string& group) {
  std::vector<VolumeRecord> volumes;
  for (const auto& [id, volume] : state.get_volumes()) {
    if (volume.state == VolumeState::trashed && volume.snapshots.group == group)
      volumes.push_back(volume);
  }
  return volumes;
}

/// A policy of `volume` with the same name stays.
void copy_group_policies(const VolumeRecord& member, VolumeRecord& volume) {
  std::vector<SnapshotPolicy>& policies = volume.snapshots.policies;
  for (const SnapshotPolicy& policy : member.snapshots.policies) {
    if (policy.is_for_group && policies.size() < kMaximumPolicyCount &&
        std::ranges::count(policies, policy.name, &SnapshotPolicy::name) == 0) {
      policies.push_back(policy);
    }
  }
}

Result<std::vector<VolumeRecord>> join_group(const MapState& state,
                                             const SetGroupRequest& request) {
  if (request.volumes.size() > kMaximumGroupVolumeCount) {
    return make_error(ErrorCode::invalid_argument, "volume_count={} exceeds the maximum of {}",
                      request.volumes.size(), kMaximumGroupVolumeCount);
  }
  if (state.find_volume(request.name) != nullptr) {
    return make_error(ErrorCode::already_exists, "a volume is named '{}'", request.name);
  }
  std::vector<VolumeRecord> volumes;
  std::set<VolumeId> ids;
  for (const std::string& name : request.volumes) {
    const VolumeRecord* volume = state.find_volume(name);
    if (volume == nullptr || volume->state != VolumeState::ready) {
      return make_error(ErrorCode::not_found, "volume '{}' does not exist", name);
    }
    EVAC_TRY(check_snapshot_support(*volume, {.allows_thin = true}));
    if (const std::string& group = volume->snapshots.group;
        !group.empty() && group != request.name) {
      return make_error(ErrorCode::already_exists, "volume '{}' is in group '{}'", name, group);
    }
    if (volume->snapshots.group.empty()) EVAC_TRY(check_not_secondary(*volume));
    if (ids.insert(volume->id).second) volumes.emplace_back(*volume).snapshots.group = request.name;
  }
  const std::vector<VolumeId> members = state.list_group_members(request.name);
  if (std::ranges::equal(members, ids)) return volumes;
  // `evac mirror start` gives a demoted group the members of its source.
  for (const VolumeId id : members) {
    const VolumeRecord& member = *state.find_volume(id);
    if (member.mirror.role != MirrorRole::demoted) {
      return make_error(ErrorCode::already_exists, "group '{}' already exists with other volumes",
                        request.name);
    }
    for (VolumeRecord& volume : std::span(volumes).first(ids.size()))
      copy_group_policies(member, volume);
    if (!ids.contains(id)) leave_group(volumes.emplace_back(member));
  }
  for (const VolumeRecord& volume : list_trashed_members(state, request.name))
    leave_group(volumes.emplace_back(volume));
  return volumes;
}

}  // namespace

PolicyService::PolicyService(ControllerState& controller, RpcServer& server)
    : controller_(controller) {
  server.add_method(*this, &PolicyService::set_policy);
  server.add_method(*this, &PolicyService::set_group);
}

Task<Result<EmptyResponse>> PolicyService::set_policy(const SetSnapshotPolicyRequest& request,
                                                      const RpcServer::Peer& peer) {
  EVAC_CO_TRY(validate_policy(request));
  co_return co_await commit_settings(
      controller_, peer,
      [&](const MapState& state, Transaction&) -> Result<std::vector<VolumeRecord>> {
        std::vector<VolumeRecord> volumes = EVAC_TRY(find_target_volumes(state, request.target));
        if (volumes.front().name != request.target)
          std::ranges::move(list_trashed_members(state, request.target),
                            std::back_inserter(volumes));
        for (VolumeRecord& volume : volumes) EVAC_TRY(apply_policy(volume, request));
        return volumes;
      });
}

Task<Result<EmptyResponse>> PolicyService::set_group(const SetGroupRequest& request,
                                                     const RpcServer::Peer& peer) {
  EVAC_CO_TRY(validate_name("group", request.name, kMaximumVolumeNameLength));
  co_return co_await commit_settings(
      controller_, peer,
      [&](const MapState& state, Transaction& transaction) -> Result<std::vector<VolumeRecord>> {
        const std::vector<VolumeId> members = state.list_group_members(request.name);
        if (request.volumes.empty()) {
          std::vector<VolumeRecord> volumes = list_trashed_members(state, request.name);
          std::ranges::for_each(volumes, leave_group);
          for (const VolumeId id : members) {
            EVAC_TRY(check_not_secondary(*state.find_volume(id)));
            leave_group(volumes.emplace_back(*state.find_volume(id)));
          }
          return volumes;
        }
        if (members.empty()) {
          // Conflicts with every other transaction that takes a name.
          add_guarded_change(transaction, state,
                             encode_record(kVolumeCounterKey, state.get_last_volume_id()));
        }
        return join_group(state, request);
      });
}

}  // namespace evac
