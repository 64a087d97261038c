#include <fmt/format.h>

#include "client/snapshot_holder.h"
#include "map/ownership.h"
#include "protocol/access.h"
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

/// Returns a name for a command's hold on snapshots of `volume` that no user would choose.
std::string make_command_hold(std::string_view prefix, const VolumeRecord& volume) {
  constexpr size_t kSuffixLength = 9;
  return fmt::format("{}-{:08x}", prefix.substr(0, kMaximumSnapshotNameLength - kSuffixLength),
                     volume.creation_id.low & UINT32_MAX);
}

/// Returns the snapshots that one creation has taken of all `volumes`. Their names can differ.
Result<SnapshotSet> find_named_set(std::span<const VolumeRecord> volumes,
                                   const RevertOptions& options) {
  std::vector<SnapshotSet> sets = list_snapshot_sets(volumes);
  std::erase_if(sets, [&](const SnapshotSet& set) {
    return std::ranges::count(set, options.snapshot_name, &SnapshotRecord::name) == 0;
  });
  if (sets.size() == 1) return sets.front();
  for (const VolumeRecord& volume : volumes)
    EVAC_TRY(find_ready_snapshot(volume, options.snapshot_name));
  return make_error(
      ErrorCode::invalid_argument,
      "the snapshots '{}' of the volumes of '{}' were not taken together; revert each "
      "volume by its own name",
      options.snapshot_name, options.name);
}

/// Fails if a volume that has left the group has a part of its `snapshot`.
Result<void> check_whole_group(ClusterSession& session, const std::string& group,
                               const SnapshotRecord& snapshot) {
  for (const VolumeRecord& volume :
       EVAC_TRY(session.call_controller(ListSnapshotsRequest{})).volumes) {
    for (const SnapshotRecord& other : list_ready_snapshots(volume)) {
      if (volume.snapshots.group == group || !has_same_creation(other, snapshot)) continue;
      return make_error(ErrorCode::conflict,
                        "snapshot '{}/{}' includes volume '{}', which is no longer in that group; "
                        "revert each volume by its own name",
                        group, snapshot.name, volume.name);
    }
  }
  return {};
}

/// Returns the name of the snapshot of the result, or an empty one. Warns if that has left the
/// newest snapshot with other contents, as `kept_name` has.
Result<std::string> fetch_result_name(ClusterSession& session, const std::string& target,
                                      const RevertPlan& plan, const std::string& kept_name) {
  const VolumeRecord volume =
      EVAC_TRY(session.call_controller(ListSnapshotsRequest{target})).volumes.front();
  if (find_ready_snapshot(volume, plan.result_name)) return plan.result_name;
  if (volume.mirror.role == MirrorRole::primary &&
      (!kept_name.empty() || !is_current_snapshot(plan.volumes.front(), plan.snapshots.front()))) {
    print_diagnostic(
        "evac: warning: no snapshot of the result could be taken; take one of '{}', so that "
        "mirrors and backups get the reverted contents\n",
        target);
  }
  return "";
}

Result<void> revert_volumes(Invocation& invocation, ClusterSession& session,
                            const RevertOptions& options) {
  // A restricted role may take the holds and the snapshot that precede the transfer.
  if (const std::optional<TlsContext>& tls = session.get_config().security.tls) {
    const CertificateSummary certificate = tls->get_certificate();
    EVAC_TRY(check_method_access(
        {.identity = PeerIdentity{.role = certificate.role, .name = certificate.name}},
        std::to_underlying(Method::begin_transfer)));
  }
  const std::vector<VolumeRecord> volumes =
      EVAC_TRY(session.call_controller(ListSnapshotsRequest{options.name})).volumes;
  const RevertPlan plan{
      .volumes = volumes,
      .snapshots = EVAC_TRY(find_named_set(volumes, options)),
      .command = fmt::format("evac volume revert {} {}", options.name, options.snapshot_name),
      .result_name = make_unused_name(make_timed_name("reverted", get_wall_time()), volumes),
      .group = volumes.front().name != options.name ? options.name : ""};
  if (!plan.group.empty()) EVAC_TRY(check_whole_group(session, plan.group, plan.snapshots.front()));
  std::vector<std::string> names;
  // The interrupted command has kept the contents of a partial volume.
  std::vector<std::string> kept_names;
  for (const VolumeRecord& volume : volumes) {
    EVAC_TRY(check_revertible(volume));
    names.push_back(volume.name);
    if (volume.transfer) continue;
    EVAC_TRY(check_no_owner(volume, "run `evac volume fence`"));
    if (!options.discards_changes) kept_names.push_back(volume.name);
  }
  // A later snapshot lets the newest one expire. Once a volume is partial, it needs no hold.
  std::vector<SnapshotHolder> holders;
  for (size_t index = 0; index < volumes.size(); ++index) {
    SnapshotHolder& holder = holders.emplace_back(session.get_controllers(), volumes[index],
                                                  make_command_hold("revert", volumes[index]));
    const SnapshotRecord& snapshot = plan.snapshots[index];
    if (snapshot.expiry_time)
      EVAC_TRY(session.get_loop().run(holder.hold_only(snapshot.uuid, snapshot.uuid)));
  }
  const std::string kept_name =
      EVAC_TRY(keep_replaced_contents(session, options.name, volumes, kept_names, "before-revert"));
  EVAC_TRY(session.run_client([&](VolumeClient& client) {
    return revert_to_snapshot(client, plan, [](const std::string& name) {
      return make_progress_printer("Reverting " + name);
    });
  }));
  for (SnapshotHolder& holder : holders) EVAC_TRY(session.get_loop().run(holder.release_all()));
  for (size_t index = 0; index < volumes.size(); ++index)
    EVAC_TRY(check_fully_reverted(volumes[index], plan.snapshots[index].uuid));
  const std::string result_name =
      EVAC_TRY(fetch_result_name(session, options.name, plan, kept_name));
  print_result(invocation,
               {{"volumes", names},
                {"snapshot", options.snapshot_name},
                {"before_revert_snapshot", convert_text_to_json(kept_name)},
                {"reverted_snapshot", convert_text_to_json(result_name)}},
               fmt::format("Reverted {} to {}{}{}", options.name, options.snapshot_name,
                           kept_name.empty() ? "" : "; its former contents are in " + kept_name,
                           describe_fenced_owners(volumes)));
  return {};
}

Result<void> clone_snapshot(Invocation& invocation, ClusterSession& session,
                            const RevertOptions& options) {
  const FoundSnapshot found = EVAC_TRY(fetch_snapshot(session, options.source));
  const VolumeTransfer transfer{
      .source = found.snapshot.uuid,
      .command = fmt::format("evac volume clone {} {}", found.get_path(), options.name)};
  SnapshotHolder holder(session.get_controllers(), found.volume,
                        make_command_hold("clone-" + options.name, found.volume));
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
