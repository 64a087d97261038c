#include "fleet/disk_model.h"

namespace evac::fleet {
namespace {

constexpr Duration kStep = 100ms;
constexpr Duration kAbandonTimeout = 2s;

}  // namespace

DiskModel::DiskModel(const MapState& map, size_t disk_count, uint64_t capacity_bytes,
                     DiskRates rates)
    : map_(map), capacity_bytes_(capacity_bytes), rates_(rates), disks_(disk_count + 1) {}

Task<void> DiskModel::run() {
  while (true) {
    co_await sleep_for(kStep);
    erase_if(copies_, [](const auto& copy) { return get_now() > copy.second->abandon_time; });
    for (Disk& disk : disks_) disk = {.budget = rates_.transfer * to_seconds(kStep)};
    for (const IoPriority priority :
         {IoPriority::repair, IoPriority::exposed, IoPriority::evacuation, IoPriority::rebalance}) {
      advance_copies(priority, to_seconds(kStep));
    }
  }
}

void DiskModel::advance_copies(IoPriority priority, double step_seconds) {
  std::vector<Copy*> copies;
  for (const auto& [key, copy] : copies_) {
    if (copy->priority != priority || copy->remaining_bytes <= 0) continue;
    copies.push_back(copy.get());
    ++get_disk(copy->source).transfer_count;
    ++get_disk(copy->target).transfer_count;
    ++get_disk(copy->target).write_count;
  }
  if (copies.empty()) return;
  for (Disk& disk : disks_) disk.share = disk.budget / std::max(disk.transfer_count, 1U);
  for (Copy* copy : copies) {
    Disk& source = get_disk(copy->source);
    Disk& target = get_disk(copy->target);
    double bytes = std::min({source.share, target.share, copy->remaining_bytes});
    if (priority >= IoPriority::evacuation) {
      bytes = std::min(bytes, rates_.throttled_write * step_seconds / target.write_count);
    }
    source.budget -= bytes;
    target.budget -= bytes;
    copied_bytes_ += bytes;
    copy->remaining_bytes -= bytes;
    target.missing_bytes += copy->remaining_bytes;
    if (copy->remaining_bytes <= 0) copy->completed.notify_all();
  }
  for (Disk& disk : disks_) disk.transfer_count = disk.write_count = 0;
}

StoreUsage DiskModel::get_usage(DiskId disk) const {
  const uint64_t assigned_bytes =
      map_.get_disk_extents(disk).size() * map_.get_cluster()->get_extent_size();
  const auto missing_bytes =
      static_cast<uint64_t>(disks_.at(std::to_underlying(disk)).missing_bytes);
  return fake::make_usage(capacity_bytes_,
                          assigned_bytes - std::min(missing_bytes, assigned_bytes));
}

Task<bool> DiskModel::copy_extent(const SynchronizeRequest& request, TimePoint deadline) {
  std::unique_ptr<Copy>& slot = copies_[{request.header.extent, request.header.disk}];
  if (!slot) {
    slot = std::make_unique<Copy>();
    slot->remaining_bytes = static_cast<double>(map_.get_cluster()->get_extent_size());
  }
  Copy& copy = *slot;
  copy.source = request.preferred_source;
  copy.target = request.header.disk;
  copy.priority = request.priority;
  copy.abandon_time = deadline + kAbandonTimeout;
  co_return co_await copy.completed.wait_until(deadline, [&] { return copy.remaining_bytes <= 0; });
}

}  // namespace evac::fleet
