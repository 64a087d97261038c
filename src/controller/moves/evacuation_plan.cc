#include "controller/moves/evacuation_plan.h"

#include <cmath>

#include "controller/moves/placement.h"
#include "controller/moves/shortfall.h"

namespace evac {
namespace {

/// For a cluster that has not moved anything yet: what a rotational disk receives under load.
constexpr double kAssumedBytesPerSecond = 15e6;
/// These bound the time for which a plan occupies the controller's thread. A failed search
/// examines every disk; after that many examinations, the remaining extents count as blocked.
constexpr size_t kMaximumSampleSize = 32768;
constexpr size_t kMaximumFailedExaminations = 8'000'000;

struct SampledExtent {
  ReplicaSet disks{};
  VolumeId volume = VolumeId::none;
};

class Planner {
 public:
  Planner(Fleet fleet, const MapState& state) : fleet_(std::move(fleet)), state_(state) {}

  EvacuationPlan compute_plan(const std::vector<DiskId>& further_disks) {
    for (const DiskId disk : further_disks) {
      DiskRecord& record = fleet_.get_disk(disk).record;
      record.drain_cause = DrainCause::operator_order;
      fleet_.get_domains().update_disk(record);
    }
    fleet_.get_domains().update_groups();
    // The running moves are planned again.
    MoveLedger& ledger = fleet_.get_ledger() = {};
    for (const FleetDisk& disk : fleet_.get_disks()) {
      ledger.add_disk(disk.record.id);
      ledger.record_report(disk.record.id, disk.report.usage.get_committed_bytes());
    }
    renew_planned_budgets(fleet_);
    std::vector<SampledExtent> sample = collect_extents();
    // Like the scheduler: three flagged copies, then two, down to one; then the last ones.
    for (size_t flagged_count = kReplicaCount; flagged_count > 0; --flagged_count) {
      for (auto& [disks, volume] : sample) {
        if (count_flagged(disks) == flagged_count) move_extent(volume, disks);
      }
    }
    summarize_targets();
    summarize_shortfall(sample);
    return std::move(plan_);
  }

 private:
  bool is_draining(DiskId disk) const {
    const DiskRecord& record = fleet_.get_disk(disk).record;
    return record.is_flagged() && record.has_capacity();
  }

  size_t count_flagged(const ReplicaSet& disks) const {
    return std::ranges::count_if(disks, [&](DiskId disk) { return is_draining(disk); });
  }

  /// Returns the bytes that one sampled copy on the flagged `disk` stands for. As in the ledger and
  /// its measured rate, reserved space counts as data.
  uint64_t get_copy_size(DiskId disk) const {
    return std::llround(
        sample_weight_ *
        static_cast<double>(fleet_.get_disk(disk).report.usage.get_committed_bytes()) /
        static_cast<double>(state_.get_disk_extents(disk).size()));
  }

  /// Fills in the totals, and returns the members of a uniform sample of the extents to move.
  std::vector<SampledExtent> collect_extents() {
    std::vector<SampledExtent> extents;
    for (const FleetDisk& disk : fleet_.get_disks()) {
      const DiskId id = disk.record.id;
      if (!is_draining(id)) continue;
      plan_.disks.push_back(id);
      plan_.byte_count += disk.report.usage.used_bytes;
      for (const ExtentId extent : state_.get_disk_extents(id)) {
        const ReplicaSet disks = state_.find_entry(extent)->current;
        const auto* first = std::ranges::find_if(disks, [&](DiskId d) { return is_draining(d); });
        if (first == disks.end() || *first != id) continue;
        extents.push_back({disks, extent.volume});
        plan_.at_risk_extent_count += count_flagged(disks) > 1 ? 1 : 0;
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

  void move_extent(VolumeId volume, ReplicaSet& disks) {
    if (failure_count_ * fleet_.get_disks().size() > kMaximumFailedExaminations) return;
    const DiskId source = *std::ranges::find_if(disks, [&](DiskId id) { return is_draining(id); });
    const uint64_t size_bytes = get_copy_size(source);
    const ReplicaSet targets =
        Placement(fleet_, state_, volume).choose_drain_set({.current = disks}, size_bytes);
    for (const DiskId target : targets) {
      if (contains_disk(disks, target)) continue;
      copies_.emplace_back(fleet_.get_ledger(), source, target, size_bytes);
      received_bytes_[target] += size_bytes;
    }
    failure_count_ += std::exchange(disks, targets) == targets ? 1 : 0;
  }

  void summarize_targets() {
    uint64_t highest_byte_count = 0;
    for (const auto& [disk, byte_count] : received_bytes_) {
      plan_.targets.push_back({disk, byte_count, get_fill_level(fleet_, disk)});
      highest_byte_count = std::max(highest_byte_count, byte_count);
    }
    const double rate = state_.get_leader() ? state_.get_leader()->measured_bytes_per_second : 0;
    plan_.is_rate_measured = rate > 0;
    plan_.bytes_per_second_per_disk = plan_.is_rate_measured ? rate : kAssumedBytesPerSecond;
    plan_.duration =
        from_seconds(static_cast<double>(highest_byte_count) / plan_.bytes_per_second_per_disk);
  }

  void summarize_shortfall(const std::vector<SampledExtent>& sample) {
    size_t blocked_count = 0;
    Shortfall shortfall(fleet_);
    for (const auto& [disks, volume] : sample) {
      blocked_count += count_flagged(disks) > 0 ? 1 : 0;
      for (const DiskId disk : disks) {
        if (is_draining(disk))
          shortfall.add_copy(disk, get_copy_size(disk), get_disk_class(fleet_, state_, volume));
      }
    }
    plan_.blocked_extent_count = std::llround(sample_weight_ * static_cast<double>(blocked_count));
    plan_.rack_shortfalls = shortfall.list_racks();
    plan_.shortfall_bytes = sum_shortfalls(plan_.rack_shortfalls);
  }

  Fleet fleet_;
  const MapState& state_;
  std::deque<MoveLedger::Reservation> copies_;
  std::map<DiskId, uint64_t> received_bytes_;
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
