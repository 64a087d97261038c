#include "tools/cli/commands.h"
#include "tools/cli/disk_addition.h"
#include "tools/cli/disk_removal.h"
#include "tools/cli/disk_selection.h"

namespace evac {
namespace {

/// Disks destage within 6 s, unless one of them hangs.
constexpr Duration kRingReleaseTimeout = 30s;
constexpr Duration kRingReleasePollInterval = 100ms;

struct FlashRemovalOptions {
  std::vector<std::string> ids;
  bool is_forced = false;
};

Result<void> print_flash_devices(Invocation& invocation, ClusterSession& session) {
  Json document = Json::array();
  std::vector<TableRow> rows = {
      {"ID", "SERVER", "STATE", "WEAR", "LOG USED", "LOG SIZE", "WRITTEN", "SERIAL", "PATH"}};
  for (const DiskSummary& device : EVAC_TRY(session.list_flash_devices())) {
    const DiskRecord& record = device.record;
    document.push_back(convert_flash_to_json(device));
    const std::string_view state = get_flash_state_name(device.flash_condition);
    const std::string_view condition = get_condition_name(device.flash_condition);
    rows.push_back(
        {fmt::format("{}", record.id), record.server,
         state == condition ? std::string(state) : fmt::format("{} ({})", state, condition),
         device.used_endurance_percent ? fmt::format("{}%", *device.used_endurance_percent)
                                       : "unknown",
         format_size(device.log.ring_used_bytes), format_size(device.log.ring_bytes),
         format_size(device.log.ring_written_bytes), describe_property(record.serial),
         record.path});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

Result<void> apply_disk_action(ClusterSession& session, DiskAction action, DiskId id) {
  EVAC_TRY(session.call_controller(ChangeDisksRequest{action, {id}}));
  return {};
}

/// Returns once no disk can need the ring of the device, or, if `is_forced`, gives up an offline
/// one.
Result<void> release_flash_device(ClusterSession& session, DiskId id, bool is_forced) {
  const std::vector<std::string> ids = {fmt::format("{}", id)};
  for (const TimePoint deadline = get_now() + kRingReleaseTimeout;;
       session.wait_for(kRingReleasePollInterval)) {
    const DiskSummary device = EVAC_TRY(session.find_disks(ids, {.removed_disks = {id}})).front();
    if (device.state == DiskState::failed || device.state == DiskState::drained) return {};
    if (device.state == DiskState::offline) {
      if (is_forced) return apply_disk_action(session, DiskAction::mark_failed, id);
      return make_error(ErrorCode::conflict,
                        "cannot remove {}: it is offline, and can hold writes that the disks of "
                        "server={} have not stored. Start the server; if the device is destroyed, "
                        "pass --force",
                        id, device.record.server);
    }
    if (!device.record.is_flagged()) EVAC_TRY(apply_disk_action(session, DiskAction::drain, id));
    if (get_now() < deadline) continue;
    return make_error(ErrorCode::timeout,
                      "cannot remove {}: it takes no more writes, but a disk of server={} has not "
                      "stored those that it holds. Run `evac disk fail` for a stalled disk, and "
                      "repeat the command",
                      id, device.record.server);
  }
}

Result<void> remove_flash_devices(Invocation& invocation, ClusterSession& session,
                                  const FlashRemovalOptions& options) {
  ListDisksRequest request;
  for (const std::string& id : options.ids) {
    request.removed_disks.push_back(EVAC_TRY(parse_disk_id(id)));
  }
  for (const DiskSummary& device : EVAC_TRY(session.find_disks(options.ids, request))) {
    if (device.record.is_log_device) continue;
    return make_error(ErrorCode::invalid_argument,
                      "{} is a data disk, not a flash device; see `evac flash list`",
                      device.record.id);
  }
  for (const DiskId id : request.removed_disks) {
    EVAC_TRY(release_flash_device(session, id, options.is_forced));
  }
  return remove_disks(invocation, session, options.ids, options.is_forced);
}

}  // namespace

void register_flash_commands(Command root) {
  Command group = root.add_group("flash", "List, add and remove the write log's flash devices");
  group.add_command("list", "List the flash devices", {"evac flash list", "evac flash list --json"},
                    make_cluster_action(print_flash_devices));
  register_flash_addition_command(group);
  const auto options = std::make_shared<FlashRemovalOptions>();
  group
      .add_command("remove", "Empty and unregister flash devices, and erase plaintext ones",
                   {"evac flash remove disk-3"}, make_cluster_action(remove_flash_devices, options))
      .add_list({"ID", "", "Ids from `evac flash list`", Presence::required}, options->ids)
      .add_flag("--force",
                "Also remove devices that are offline or can hold writes of absent disks",
                options->is_forced);
}

}  // namespace evac
