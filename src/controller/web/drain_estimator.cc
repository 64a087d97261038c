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
  for (const DiskSummary& disk : disks) {
    const DiskId id = disk.record.id;
    if (!disk.record.is_flagged() && disk.state != DiskState::failed) {
      serving_extent_counts[id] = disk.extent_count;
      continue;
    }
    Drain& drain = drains[id] = std::move(drains_[id]);
    drain.total_extents =
        std::max({drain.total_extents, serving_extent_counts_[id], disk.extent_count});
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
    DrainEstimate& estimate = estimates[id] = {drain.total_extents, last.extent_count};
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
    sum.total_extents += estimate.total_extents;
    sum.remaining_extents += estimate.remaining_extents;
    if (estimate.remaining_extents != 0) sum.extents_per_second += estimate.extents_per_second;
  }
  return sum;
}

}  // namespace evac
