#include "controller/moves/evacuation_plan.h"

#include <cmath>

#include "controller/moves/placement.h"

namespace evac {
namespace {

/// What a rotational disk receives under the reference load; see docs/evacuation.md.
constexpr double kAssumedBytesPerSecond = 16e6;
/// These bound the time for which a plan occupies the controller's thread. A failed search
/// examines every disk; after that many examinations, the remaining extents count as blocked.
constexpr size_t kMaximumSampleSize = 32768;
constexpr size_t kMaximumFailedExaminations = 8'000'000;

class Planner {
 public:
  Planner(Fleet fleet, const MapState& state) : fleet_(std::move(fleet)), state_(state) {}

  EvacuationPlan compute_plan(const std::vector<DiskId>& further_disks) {
    for (const DiskId disk : further_disks) {
      fleet_.get_disk(disk).record.drain_cause = DrainCause::operator_order;
    }
    std::vector<ReplicaSet> sample = collect_extents();
    fleet_.update_largest_planned_room();
    // Like the scheduler: three flagged copies, then two, down to one; then the last ones.
    for (size_t flagged_count = kReplicaCount; flagged_count > 0; --flagged_count) {
      for (ReplicaSet& disks : sample) {
        const size_t count = count_flagged(disks);
        if (count == flagged_count || (flagged_count == 1 && count > 0)) {
          move_extent(disks, flagged_count > 1 ? 1 : 0);
        }
      }
    }
    summarize_targets();
    summarize_shortfall(sample);
    return std::move(plan_);
  }

 private:
  bool is_draining(DiskId disk) const {
    const DiskRecord& record = fleet_.get_disk(disk).record;
    return record.is_flagged() && !record.is_lost();
  }

  size_t count_flagged(const ReplicaSet& disks) const {
    return std::ranges::count_if(disks, [&](DiskId disk) { return is_draining(disk); });
  }

  /// Returns the bytes that one sampled copy on the flagged `disk` stands for.
  uint64_t get_copy_size(DiskId disk) const {
    return std::llround(sample_weight_ *
                        static_cast<double>(fleet_.get_disk(disk).report.usage.used_bytes) /
                        static_cast<double>(state_.get_disk_extents(disk).size()));
  }

  /// Fills in the totals, and returns the members of a uniform sample of the extents to move.
  std::vector<ReplicaSet> collect_extents() {
    std::vector<ReplicaSet> extents;
    for (const FleetDisk& disk : fleet_.get_disks()) {
      const DiskId id = disk.record.id;
      // The running moves are planned again.
      fleet_.get_disk(id).reserved_bytes = 0;
      fleet_.get_disk(id).copy_count = 0;
      if (!is_draining(id)) continue;
      plan_.disks.push_back(id);
      plan_.byte_count += disk.report.usage.used_bytes;
      for (const ExtentId extent : state_.get_disk_extents(id)) {
        const ReplicaSet& disks = state_.find_entry(extent)->current;
        const auto* first = std::ranges::find_if(disks, [&](DiskId d) { return is_draining(d); });
        if (first == disks.end() || *first != id) continue;
        extents.push_back(disks);
        plan_.exposed_extent_count += count_flagged(disks) > 1 ? 1 : 0;
      }
    }
    plan_.extent_count = extents.size();
    const size_t sample_size = std::min(extents.size(), kMaximumSampleSize);
    for (size_t index = 0; index < sample_size; ++index) {
      std::swap(extents[index], extents[index + get_random().draw_below(extents.size() - index)]);
    }
    sample_weight_ =
        static_cast<double>(extents.size()) / static_cast<double>(std::max(sample_size, 1UZ));
    extents.resize(sample_size);
    return extents;
  }

  void move_extent(ReplicaSet& disks, size_t maximum_flagged_count) {
    if (failure_count_ * fleet_.get_disks().size() > kMaximumFailedExaminations) return;
    const uint64_t size_bytes =
        get_copy_size(*std::ranges::find_if(disks, [&](DiskId id) { return is_draining(id); }));
    const ReplicaSet targets =
        Placement(fleet_, state_)
            .choose_write_set({.current = disks},
                              {size_bytes, SpaceClass::planned_move, maximum_flagged_count});
    for (const DiskId target : targets) {
      if (contains_disk(disks, target)) continue;
      fleet_.get_disk(target).reserved_bytes += size_bytes;
      ++fleet_.get_disk(target).copy_count;
    }
    failure_count_ += count_flagged(targets) > maximum_flagged_count ? 1 : 0;
    disks = targets;
  }

  void summarize_targets() {
    uint64_t highest_byte_count = 0;
    for (const FleetDisk& disk : fleet_.get_disks()) {
      if (disk.copy_count == 0) continue;
      plan_.targets.push_back({disk.record.id, disk.reserved_bytes, get_fill_level(disk)});
      highest_byte_count = std::max(highest_byte_count, disk.reserved_bytes);
    }
    plan_.bytes_per_second_per_disk = kAssumedBytesPerSecond;
    plan_.duration =
        from_seconds(static_cast<double>(highest_byte_count) / plan_.bytes_per_second_per_disk);
  }

  void summarize_shortfall(const std::vector<ReplicaSet>& sample) {
    size_t blocked_count = 0;
    uint64_t blocked_bytes = 0;
    for (const ReplicaSet& disks : sample) {
      blocked_count += count_flagged(disks) > 0 ? 1 : 0;
      for (const DiskId disk : disks) blocked_bytes += is_draining(disk) ? get_copy_size(disk) : 0;
    }
    plan_.blocked_extent_count = std::llround(sample_weight_ * static_cast<double>(blocked_count));
    plan_.shortfall_bytes = compute_required_capacity(fleet_, blocked_bytes);
  }

  Fleet fleet_;
  const MapState& state_;
  EvacuationPlan plan_;
  /// The number of extents that each sampled one stands for.
  double sample_weight_ = 1;
  size_t failure_count_ = 0;
};

}  // namespace

EvacuationPlan compute_evacuation_plan(const Fleet& fleet, const MapState& state,
                                       const std::vector<DiskId>& further_disks) {
  return Planner(fleet, state).compute_plan(further_disks);
}

}  // namespace evac
