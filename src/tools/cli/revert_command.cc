#include <fmt/format.h>

#include "client/snapshot_holder.h"
#include "map/ownership.h"
#include "tools/cli/commands.h"
#include "tools/cli/snapshot_lookup.h"
#include "tools/cli/transfer_progress.h"
#include "tools/cli/volume_lookup.h"

namespace evac {
namespace {

struct RevertOptions {
  std::string name;
  std::string snapshot_name;
  SnapshotPath source;
  bool discards_changes = false;
};

/// Keeps the present contents of the `volumes` of `target`, and returns the snapshot's name. A
/// partial volume has none: the interrupted command has kept them.
Result<std::string> keep_present_contents(ClusterSession& session, const std::string& target,
                                          const std::vector<VolumeRecord>& volumes) {
  std::vector<std::string> targets;
  for (const VolumeRecord& volume : volumes) {
    if (!volume.transfer) targets.push_back(volume.name);
  }
  if (targets.empty()) return "";
  if (targets.size() == volumes.size()) targets = {target};
  std::string name = make_unused_name(make_timed_name("before-revert", get_wall_time()), volumes);
  for (const std::string& complete_target : targets) {
    // The snapshot to which the volume returns has made it thin already.
    EVAC_TRY(request_creation(
        session, {complete_target, name, get_random().draw_uuid(), {.allows_thin = true}}));
  }
  return name;
}

Result<void> revert_volumes(Invocation& invocation, ClusterSession& session,
                            const RevertOptions& options) {
  const std::vector<VolumeRecord> volumes =
      EVAC_TRY(session.call_controller(ListSnapshotsRequest{options.name})).volumes;
  std::vector<std::string> names;
  for (const VolumeRecord& volume : volumes) {
    EVAC_TRY(find_ready_snapshot(volume, options.snapshot_name));
    EVAC_TRY(check_revertible(volume));
    if (!volume.transfer) EVAC_TRY(check_no_owner(volume, "run `evac volume fence`"));
    names.push_back(volume.name);
  }
  // A later snapshot lets the newest one expire. Once a volume is partial, it needs no hold.
  std::vector<SnapshotHolder> holders;
  for (const VolumeRecord& volume : volumes) {
    SnapshotHolder& holder = holders.emplace_back(session.get_controllers(), volume, "revert");
    const SnapshotRecord snapshot = *find_ready_snapshot(volume, options.snapshot_name);
    if (snapshot.expiry_time)
      EVAC_TRY(session.get_loop().run(holder.hold_only(snapshot.uuid, snapshot.uuid)));
  }
  const std::string kept_name =
      options.discards_changes ? ""
                               : EVAC_TRY(keep_present_contents(session, options.name, volumes));
  const std::string command =
      fmt::format("evac volume revert {} {}", options.name, options.snapshot_name);
  EVAC_TRY(session.run_client([&](VolumeClient& client) {
    return revert_to_snapshot(
        client, volumes, options.snapshot_name, command,
        [](const std::string& name) { return make_progress_printer("Reverting " + name); });
  }));
  for (SnapshotHolder& holder : holders) EVAC_TRY(session.get_loop().run(holder.release_all()));
  print_result(invocation,
               {{"volumes", names},
                {"snapshot", options.snapshot_name},
                {"before_revert_snapshot", convert_text_to_json(kept_name)}},
               fmt::format("Reverted {} to {}{}", options.name, options.snapshot_name,
                           kept_name.empty() ? "" : "; its former contents are in " + kept_name));
  return {};
}

Result<void> clone_snapshot(Invocation& invocation, ClusterSession& session,
                            const RevertOptions& options) {
  const FoundSnapshot found = EVAC_TRY(fetch_snapshot(session, options.source));
  const VolumeTransfer transfer{
      .source = found.snapshot.uuid,
      .command = fmt::format("evac volume clone {} {}", found.get_path(), options.name)};
  SnapshotHolder holder(session.get_controllers(), found.volume,
                        ("clone-" + options.name).substr(0, kMaximumSnapshotNameLength));
  VolumeRecord clone;
  EVAC_TRY(session.run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const std::shared_ptr<Volume> source = EVAC_CO_TRY(co_await open_snapshot(client, found));
    const ChangedRanges ranges = EVAC_CO_TRY(co_await list_changed_ranges(*source));
    const TransferTarget target = EVAC_CO_TRY(co_await begin_creating_transfer(
        client, {.name = options.name, .size_bytes = source->get_size()}, transfer));
    clone = target.record;
    const Uuid uuid = found.snapshot.uuid;
    if (found.snapshot.expiry_time) EVAC_CO_TRY(co_await holder.hold_only(uuid, uuid));
    EVAC_CO_TRY(co_await finish_transfer(
        client, target,
        co_await copy_ranges(*source, *target.volume, ranges,
                             make_progress_printer("Cloning to " + options.name))));
    co_return co_await holder.release_all();
  }));
  print_result(invocation, convert_to_json(clone),
               fmt::format("Cloned {} to volume {}", found.get_path(), clone.name));
  return {};
}

}  // namespace

void register_revert_commands(Command volume_group) {
  const auto options = std::make_shared<RevertOptions>();
  volume_group
      .add_command("revert", "Return a volume that has no owner to one of its snapshots",
                   {"evac volume revert scans monday"},
                   make_cluster_action(revert_volumes, options))
      .add_option({"NAME", "", "Name of the volume or group", Presence::required}, options->name,
                  parse_text)
      .add_option({"SNAPSHOT", "", "Name of the snapshot", Presence::required},
                  options->snapshot_name, parse_text)
      .add_flag("--discard-changes", "Take no snapshot of the present contents first",
                options->discards_changes);
  volume_group
      .add_command("clone", "Copy a snapshot into a new, independent volume",
                   {"evac volume clone scans/monday scans-test"},
                   make_cluster_action(clone_snapshot, options))
      .add_option({"VOLUME/SNAPSHOT", "", "The snapshot", Presence::required}, options->source,
                  parse_snapshot_argument)
      .add_option({"NEW_NAME", "", "Name of the new volume", Presence::required}, options->name,
                  parse_text);
}

}  // namespace evac
