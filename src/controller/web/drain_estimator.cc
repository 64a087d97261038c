#include "controller/web/drain_estimator.h"

#include <algorithm>

namespace evac {

std::optional<double> DrainEstimate::get_remaining_seconds() const {
  if (remaining_extents == 0) return 0;
  if (extents_per_second == 0) return std::nullopt;
  return static_cast<double>(remaining_extents) / extents_per_second;
}

void DrainEstimator::add_listing(TimePoint time, std::span<const DiskSummary> disks) {
  std::map<DiskId, Drain> drains;
  std::map<DiskId, uint64_t> serving_extent_counts;
  const bool was_idle = std::ranges::all_of(
      drains_, [](const auto& element) { return element.second.samples.back().extent_count == 0; });
  for (auto& [id, drain] : drains_) drain.is_earlier |= was_idle;
  for (const DiskSummary& disk : disks) {
    const DiskId id = disk.record.id;
    const bool is_in_repair =
        disk.state == DiskState::failed ||
        (disk.state == DiskState::offline &&
         (drains_.contains(id) || disk.extent_count < serving_extent_counts_[id]));
    if (!disk.record.is_flagged() && !is_in_repair) {
      serving_extent_counts[id] = disk.extent_count;
      continue;
    }
    Drain& drain = drains[id] = std::move(drains_[id]);
    drain.total_extents =
        std::max({drain.total_extents, serving_extent_counts_[id], disk.extent_count});
    drain.is_earlier &= disk.extent_count == 0;
    drain.samples.push_back({time, disk.extent_count});
    while (drain.samples.size() > 2 && time - drain.samples.front().time > kRateWindow) {
      drain.samples.pop_front();
    }
  }
  drains_ = std::move(drains);
  serving_extent_counts_ = std::move(serving_extent_counts);
}

std::map<DiskId, DrainEstimate> DrainEstimator::compute_estimates() const {
  std::map<DiskId, DrainEstimate> estimates;
  for (const auto& [id, drain] : drains_) {
    const Sample& first = drain.samples.front();
    const Sample& last = drain.samples.back();
    DrainEstimate& estimate = estimates[id] = {.total_extents = drain.total_extents,
                                               .remaining_extents = last.extent_count,
                                               .is_earlier = drain.is_earlier};
    if (first.extent_count > last.extent_count && last.time > first.time) {
      estimate.extents_per_second = static_cast<double>(first.extent_count - last.extent_count) /
                                    to_seconds(last.time - first.time);
    }
  }
  return estimates;
}

DrainEstimate sum_estimates(const std::map<DiskId, DrainEstimate>& estimates) {
  DrainEstimate sum;
  for (const auto& [id, estimate] : estimates) {
    if (estimate.is_earlier) continue;
    sum.total_extents += estimate.total_extents;
    sum.remaining_extents += estimate.remaining_extents;
    if (estimate.remaining_extents != 0) sum.extents_per_second += estimate.extents_per_second;
  }
  return sum;
}

}  // namespace evac
