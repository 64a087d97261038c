#include "controller/moves/extent_move.h"

namespace evac {
namespace {

IoPriority get_io_priority(Urgency urgency) {
  if (!is_planned(urgency)) return IoPriority::repair;
  if (urgency == Urgency::rebalance) return IoPriority::rebalance;
  return urgency == Urgency::one_flagged ? IoPriority::evacuation : IoPriority::exposed;
}

}  // namespace

PlacementRequest ExtentMove::make_placement_request() const {
  if (!is_planned(urgency_)) return {*size_bytes_, SpaceClass::repair};
  // An exposed extent keeps one flagged copy for later, so that time and space go to the others.
  const bool is_exposed = urgency_ == Urgency::three_flagged || urgency_ == Urgency::two_flagged;
  return {*size_bytes_, SpaceClass::planned_move, is_exposed ? 1U : 0U};
}

Task<Result<void>> ExtentMove::observe_extent() {
  observed_ = EVAC_CO_TRY(controller_.observe_entry(extent_));
  if (!size_bytes_) {
    size_bytes_ = EVAC_CO_TRY(co_await controller_.query_extent_size(extent_, observed_));
  }
  co_return {};
}

Task<Result<void>> ExtentMove::plan() {
  EVAC_CO_TRY(co_await observe_extent());
  co_return choose_target(DiskId::none);
}

Task<Result<void>> ExtentMove::plan_replacement(DiskId source, DiskId target) {
  EVAC_CO_TRY(co_await observe_extent());
  const ExtentEntry& entry = observed_.entry;
  if (entry.is_moving() || !contains_disk(entry.current, source) || entry.has_member(target)) {
    co_return make_error(ErrorCode::conflict, "extent={} has changed", extent_);
  }
  if (!has_free_space(controller_.fleet.get_disk(target), *size_bytes_, SpaceClass::planned_move)) {
    co_return make_error(ErrorCode::no_space, "{} has no room for extent={}", target, extent_);
  }
  target_ = replace_disk(entry.current, source, target);
  reserve_disks();
  co_return {};
}

Result<void> ExtentMove::choose_target(DiskId excluded_disk) {
  release_disks();
  const Fleet& fleet = controller_.fleet;
  const ExtentEntry& entry = observed_.entry;
  PlacementRequest request = make_placement_request();
  request.excluded_disk = excluded_disk;
  const ReplicaSet target =
      Placement(fleet, controller_.get_map()).choose_write_set(entry, request);
  const bool is_complete = std::ranges::all_of(target, [&](DiskId disk) {
    return disk != excluded_disk && fleet.is_available(fleet.get_disk(disk));
  });
  if (!is_complete || (!entry.is_moving() && target == entry.current)) {
    return make_error(ErrorCode::no_space, "{}",
                      is_planned(urgency_)
                          ? "no unflagged disk on another server and rack has room below its limit"
                          : "no working disk on another server has room");
  }
  target_ = target;
  reserve_disks();
  return {};
}

void ExtentMove::reserve_disks() {
  Fleet& fleet = controller_.fleet;
  for (const DiskId disk : *target_) {
    if (contains_disk(observed_.entry.current, disk)) continue;
    const DiskId source = std::ranges::min(observed_.entry.current, {}, [&](DiskId id) {
      const FleetDisk& peer = fleet.get_disk(id);
      return std::tuple(!fleet.is_writable(peer), peer.record.is_flagged(), peer.copy_count,
                        mix_bits(hash_value(extent_) + std::to_underlying(id)));
    });
    copies_.emplace_back(disk, source);
    fleet.get_disk(disk).reserved_bytes += *size_bytes_;
    ++fleet.get_disk(disk).copy_count;
    ++fleet.get_disk(source).copy_count;
  }
}

void ExtentMove::release_disks() {
  Fleet& fleet = controller_.fleet;
  for (const auto& [disk, source] : copies_) {
    fleet.get_disk(disk).reserved_bytes -= *size_bytes_;
    --fleet.get_disk(disk).copy_count;
    --fleet.get_disk(source).copy_count;
  }
  copies_.clear();
}

bool ExtentMove::is_plan_valid() const {
  if (!target_) return true;
  const Fleet& fleet = controller_.fleet;
  const Placement placement(fleet, controller_.get_map());
  const ExtentEntry& entry = observed_.entry;
  const auto is_healthy = [&](DiskId disk) {
    return placement.is_usable(entry, disk) && !fleet.get_disk(disk).record.is_flagged();
  };
  const auto is_bad_target = [&](const auto& copy) {
    return is_planned(urgency_) ? !is_healthy(copy.first) : !placement.is_usable(entry, copy.first);
  };
  const auto has_recovered = [&](DiskId disk) {
    return !contains_disk(*target_, disk) && is_healthy(disk) &&
           !placement.has_shared_server(entry.current);
  };
  return std::ranges::none_of(copies_, is_bad_target) &&
         std::ranges::none_of(entry.current, has_recovered);
}

Task<Result<void>> ExtentMove::execute() {
  for (DiskId evicted_disk = DiskId::none;;) {
    if (observed_.entry.next != target_) {
      const ExtentEntry mirrored = observed_.entry.start_transition(*target_, evicted_disk);
      EVAC_CO_TRY(co_await controller_.committer.commit({extent_, mirrored}));
      observed_ = EVAC_CO_TRY(controller_.observe_entry(extent_));
      if (observed_.entry != mirrored) {
        co_return make_error(ErrorCode::conflict, "extent={} has changed", extent_);
      }
    }
    const std::optional<Failure> failure = co_await synchronize_members();
    if (!failure) break;
    const ErrorCode code = failure->error.code;
    if (code != ErrorCode::no_space && code != ErrorCode::io_error) {
      co_return std::unexpected(failure->error);
    }
    evicted_disk = failure->disk;
    EVAC_CO_TRY(choose_target(evicted_disk));
  }
  co_return co_await controller_.committer.commit(
      {extent_, observed_.entry.cut_over(), copied_block_count_});
}

/// Returns the first failure, without waiting for the other members.
Task<std::optional<ExtentMove::Failure>> ExtentMove::synchronize_members() {
  std::optional<Failure> failure;
  size_t remaining_count = kReplicaCount;
  Signal progressed;
  const auto run_member = [&](DiskId disk) -> Task<void> {
    Result<void> result = co_await synchronize_member(disk);
    if (!result && !failure) failure = {disk, std::move(result).error()};
    --remaining_count;
    progressed.notify_all();
  };
  for (const DiskId disk : observed_.entry.get_members()) {
    co_await controller_.wait_for_map_push(disk, observed_.revision);
  }
  TaskScope members;
  for (const DiskId disk : *target_) members.spawn(run_member(disk));
  while (remaining_count > 0 && !failure) co_await progressed.wait();
  co_return failure;
}

Task<Result<void>> ExtentMove::synchronize_member(DiskId disk) {
  SynchronizeRequest request{.priority = get_io_priority(urgency_)};
  for (const auto& [target, source] : copies_) {
    if (target == disk) request.preferred_source = source;
  }
  while (true) {
    const auto response =
        EVAC_CO_TRY(co_await controller_.call_replica(disk, extent_, observed_, request));
    if (!response.is_complete) continue;
    copied_block_count_ += response.copied_block_count;
    co_return {};
  }
}

}  // namespace evac
