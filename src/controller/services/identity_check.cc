#include "controller/services/identity_check.h"

namespace evac {
namespace {

/// Returns the code of the refusal, if the process in `record` can still be serving.
std::optional<ErrorCode> find_incumbent(const Fleet& fleet, const ShardIdentity& shard,
                                        const DiskRecord& record) {
  if (record.is_lost() || shard.is_same_process(record)) return std::nullopt;
  if (fleet.is_responsive(fleet.get_disk(record.id))) return ErrorCode::already_exists;
  // This controller can be cut off from the incumbent. A process that has its address has replaced
  // it.
  if (record.is_online() && !shard.has_server_address(record)) return ErrorCode::retry;
  return std::nullopt;
}

/// True if `disk` reports an unconfirmed salvage or relocation, or has not reported its extents
/// yet.
bool can_be_unconfirmed(const FleetDisk& disk) {
  return disk.report.is_salvaged ||
         (disk.record.is_online() && disk.report.degraded_extent_count == UINT32_MAX);
}

bool has_last_copy(const ControllerState& controller, DiskId id) {
  const MapState& state = controller.get_map();
  const auto is_other_failure = [&](DiskId member) {
    const FleetDisk& disk = controller.fleet.get_disk(member);
    return member != id && (disk.record.is_lost() || disk.report.has_failed);
  };
  const auto is_other_copy = [&](DiskId member) {
    return member != id && !is_other_failure(member) &&
           !can_be_unconfirmed(controller.fleet.get_disk(member));
  };
  const auto is_last_in_set = [&](const ReplicaSet& disks) {
    return contains_disk(disks, id) && std::ranges::any_of(disks, is_other_failure) &&
           std::ranges::none_of(disks, is_other_copy);
  };
  return std::ranges::any_of(state.get_disk_extents(id), [&](ExtentId extent) {
    return std::ranges::any_of(state.find_entry(extent)->get_copy_sets(), is_last_in_set);
  });
}

}  // namespace

Result<bool> check_relocation(const ControllerState& controller,
                              const CheckIdentityRequest& request, const DiskRecord& record) {
  if (controller.get_map().get_cluster()->is_recovering || record.server.empty() ||
      record.server == request.shard.server ||
      (!record.serial.empty() && record.serial == request.serial)) {
    return false;
  }
  if (record.is_lost() || !has_last_copy(controller, record.id)) return true;
  return make_error(ErrorCode::conflict,
                    "the device can be an outdated copy of {}, which has the last copy of an "
                    "extent at server={} path={}; start that server, or run `evac disk fail {}` "
                    "first if the drive was taken from it",
                    record.id, record.server, record.path, record.id);
}

Result<void> check_identity(const ControllerState& controller, const ShardIdentity& shard,
                            std::optional<Uuid> disk) {
  // The records are outdated, and nothing registers.
  if (controller.get_map().get_cluster()->is_recovering) return {};
  for (const DiskRecord* record : controller.get_map().list_server_disks(shard.server)) {
    if (const auto code = find_incumbent(controller.fleet, shard, *record)) {
      return make_error(
          *code,
          "another server with name={} is running at address={}; give each server its own name",
          shard.server, record->address);
    }
  }
  const DiskRecord* record = disk ? controller.get_map().find_disk(*disk) : nullptr;
  if (record == nullptr) return {};
  if (const auto code = find_incumbent(controller.fleet, shard, *record)) {
    return make_error(*code, "the device is a copy of {}, which is in service at server={} path={}",
                      record->id, record->server, record->path);
  }
  return {};
}

}  // namespace evac
