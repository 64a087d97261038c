#include "controller/fleet/failure_domains.h"

#include <cmath>
#include <set>

#include "controller/fleet/disk_risk.h"
#include "runtime/runtime.h"

namespace evac {
namespace {

constexpr double kElevatedRisk = 0.1;
constexpr Duration kFirmwareRolloutPeriod = 7 * 24h;

/// A batch is suspect while some window within the suspicion period has too many incidents.
constexpr Duration kIncidentWindow = 7 * 24h;
constexpr Duration kSuspicionPeriod = 30 * 24h;
/// The share of a sound batch that may have an incident within one window: 26% a year.
constexpr double kNormalIncidentShare = 0.005;
/// Standard deviations above the expected number of incidents.
constexpr double kSuspicionThreshold = 4;

uint32_t intern_name(std::map<std::string, uint32_t>& indices, const std::string& name) {
  return indices.try_emplace(name, indices.size()).first->second;
}

/// Counts distinct values, up to kReplicaCount.
struct DistinctCounter {
  void add_value(uint32_t value) {
    if (count < kReplicaCount && std::ranges::count(std::span(values).first(count), value) == 0) {
      values[count++] = value;
    }
  }

  std::array<uint32_t, kReplicaCount> values{};
  uint32_t count = 0;
};

uint32_t count_in_busiest_window(std::vector<WallTime>& times) {
  std::ranges::sort(times);
  size_t count = 0;
  for (size_t first = 0, last = 0; last < times.size(); ++last) {
    while (times[last] - times[first] > kIncidentWindow) ++first;
    count = std::max(count, last - first + 1);
  }
  return count;
}

double get_incident_share(const FailureDomains::Batch* batch) {
  return static_cast<double>(batch->incident_count) / std::max(batch->observed_disk_count, 1U);
}

uint32_t compute_copy_limit(uint64_t capacity_bytes, uint64_t total_bytes) {
  if (capacity_bytes == 0) return 1;
  return divide_rounding_up(kReplicaCount * capacity_bytes, total_bytes);
}

}  // namespace

void FailureDomains::apply_changes(const MapState& state, const MapState::Changes& changes) {
  bool has_changed = false;
  for (const DiskId id : changes.disk_records) has_changed |= update_disk(*state.find_disk(id));
  if (has_changed) update_groups();
}

bool FailureDomains::update_disk(const DiskRecord& record) {
  const size_t index = get_index(record.id);
  if (index >= disks_.size()) {
    disks_.resize(index + 1);
    locations_.resize(index + 1);
  }
  const std::string model = fmt::format("{}\n{}", get_kind_name(record.kind), record.model);
  const Location location{intern_name(server_indices_, record.server),
                          intern_name(rack_indices_, record.rack),
                          intern_name(model_indices_, model),
                          intern_name(batch_indices_, model + '\n' + record.firmware), record.kind};
  models_.resize(model_indices_.size());
  if (location.batch == batches_.size()) {
    batches_.push_back({record.model, record.firmware, location.model, record.kind});
  }
  Disk disk{.capacity_bytes = record.capacity_bytes,
            .is_lost = !record.has_capacity(),
            .is_offline = record.presence == DiskPresence::offline,
            .drain_cause = record.drain_cause,
            .has_elevated_risk = assess_disk(record, {}).risk >= kElevatedRisk,
            .firmware_change_time = record.firmware_change_time};
  if (!record.is_log_device && (record.is_flagged() || record.is_lost())) {
    // Until the leader has recorded the time, the time of this controller's observation stands in.
    disk.incident_time = record.incident_time ? record.incident_time : disks_[index].incident_time;
    if (!disk.incident_time && record.presence != DiskPresence::removed) {
      disk.incident_time = get_wall_time();
    }
  }
  const bool has_moved = std::exchange(locations_[index], location) != location;
  return std::exchange(disks_[index], disk) != disk || has_moved;
}

std::vector<DiskId> FailureDomains::list_rack_disks(DiskId disk) const {
  const uint32_t rack = get_location(disk).rack;
  std::vector<DiskId> disks;
  for (uint32_t number = 1; const Location& location : locations_) {
    if (location.rack == rack) disks.push_back(DiskId{number});
    ++number;
  }
  return disks;
}

void FailureDomains::update_groups() {
  count_disks();
  find_offline_racks();
  count_incidents();
  update_suspicion();
  for (const DiskKind kind : kDiskKinds) update_avoidance(kind);
  update_copy_limits();
}

void FailureDomains::count_disks() {
  const WallTime rollout_start = get_wall_time() - kFirmwareRolloutPeriod;
  for (Model& model : models_) model.has_firmware_rollout = false;
  for (Batch& batch : batches_) batch.capacity_bytes = batch.flagged_count = batch.disk_count = 0;
  DistinctCounter racks;
  ByKind<DistinctCounter> kind_servers;
  ByKind<DistinctCounter> kind_racks;
  ByKind<DistinctCounter> expected_servers;
  ByKind<DistinctCounter> expected_racks;
  for (const DiskKind kind : kDiskKinds) kinds_[kind].disks.clear();
  for (size_t index = 0; index < disks_.size(); ++index) {
    const Disk& disk = disks_[index];
    if (disk.is_lost) continue;
    const Location& location = locations_[index];
    kinds_[location.kind].disks.push_back(DiskId{static_cast<uint32_t>(index + 1)});
    kind_servers[location.kind].add_value(location.server);
    kind_racks[location.kind].add_value(location.rack);
    Batch& batch = batches_[locations_[index].batch];
    ++batch.disk_count;
    batch.capacity_bytes += disk.capacity_bytes;
    models_[batch.model].has_firmware_rollout |= disk.firmware_change_time > rollout_start;
    if (disk.drain_cause != DrainCause::none) {
      ++batch.flagged_count;
    } else {
      racks.add_value(location.rack);
      expected_servers[location.kind].add_value(location.server);
      expected_racks[location.kind].add_value(location.rack);
    }
  }
  expected_rack_count_ = racks.count;
  for (const DiskKind kind : kDiskKinds) {
    kinds_[kind].server_count = kind_servers[kind].count;
    kinds_[kind].rack_count = kind_racks[kind].count;
    kinds_[kind].expected_server_count = expected_servers[kind].count;
    kinds_[kind].expected_rack_count = expected_racks[kind].count;
  }
}

uint32_t FailureDomains::get_expected_rack_count(DiskClass disk_class) const {
  if (!disk_class) return expected_rack_count_;
  return std::max(kinds_[*disk_class].expected_rack_count, std::min(expected_rack_count_, 2U));
}

DiskClass FailureDomains::find_common_kind(const ReplicaSet& disks) const {
  const DiskKind kind = get_location(disks[0]).kind;
  const auto has_kind = [&](DiskId disk) { return get_location(disk).kind == kind; };
  return std::ranges::all_of(disks, has_kind) ? DiskClass(kind) : std::nullopt;
}

bool FailureDomains::can_hold_extents(DiskKind kind) const {
  return kinds_[kind].server_count == kReplicaCount &&
         kinds_[kind].rack_count >= std::min(expected_rack_count_, 2U);
}

bool FailureDomains::can_receive_extents(DiskKind kind) const {
  return kinds_[kind].expected_server_count == kReplicaCount &&
         kinds_[kind].expected_rack_count >= std::min(expected_rack_count_, 2U);
}

bool FailureDomains::has_three_racks_per_class() const {
  return expected_rack_count_ == kReplicaCount &&
         std::ranges::all_of(kDiskKinds, [&](DiskKind kind) {
           return !can_hold_extents(kind) || kinds_[kind].expected_rack_count == kReplicaCount;
         });
}

void FailureDomains::find_offline_racks() {
  struct Rack {
    size_t online_count = 0;
    size_t offline_count = 0;
    std::set<uint32_t> offline_servers;
  };
  std::vector<Rack> racks(rack_indices_.size());
  for (size_t index = 0; index < disks_.size(); ++index) {
    if (disks_[index].is_lost) continue;
    Rack& rack = racks[locations_[index].rack];
    ++(disks_[index].is_offline ? rack.offline_count : rack.online_count);
    if (disks_[index].is_offline) rack.offline_servers.insert(locations_[index].server);
  }
  offline_racks_.clear();
  for (uint32_t index = 0; index < racks.size(); ++index) {
    const Rack& rack = racks[index];
    if (rack.offline_servers.size() > 1 && rack.offline_count > rack.online_count) {
      offline_racks_.insert(index);
    }
  }
}

void FailureDomains::count_incidents() {
  const WallTime period_start = get_wall_time() - kSuspicionPeriod;
  for (Batch& batch : batches_) batch.observed_disk_count = batch.disk_count;
  std::vector<std::vector<WallTime>> times(batches_.size());
  // An operator who drains a whole server says nothing about its batches, so it counts once.
  std::set<std::pair<uint32_t, uint32_t>> drained_servers;
  for (size_t index = 0; index < disks_.size(); ++index) {
    const Disk& disk = disks_[index];
    const Location& location = locations_[index];
    if (disk.incident_time <= period_start) continue;
    batches_[location.batch].observed_disk_count += disk.is_lost ? 1 : 0;
    if (disk.drain_cause != DrainCause::operator_order ||
        drained_servers.emplace(location.batch, location.server).second) {
      times[location.batch].push_back(*disk.incident_time);
    }
  }
  for (size_t index = 0; index < batches_.size(); ++index) {
    batches_[index].incident_count = count_in_busiest_window(times[index]);
  }
}

/// Compares each batch with the median disk of the others, because the loss of a rack raises the
/// incidents of all of them.
void FailureDomains::update_suspicion() {
  std::vector<const Batch*> ranking;
  uint32_t observed_count = 0;
  for (const Batch& batch : batches_) {
    ranking.push_back(&batch);
    observed_count += batch.observed_disk_count;
  }
  std::ranges::sort(ranking, {}, get_incident_share);
  for (Batch& batch : batches_) {
    double normal_share = kNormalIncidentShare;
    uint32_t rank = 0;
    for (const Batch* other : ranking) {
      if (2 * rank >= observed_count - batch.observed_disk_count) break;
      if (other == &batch) continue;
      rank += other->observed_disk_count;
      normal_share = std::max(normal_share, get_incident_share(other));
    }
    const double expected_count = normal_share * batch.observed_disk_count;
    // One incident shows no correlation, whatever the size of the batch.
    const bool is_suspect =
        batch.incident_count > 1 + expected_count + kSuspicionThreshold * std::sqrt(expected_count);
    change_count_ += std::exchange(batch.is_suspect, is_suspect) != is_suspect ? 1 : 0;
  }
}

/// Disks are enough to take the moves if they could hold one copy of every extent.
void FailureDomains::update_avoidance(DiskKind kind) {
  KindGroup& group = kinds_[kind];
  size_t target_count = 0;
  size_t unsuspected_count = 0;
  size_t low_risk_count = 0;
  for (const DiskId id : group.disks) {
    if (disks_[get_index(id)].drain_cause != DrainCause::none) continue;
    ++target_count;
    unsuspected_count += get_batch(id).is_suspect ? 0 : 1;
  }
  const bool can_avoid_suspects = kReplicaCount * unsuspected_count >= target_count;
  change_count_ +=
      std::exchange(group.can_avoid_suspects, can_avoid_suspects) != can_avoid_suspects ? 1 : 0;
  for (const DiskId id : group.disks) {
    const Disk& disk = disks_[get_index(id)];
    if (disk.drain_cause != DrainCause::none || disk.has_elevated_risk) continue;
    low_risk_count += is_avoided(get_batch(id)) ? 0 : 1;
  }
  group.can_avoid_elevated_risk = kReplicaCount * low_risk_count >= target_count;
}

void FailureDomains::update_copy_limits() {
  const auto get_capacity = [&](const Batch& batch) {
    return is_avoided(batch) ? 0 : batch.capacity_bytes;
  };
  std::vector<uint64_t> model_capacities(models_.size());
  ByKind<uint64_t> total_bytes;
  for (const Batch& batch : batches_) {
    model_capacities[batch.model] += get_capacity(batch);
    total_bytes[batch.kind] += get_capacity(batch);
  }
  for (Batch& batch : batches_) {
    batch.copy_limit = compute_copy_limit(get_capacity(batch), total_bytes[batch.kind]);
    models_[batch.model].copy_limit =
        compute_copy_limit(model_capacities[batch.model], total_bytes[batch.kind]);
  }
}

}  // namespace evac
