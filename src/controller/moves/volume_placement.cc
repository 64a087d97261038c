#include "controller/moves/volume_placement.h"

#include "protocol/space_messages.h"

namespace evac {
namespace {

/// See docs/guide/volumes.md.
constexpr uint32_t kDefaultStripeWidth = 16;
constexpr uint32_t kDefaultStripeUnitBlocks = kMiB / kBlockSize;
constexpr uint32_t kMaximumStripeWidth = 256;
/// The plans of stripe groups that a volume may discard: at first, and for each further group. They
/// bound the time that is spent if the constraints allow no distinct disks.
constexpr uint32_t kFirstPlanRetryCount = 32;
constexpr uint32_t kPlanRetriesPerGroup = 4;

uint32_t choose_default_width(const MapState& state, const VolumeRecord& volume) {
  // Units of a whole extent are the unstriped layout.
  if (volume.stripe_unit_blocks == state.get_cluster()->get_extent_blocks(volume)) return 1;
  const uint64_t unit_count =
      divide_rounding_up(volume.size_bytes, volume.stripe_unit_blocks * kBlockSize);
  // More extents than disks would add only seeks.
  const auto can_hold_volume = [&](const DiskRecord& disk) {
    return disk.has_capacity() && is_in_class(disk.kind, volume.settings.disk_class);
  };
  const uint64_t disk_count = std::ranges::distance(state.get_disks() | std::views::values |
                                                    std::views::filter(can_hold_volume) |
                                                    std::views::take(kDefaultStripeWidth));
  return std::min(unit_count, disk_count);
}

}  // namespace

Result<void> check_disk_class(const FailureDomains& domains, DiskKind kind) {
  if (domains.can_hold_extents(kind)) {
    if (!domains.is_retired(kind)) return {};
    return make_error(
        ErrorCode::invalid_argument,
        "all disks of class={} are draining or drained; use class={}, or `evac disk undrain`",
        get_kind_name(kind), get_kind_name(get_other_kind(kind)));
  }
  const FailureDomains::KindGroup& group = domains.get_group(kind);
  return make_error(
      ErrorCode::invalid_argument,
      "class={0} needs {0} disks on {1} servers{2}, but the cluster has server_count={3} "
      "rack_count={4} with them; see the KIND column of `evac disk list`",
      get_kind_name(kind), kReplicaCount,
      domains.get_expected_rack_count() > 1 ? " in at least 2 racks" : "", group.server_count,
      group.rack_count);
}

DiskClass choose_default_class(const FailureDomains& domains) {
  for (const DiskKind kind : kDiskKinds) {
    if (domains.can_receive_extents(kind)) return kind;
  }
  for (const DiskKind kind : kDiskKinds) {
    if (domains.can_hold_extents(kind) && domains.get_group(kind).expected_server_count > 0)
      return kind;
  }
  return std::nullopt;
}

Result<void> choose_stripes(const MapState& state, std::optional<uint32_t> width,
                            std::optional<uint32_t> unit_blocks, VolumeRecord& volume) {
  const uint32_t extent_blocks = state.get_cluster()->get_extent_blocks(volume);
  if (width && (*width == 0 || *width > kMaximumStripeWidth)) {
    return make_error(ErrorCode::invalid_argument, "stripe_width={} is not between 1 and {}",
                      *width, kMaximumStripeWidth);
  }
  if (unit_blocks && (!std::has_single_bit(*unit_blocks) || *unit_blocks > extent_blocks)) {
    return make_error(ErrorCode::invalid_argument,
                      "stripe_unit={} is not a power of two between {} and extent_size={}",
                      *unit_blocks * kBlockSize, kBlockSize, extent_blocks * kBlockSize);
  }
  volume.stripe_unit_blocks =
      unit_blocks.value_or(std::min(kDefaultStripeUnitBlocks, extent_blocks));
  volume.stripe_width = width.value_or(choose_default_width(state, volume));
  if (volume.stripe_width > 1) return {};
  volume.stripe_width = 0;
  volume.stripe_unit_blocks = 0;
  return {};
}

VolumePlacement::VolumePlacement(const Fleet& fleet,
                                 std::shared_ptr<const WritableCapacity> capacity,
                                 const MapState& state, const VolumeRecord& volume,
                                 uint64_t reserved_bytes)
    : fleet_(fleet),
      id_(volume.id),
      disk_class_(volume.settings.disk_class),
      layout_(*state.get_cluster(), volume),
      extent_size_shift_(volume.extent_size_shift),
      previous_reserved_bytes_(volume.reserved_bytes),
      reserved_bytes_(std::max(reserved_bytes, volume.reserved_bytes)) {
  if (layout_.is_striped()) spread_.emplace(fleet, std::move(capacity), layout_.get_stripe_width());
  if (spread_ && spread_->has_disk_for_each_copy()) plan_retry_count_ = kFirstPlanRetryCount;
}

void VolumePlacement::start_transaction(const MapState& state) {
  const uint32_t extent_count = state.get_extent_count(id_);
  for (; reserved_bytes_ > 0 && committed_count_ < extent_count; ++committed_count_) {
    for (const DiskId disk : auto(state.find_entry({id_, committed_count_})->get_write_set())) {
      committed_bytes_[disk] += get_added_bytes(committed_count_);
    }
  }
  planned_bytes_ = committed_bytes_;
  placement_.emplace(fleet_, state, disk_class_);
  group_plan_.clear();
  if (!spread_) return;
  spread_->start_group();
  for (uint32_t index = layout_.get_group_start(extent_count); index < extent_count; ++index) {
    spread_->count_copies(state.find_entry({id_, index})->get_write_set());
  }
}

Result<ReplicaSet> VolumePlacement::place_extent(uint32_t index) {
  if (spread_ && index == layout_.get_group_start(index)) {
    plan_group(index);
    spread_->start_group();
  }
  if (group_plan_.empty()) return choose_disks(index, *placement_, planned_bytes_);
  const ReplicaSet disks = group_plan_.front();
  group_plan_.pop_front();
  for (const DiskId disk : disks) placement_->count_placed_copy(disk);
  count_copies(index, disks, planned_bytes_);
  return disks;
}

/// The early extents can leave the last ones only used disks, because racks and batches restrict
/// the combinations. Another random plan usually avoids that.
void VolumePlacement::plan_group(uint32_t first_index) {
  for (; plan_retry_count_ > 0; --plan_retry_count_) {
    Placement placement = *placement_;
    BytesByDisk planned_bytes = planned_bytes_;
    spread_->start_group();
    std::deque<ReplicaSet> plan;
    while (plan.size() < layout_.get_stripe_width()) {
      const auto disks = choose_disks(first_index + plan.size(), placement, planned_bytes);
      if (!disks) return;
      plan.push_back(*disks);
    }
    if (spread_->has_excess()) continue;
    group_plan_ = std::move(plan);
    plan_retry_count_ = std::min(plan_retry_count_ + kPlanRetriesPerGroup, kFirstPlanRetryCount);
    return;
  }
}

Result<ReplicaSet> VolumePlacement::choose_disks(uint32_t index, Placement& placement,
                                                 BytesByDisk& planned_bytes) {
  const ReplicaSet disks =
      EVAC_TRY(placement.place_new_extent({.spread = spread_ ? &*spread_ : nullptr,
                                           .reserved_bytes = get_added_bytes(index),
                                           .planned_bytes = &planned_bytes,
                                           .extent_size_shift = extent_size_shift_}));
  count_copies(index, disks, planned_bytes);
  return disks;
}

void VolumePlacement::count_copies(uint32_t index, const ReplicaSet& disks,
                                   BytesByDisk& planned_bytes) {
  if (spread_) spread_->count_copies(disks);
  const uint64_t added_bytes = get_added_bytes(index);
  if (added_bytes == 0) return;
  for (const DiskId disk : disks) planned_bytes[disk] += added_bytes;
}

uint64_t VolumePlacement::get_added_bytes(uint32_t index) const {
  return kBlockSize * (layout_.count_extent_blocks(index, reserved_bytes_) -
                       layout_.count_extent_blocks(index, previous_reserved_bytes_));
}

}  // namespace evac
