#include "controller/fleet/extent_census.h"

#include <numeric>

namespace evac {
namespace {

using Location = FailureDomains::Location;

uint64_t sum_range(const ExtentCensus::Histogram& histogram, size_t first, size_t end) {
  return std::accumulate(histogram.begin() + first, histogram.begin() + end, int64_t{0});
}

uint64_t count_excess(const std::vector<ExtentCensus::Histogram>& histograms, const auto& groups) {
  uint64_t count = 0;
  for (size_t index = 0; index < histograms.size(); ++index) {
    count += sum_range(histograms[index], groups[index].copy_limit + 1, kReplicaCount + 1);
  }
  return count;
}

}  // namespace

void ExtentCensus::apply_changes(const MapState& state, const MapState::Changes& changes,
                                 const FailureDomains& domains) {
  if (changes.is_complete) *this = {};
  model_copy_counts_.resize(domains.get_models().size());
  batch_copy_counts_.resize(domains.get_batches().size());
  for (const DiskId disk : changes.disk_records) {
    if (std::to_underlying(disk) < locations_.size()) continue;
    locations_.resize(std::to_underlying(disk) + 1, domains.get_location(disk));
  }

  if (changes.is_complete) {
    state.visit_pages([&](ExtentId start, const SharedPage& page) {
      count_page(start.volume, page, nullptr, 1);
    });
  }
  for (const auto& [start, previous_page] : changes.pages) {
    const SharedPage page = state.share_page(start);
    count_page(start.volume, previous_page, page, -1);
    count_page(start.volume, page, previous_page, 1);
  }

  for (const DiskId disk : changes.disk_records) {
    Location& location = locations_[std::to_underlying(disk)];
    if (location == domains.get_location(disk)) continue;
    const DiskExtents extents = state.get_disk_extents(disk);
    const auto count_extents = [&](int64_t increment) {
      for (const ExtentId extent : extents) {
        count_extent(state.find_entry(extent)->current, increment, kind_counts_[extent.volume]);
      }
    };
    count_extents(-1);
    location = domains.get_location(disk);
    count_extents(1);
  }
}

void ExtentCensus::count_page(VolumeId volume, const SharedPage& page, const SharedPage& other,
                              int64_t increment) {
  KindCounts& kind_counts = kind_counts_[volume];
  for (uint32_t index = 0; page && index < page->get_entry_count(); ++index) {
    if (other && page->has_equal_entry(*other, index)) continue;
    count_extent(page->get_current_set(index), increment, kind_counts);
  }
  if (kind_counts.hdd == 0 && kind_counts.ssd == 0) kind_counts_.erase(volume);
}

void ExtentCensus::count_extent(const ReplicaSet& disks, int64_t increment,
                                KindCounts& kind_counts) {
  // Calls `visitor` with each distinct value of `field` and its frequency; returns their number.
  const auto visit_groups = [&](uint32_t Location::* field, auto visitor) {
    std::array<uint32_t, kReplicaCount> groups{};
    std::ranges::transform(disks, groups.begin(), [&](DiskId disk) {
      return locations_.at(std::to_underlying(disk)).*field;
    });
    size_t group_count = 0;
    for (const uint32_t& group : groups) {
      if (&*std::ranges::find(groups, group) != &group) continue;
      visitor(group, std::ranges::count(groups, group));
      ++group_count;
    }
    return group_count;
  };
  server_counts_[visit_groups(&Location::server, [](uint32_t, size_t) {})] += increment;
  ByKind<bool> has_kind;
  for (const DiskId disk : disks) has_kind[locations_[std::to_underlying(disk)].kind] = true;
  for (const DiskKind kind : kDiskKinds) kind_counts[kind] += has_kind[kind] ? increment : 0;
  Histogram& rack_counts = has_kind.hdd && has_kind.ssd
                               ? mixed_rack_counts_
                               : rack_counts_[has_kind.hdd ? DiskKind::hdd : DiskKind::ssd];
  rack_counts[visit_groups(&Location::rack, [](uint32_t, size_t) {})] += increment;
  visit_groups(&Location::model, [&](uint32_t model, size_t count) {
    model_copy_counts_[model][count] += increment;
  });
  visit_groups(&Location::batch, [&](uint32_t batch, size_t count) {
    batch_copy_counts_[batch][count] += increment;
  });
}

ExtentCensus::Histogram ExtentCensus::get_batch_histogram(size_t batch) const {
  return batch_copy_counts_.at(batch);
}

uint64_t ExtentCensus::count_missing_racks(const FailureDomains& domains) const {
  uint64_t count = sum_range(mixed_rack_counts_, 0, domains.get_expected_rack_count());
  for (const DiskKind kind : kDiskKinds) {
    count += sum_range(rack_counts_[kind], 0, domains.get_expected_rack_count(kind));
  }
  return count;
}

uint64_t ExtentCensus::count_misplaced(const VolumeRecord& volume) const {
  const auto counts = kind_counts_.find(volume.id);
  if (!volume.settings.disk_class || counts == kind_counts_.end()) return 0;
  return counts->second[get_other_kind(*volume.settings.disk_class)];
}

std::vector<const VolumeRecord*> ExtentCensus::list_misplaced_volumes(const MapState& state) const {
  std::vector<const VolumeRecord*> volumes;
  for (const auto& [id, volume] : state.get_volumes()) {
    if (volume.state != VolumeState::deleting && count_misplaced(volume) > 0)
      volumes.push_back(&volume);
  }
  return volumes;
}

uint64_t ExtentCensus::count_wholly_suspect(const FailureDomains& domains) const {
  uint64_t count = 0;
  for (size_t index = 0; index < batch_copy_counts_.size(); ++index) {
    if (domains.get_batches()[index].is_suspect) count += batch_copy_counts_[index][kReplicaCount];
  }
  return count;
}

uint64_t ExtentCensus::count_over_limit(const FailureDomains& domains) const {
  return std::max(count_excess(model_copy_counts_, domains.get_models()),
                  count_excess(batch_copy_counts_, domains.get_batches()));
}

}  // namespace evac
