#include "fleet/disk_model.h"

namespace evac::fleet {
namespace {

constexpr Duration kStep = 100ms;
/// Each further round shares out what copies with another bottleneck have left.
constexpr int kSharingRounds = 3;
constexpr Duration kAbandonTimeout = 2s;

}  // namespace

DiskModel::DiskModel(simulation::Simulator& simulator, const MapState& map)
    : simulator_(simulator), map_(map) {
  run_step();
}

void DiskModel::add_disk(const DiskRecord& record) {
  disks_.resize(std::max<size_t>(disks_.size(), std::to_underlying(record.id) + 1));
  Disk& disk = get_disk(record.id);
  if (disk.usage.capacity_bytes > 0) return;
  disk.server_index = server_indices_.try_emplace(record.server, links_.size()).first->second;
  disk.usage = fake::make_usage(record.capacity_bytes, 0);
  links_.resize(server_indices_.size());
}

void DiskModel::change_entry(ExtentId extent, const ExtentEntry* before, const ExtentEntry& after) {
  if (before == nullptr) {
    for (const DiskId disk : after.current) get_disk(disk).usage.used_bytes += extent_size_;
    return;
  }
  for (const DiskId disk : after.get_write_set()) {
    if (!before->has_member(disk))
      copies_[{extent, disk}] = std::make_shared<Copy>(extent, disk, extent_size_);
  }
  if (after.is_moving()) return;
  for (const DiskId disk : before->get_members()) {
    uint64_t missing_bytes = 0;
    if (const auto copy = copies_.find({extent, disk}); copy != copies_.end()) {
      missing_bytes = copy->second->remaining_bytes;
      end_admission(*copy->second);
      copies_.erase(copy);
    }
    EVAC_CHECK(missing_bytes == 0 || !after.has_member(disk));
    if (!after.has_member(disk)) get_disk(disk).usage.used_bytes -= extent_size_ - missing_bytes;
  }
}

int64_t DiskModel::count_free_extents(DiskId disk, SpaceClass space_class) const {
  const uint64_t limit_bytes = get_disk(disk).usage.limit_bytes[std::to_underlying(space_class)];
  return static_cast<int64_t>(limit_bytes / extent_size_) - std::ssize(map_.get_disk_extents(disk));
}

size_t DiskModel::count_intact_copies(ExtentId extent) const {
  return std::ranges::count_if(map_.find_entry(extent)->current, [&](DiskId disk) {
    return is_working(disk) || get_condition(disk) == DiskCondition::stopped;
  });
}

void DiskModel::complete_report(DiskReport& report) const {
  const Disk& disk = get_disk(report.disk);
  report.usage = disk.usage;
  report.has_failed = disk.condition == DiskCondition::dead;
  // The age of the oldest request keeps growing.
  if (disk.condition == DiskCondition::hung)
    report.statistics.service_time = simulator_.get_elapsed();
}

uint64_t DiskModel::get_missing_bytes(const ReplicaHeader& header) const {
  const auto found = copies_.find({header.extent, header.disk});
  return found != copies_.end() ? found->second->remaining_bytes : 0;
}

Task<Result<bool>> DiskModel::copy_extent(const SynchronizeRequest& request, TimePoint deadline) {
  const auto found = copies_.find({request.header.extent, request.header.disk});
  if (found == copies_.end()) {
    co_return make_error(ErrorCode::conflict, "extent={} has changed", request.header.extent);
  }
  const std::shared_ptr<Copy> copy = found->second;
  if (!copy->is_admitted && copy->remaining_bytes > 0) EVAC_CO_TRY(admit_copy(copy, request));
  copy->source = request.preferred_source;
  copy->priority = request.priority;
  copy->abandon_time = simulator_.get_elapsed() + (deadline - get_now()) + kAbandonTimeout;
  if (copy->remaining_bytes > 0) co_await copy->completed.wait(deadline);
  co_return copy->remaining_bytes == 0;
}

Result<void> DiskModel::admit_copy(const std::shared_ptr<Copy>& copy,
                                   const SynchronizeRequest& request) {
  Disk& disk = get_disk(copy->target);
  const auto has_free_space = [&](SpaceClass space_class) {
    return disk.usage.used_bytes + disk.reserved_bytes + copy->remaining_bytes <=
           disk.usage.limit_bytes[std::to_underlying(space_class)];
  };
  if (!has_free_space(SpaceClass::planned_move)) {
    const bool may_use_reserve =
        !request.keeps_reserve && is_more_urgent(request.priority, IoPriority::at_risk);
    if (!may_use_reserve || !has_free_space(SpaceClass::repair)) {
      return make_error(ErrorCode::no_space, "{} is full", copy->target);
    }
    if (reserve_observer_) reserve_observer_(copy->extent, copy->target);
  }
  disk.reserved_bytes += copy->remaining_bytes;
  copy->is_admitted = true;
  admitted_copies_.push_back(copy);
  return {};
}

void DiskModel::end_admission(Copy& copy) {
  if (std::exchange(copy.is_admitted, false)) {
    get_disk(copy.target).reserved_bytes -= copy.remaining_bytes;
  }
}

/// Like a storage server, turns to another member if the preferred one supplies no data.
bool DiskModel::select_source(Copy& copy) const {
  if (is_working(copy.source)) return true;
  for (const DiskId disk : auto(map_.find_entry(copy.extent)->current)) {
    if (is_working(disk)) copy.source = disk;
  }
  return is_working(copy.source);
}

void DiskModel::run_step() {
  simulator_.schedule_event(kStep, [this] { run_step(); });
  std::map<IoPriority, std::vector<Copy*>, decltype(&is_more_urgent)> classes(is_more_urgent);
  std::erase_if(admitted_copies_, [&](const std::shared_ptr<Copy>& copy) {
    if (copy->remaining_bytes == 0 || simulator_.get_elapsed() > copy->abandon_time)
      end_admission(*copy);
    if (copy->is_admitted && is_working(copy->target) && select_source(*copy)) {
      classes[copy->priority].push_back(copy.get());
    }
    return !copy->is_admitted;
  });
  if (classes.empty()) return;
  const Resource unused{to_seconds(kStep)};
  for (Disk& disk : disks_) disk.time = unused;
  std::ranges::fill(links_, std::array{unused, unused});
  for (auto& [priority, copies] : classes) {
    for (int round = 0; round < kSharingRounds; ++round) {
      advance_copies(copies, priority == IoPriority::critical ? rates_.critical_disk : rates_.disk);
    }
  }
}

/// Leaves in `copies` those that can make further progress in this step.
void DiskModel::advance_copies(std::vector<Copy*>& copies, double disk_rate) {
  const auto list_resources = [&](const Copy* copy) {
    Disk& source = get_disk(copy->source);
    Disk& target = get_disk(copy->target);
    return std::array{std::pair(&source.time, disk_rate), std::pair(&target.time, disk_rate),
                      std::pair(&links_[source.server_index].front(), rates_.link),
                      std::pair(&links_[target.server_index].back(), rates_.link)};
  };
  for (const Copy* copy : copies) {
    for (const auto& [resource, rate] : list_resources(copy)) ++resource->user_count;
  }
  std::erase_if(copies, [&](Copy* copy) {
    const auto resources = list_resources(copy);
    auto share = static_cast<double>(copy->remaining_bytes);
    for (const auto& [resource, rate] : resources) {
      share =
          std::min(share, std::max(resource->remaining_seconds, 0.0) * rate / resource->user_count);
    }
    for (const auto& [resource, rate] : resources) {
      resource->remaining_seconds -= share / rate;
      --resource->user_count;
    }
    const auto byte_count = static_cast<uint64_t>(share);
    Disk& target = get_disk(copy->target);
    target.usage.used_bytes += byte_count;
    target.reserved_bytes -= byte_count;
    copy->remaining_bytes -= byte_count;
    copied_bytes_ += static_cast<double>(byte_count);
    if (copy->remaining_bytes == 0) copy->completed.notify_all();
    return byte_count == 0 || copy->remaining_bytes == 0;
  });
}

}  // namespace evac::fleet
