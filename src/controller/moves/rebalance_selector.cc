#include "controller/moves/rebalance_selector.h"

namespace evac {
namespace {

/// Leveling starts when two disks differ by this share of their capacity and this many extents,
/// and ends when no two differ by the second pair of values.
constexpr double kStartFillGap = 0.2;
constexpr double kStartExtentGap = 6;
constexpr double kStopFillGap = 0.05;
constexpr double kStopExtentGap = 2;

constexpr size_t kMaximumProposals = 1024;
constexpr size_t kMaximumAttempts = 8192;
constexpr size_t kAttemptsPerMove = 16;
constexpr size_t kSampledExtentsPerDisk = 64;
constexpr size_t kScannedExtents = 8192;
constexpr size_t kMaximumRackAttempts = 64;

}  // namespace

std::vector<RebalanceSelector::Proposal> RebalanceSelector::select_moves() {
  std::vector<Proposal> proposals = select_rack_moves();
  return proposals.empty() ? select_fill_moves() : proposals;
}

bool RebalanceSelector::is_healthy(DiskId disk) const {
  const FleetDisk& candidate = fleet_.get_disk(disk);
  return fleet_.is_writable(candidate) && !candidate.record.is_flagged() &&
         candidate.report.degraded_extent_count == 0;
}

const ExtentEntry* RebalanceSelector::find_settled_entry(ExtentId extent) const {
  const ExtentEntry* entry = state_.find_entry(extent);
  const bool is_settled =
      entry != nullptr && !entry->is_moving() &&
      std::ranges::all_of(entry->current, [&](DiskId disk) { return is_healthy(disk); });
  return is_settled ? entry : nullptr;
}

std::vector<RebalanceSelector::Proposal> RebalanceSelector::select_rack_moves() {
  const Placement placement(fleet_, state_);
  const size_t expected_rack_count = std::min(fleet_.get_rack_count(), kReplicaCount);
  std::vector<Proposal> proposals;
  size_t attempt_count = 0;
  for (size_t count = 0; count < kScannedExtents && attempt_count < kMaximumRackAttempts; ++count) {
    const ExtentId extent = scan_position_;
    if (state_.find_entry(extent) == nullptr) {
      const auto next = state_.get_volumes().upper_bound(extent.volume);
      scan_position_ = next == state_.get_volumes().end() ? ExtentId() : ExtentId{next->first, 0};
      if (scan_position_.volume == VolumeId::none) break;
      continue;
    }
    ++scan_position_.index;
    const ExtentEntry* entry = find_settled_entry(extent);
    if (entry == nullptr || placement.count_racks(entry->current) >= expected_rack_count) continue;
    ++attempt_count;
    if (const auto replacement = placement.find_rack_replacement(entry->current)) {
      proposals.push_back({extent, replacement->first, replacement->second, true});
    }
  }
  return proposals;
}

/// Returns the greater of `fill_gap` and the share of `extent_count` extents in the smaller disk.
double RebalanceSelector::get_gap(double fill_gap, double extent_count, const Level& first,
                                  const Level& second) const {
  const uint64_t capacity_bytes = std::min(fleet_.get_disk(first.disk).record.capacity_bytes,
                                           fleet_.get_disk(second.disk).record.capacity_bytes);
  const auto extent_size = static_cast<double>(state_.get_cluster()->get_extent_size());
  return std::max(fill_gap, extent_count * extent_size / static_cast<double>(capacity_bytes));
}

bool RebalanceSelector::can_replace(ExtentId extent, DiskId source, DiskId target) const {
  const ExtentEntry* entry = find_settled_entry(extent);
  if (entry == nullptr) return false;
  const Placement placement(fleet_, state_);
  const ReplicaSet disks = replace_disk(entry->current, source, target);
  return !placement.has_shared_server(disks) &&
         placement.count_racks(disks) >= placement.count_racks(entry->current);
}

std::vector<ExtentId> RebalanceSelector::sample_extents(DiskId disk) const {
  const auto& extents = state_.get_disk_extents(disk);
  const size_t count = std::min(extents.size(), kSampledExtentsPerDisk);
  const auto first = std::next(
      extents.begin(), static_cast<ptrdiff_t>(get_random().draw_below(extents.size() - count + 1)));
  return {first, std::next(first, static_cast<ptrdiff_t>(count))};
}

/// Moves go from disks above the mean fill level to disks below it, the emptiest first.
std::vector<RebalanceSelector::Proposal> RebalanceSelector::select_fill_moves() {
  std::vector<Level> levels;
  double fill_sum = 0;
  bool is_disk_absent = false;
  for (const FleetDisk& disk : fleet_.get_disks()) {
    if (is_healthy(disk.record.id)) {
      fill_sum += levels.emplace_back(get_fill_level(disk), disk.record.id).fill;
    } else {
      is_disk_absent |= !disk.record.is_lost() && !disk.record.is_flagged();
    }
  }
  if (levels.size() <= kReplicaCount) return {};
  const auto [lowest, highest] = std::ranges::minmax(levels);
  const bool has_gap = highest.fill - lowest.fill >
                       (is_leveling_ ? get_gap(kStopFillGap, kStopExtentGap, lowest, highest)
                                     : get_gap(kStartFillGap, kStartExtentGap, lowest, highest));
  // The absent disk may be the one that is being filled.
  is_leveling_ = has_gap || (is_leveling_ && is_disk_absent);
  if (!has_gap) return {};
  std::ranges::sort(levels);
  const auto boundary = std::ranges::lower_bound(
      levels, fill_sum / static_cast<double>(levels.size()), {}, &Level::fill);
  const std::span sources(boundary, levels.end());

  const uint64_t moves_per_disk = get_moves_per_disk(*state_.get_cluster());
  std::vector<Proposal> proposals;
  std::map<DiskId, std::vector<ExtentId>> samples;
  ExtentSet selected;
  size_t attempt_count = 0;
  for (const Level& target : std::span(levels.begin(), boundary)) {
    if (has_elevated_risk(fleet_.get_disk(target.disk))) continue;
    const size_t proposal_limit = std::min(proposals.size() + moves_per_disk, kMaximumProposals);
    const size_t attempt_limit =
        std::min(attempt_count + moves_per_disk * kAttemptsPerMove, kMaximumAttempts);
    for (; proposals.size() < proposal_limit && attempt_count < attempt_limit; ++attempt_count) {
      // The fuller of two random sources: the fullest one may have no extent that fits the target.
      const Level& source = sources[std::max(get_random().draw_below(sources.size()),
                                             get_random().draw_below(sources.size()))];
      if (source.fill - target.fill <= get_gap(kStopFillGap, kStopExtentGap, source, target)) {
        continue;
      }
      const auto [sample, is_new] = samples.try_emplace(source.disk);
      if (is_new) sample->second = sample_extents(source.disk);
      if (sample->second.empty()) continue;
      const ExtentId extent = sample->second[get_random().draw_below(sample->second.size())];
      if (can_replace(extent, source.disk, target.disk) && selected.insert(extent).second) {
        proposals.push_back({extent, source.disk, target.disk});
      }
    }
  }
  return proposals;
}

}  // namespace evac
