#include <fmt/format.h>

#include "client/snapshot_holder.h"
#include "map/snapshot_creation.h"
#include "mirror/mirror_source.h"
#include "mirror/pull_plan.h"
#include "protocol/mirror_messages.h"
#include "tools/cli/commands.h"
#include "tools/cli/shell_quoting.h"
#include "tools/cli/snapshot_lookup.h"
#include "tools/cli/transfer_progress.h"
#include "tools/cli/volume_lookup.h"

namespace evac {
namespace {

constexpr Duration kPromotionPollInterval = 200ms;
/// A promotion fails if no gateway pulls for this long.
constexpr Duration kPullStartTimeout = 60s;

struct MirrorOptions {
  std::string name;
  std::string source;
  bool discards_changes = false;
  bool is_forced = false;
};

using SnapshotListing = ListSnapshotsRequest::Response;

Result<SnapshotListing> fetch_source_volumes(ClusterSession& session, const std::string& path,
                                             const std::string& target,
                                             std::span<const VolumeRecord> copies) {
  const auto fetch_volumes = [&]() -> Task<Result<SnapshotListing>> {
    const std::shared_ptr<MirrorSource> source = EVAC_CO_TRY(MirrorSource::open_cluster(path));
    co_return co_await source->fetch_volumes(target, copies);
  };
  return session.get_loop().run(fetch_volumes());
}

/// Returns the request for the snapshot `PREFIX-TIME` that a role change of `target` takes.
CreateSnapshotRequest make_role_snapshot(const std::string& target, std::string_view prefix,
                                         std::span<const VolumeRecord> volumes,
                                         Duration keep_duration) {
  CreateSnapshotRequest request = make_timed_request(target, prefix, volumes);
  request.options.keep_duration = keep_duration;
  request.is_reserved = true;
  return request;
}

/// Creates the volumes of `remote` that the cluster lacks, and their group.
Result<void> create_missing_volumes(ClusterSession& session, const MirrorOptions& options,
                                    const SnapshotListing& remote) {
  const auto local = EVAC_TRY(session.call_controller(ListVolumesRequest{}));
  if (local.cluster.id == remote.cluster_id) {
    return make_error(ErrorCode::invalid_argument, "--from {} is this cluster itself",
                      options.source);
  }
  SetGroupRequest group{options.name};
  std::vector<CreateVolumeRequest> creations;
  for (const VolumeRecord& source : remote.volumes) {
    EVAC_TRY(check_snapshot_support(source, {.allows_thin = true}));
    group.volumes.push_back(source.name);
    const Result<VolumeRecord> existing = find_volume(local, source.name);
    if (!existing) {
      creations.push_back({source.name, source.size_bytes, false, get_random().draw_uuid()});
      creations.back().transfer = {
          .source = kMirrorStartSource,
          .command = fmt::format("evac mirror start {} --from {}", options.name,
                                 quote_for_shell(options.source))};
    } else if (existing->mirror.role == MirrorRole::secondary) {
      return make_error(ErrorCode::already_exists,
                        "volume '{}' is already a secondary; `evac mirror status` shows its "
                        "source. For another source, run `evac mirror demote` first",
                        source.name);
    } else if (existing->mirror.role != MirrorRole::demoted &&
               !(existing->transfer && existing->transfer->source == kMirrorStartSource)) {
      return make_error(ErrorCode::conflict,
                        "volume '{}' exists and is not demoted; see `evac mirror demote`",
                        source.name);
    } else if (source.mirror.role == MirrorRole::secondary &&
               source.mirror.source_uuid == compute_volume_uuid(local.cluster.id, *existing)) {
      return make_error(ErrorCode::conflict,
                        "volume '{}' in {} is still a secondary of this one; run `evac mirror "
                        "promote {}` there first",
                        source.name, options.source, source.mirror.target);
    }
  }
  for (const CreateVolumeRequest& creation : creations) {
    EVAC_TRY(session.call_controller(creation, kVolumeChangeTimeout));
  }
  if (group.volumes != std::vector{options.name}) EVAC_TRY(session.call_controller(group));
  return {};
}

/// Returns the names of those `volumes` whose snapshots keep what they have written since `common`.
Result<std::vector<std::string>> list_diverged_volumes(ClusterSession& session,
                                                       const std::vector<VolumeRecord>& volumes,
                                                       const std::optional<SnapshotSet>& common) {
  std::vector<std::string> names;
  EVAC_TRY(session.run_client([&](VolumeClient& client) -> Task<Result<void>> {
    for (size_t index = 0; index < volumes.size(); ++index) {
      if (volumes[index].transfer) continue;
      const std::shared_ptr<Volume> volume =
          EVAC_CO_TRY(co_await client.open_volume(volumes[index].name, {.is_read_only = true}));
      const ChangedRanges changes = EVAC_CO_TRY(
          co_await list_changed_ranges(*volume, common ? (*common)[index].uuid : Uuid()));
      if (!changes.empty() || !volumes[index].is_settled()) names.push_back(volumes[index].name);
    }
    co_return {};
  }));
  const bool are_all_complete = std::ranges::none_of(
      volumes, [](const VolumeRecord& volume) { return volume.transfer.has_value(); });
  if (!names.empty() && are_all_complete) {
    names.resize(volumes.size());
    std::ranges::transform(volumes, names.begin(), &VolumeRecord::name);
  }
  return names;
}

Result<void> start_mirror(Invocation& invocation, ClusterSession& session, MirrorOptions options) {
  // The gateways have another working directory.
  std::error_code ignored_error;
  options.source = std::filesystem::absolute(options.source, ignored_error).lexically_normal();
  const SnapshotListing remote =
      EVAC_TRY(fetch_source_volumes(session, options.source, options.name, {}));
  EVAC_TRY(create_missing_volumes(session, options, remote));
  const std::vector<VolumeRecord> volumes =
      EVAC_TRY(session.call_controller(ListSnapshotsRequest{options.name})).volumes;
  if (volumes.size() != remote.volumes.size()) {
    return make_error(ErrorCode::conflict, "'{}' has other volumes in the source", options.name);
  }
  const std::optional<SnapshotSet> common = find_common_set(remote.volumes, volumes);
  std::string diverged_name;
  if (!options.discards_changes) {
    const std::vector<std::string> names =
        EVAC_TRY(list_diverged_volumes(session, volumes, common));
    diverged_name =
        EVAC_TRY(keep_replaced_contents(session, options.name, volumes, names, "diverged"));
  }
  SetMirrorRoleRequest request{options.name, MirrorRole::secondary, options.source};
  for (size_t index = 0; index < volumes.size(); ++index) {
    const VolumeId id = volumes[index].id;
    if (common) request.last_snapshots.push_back({id, (*common)[index].uuid});
    request.source_uuids.push_back(
        {id, compute_volume_uuid(remote.cluster_id, remote.volumes[index])});
  }
  EVAC_TRY(session.call_controller(request));
  // The source has kept this hold since its forced promotion.
  for (const VolumeRecord& volume : volumes) {
    SnapshotHolder holder(session.get_controllers(), volume,
                          make_mirror_hold({}, remote.cluster_id));
    EVAC_TRY(session.get_loop().run(holder.release_all()));
  }
  print_result(
      invocation,
      {{"name", options.name},
       {"source", options.source},
       {"diverged_snapshot", convert_text_to_json(diverged_name)}},
      fmt::format("{} is now a secondary of {}{}", options.name, options.source,
                  diverged_name.empty() ? "" : "; its own writes are in " + diverged_name));
  return {};
}

Result<void> print_mirror_status(Invocation& invocation, ClusterSession& session,
                                 const MirrorOptions& options) {
  constexpr std::array kRoleNames = {"primary", "demoted", "secondary"};
  const SnapshotListing listing =
      EVAC_TRY(session.call_controller(ListSnapshotsRequest{options.name}));
  Json document = Json::array();
  std::vector<TableRow> rows = {
      {"NAME", "ROLE", "STATE", "LAST SNAPSHOT", "LAG", "REMAINING", "SOURCE", "ERROR"}};
  for (const VolumeRecord& volume : listing.volumes) {
    const MirrorState& mirror = volume.mirror;
    if (options.name.empty() && mirror.target.empty()) continue;
    const bool is_secondary = mirror.role == MirrorRole::secondary;
    const SnapshotRecord* last = find_snapshot(volume, mirror.last_snapshot);
    const std::optional<SnapshotSet> current = find_current_set({&volume, 1});
    if (mirror.role == MirrorRole::primary) last = current ? &current->front() : nullptr;
    const Duration lag =
        last != nullptr ? std::max<Duration>(listing.now.wall_time - last->creation_time, 0s) : 0s;
    const char* state = !mirror.progress.last_error.empty()  ? "failing"
                        : is_secondary && volume.has_owner() ? "copying"
                                                             : "idle";
    const char* role = kRoleNames.at(std::to_underlying(mirror.role));
    document.push_back({{"name", volume.name},
                        {"role", role},
                        {"source", convert_text_to_json(mirror.source)},
                        {"state", state},
                        {"last_snapshot", last != nullptr ? Json(last->name) : Json()},
                        {"lag_seconds", last != nullptr ? Json(to_seconds(lag)) : Json()},
                        {"remaining_bytes", mirror.progress.remaining_bytes},
                        {"last_error", convert_text_to_json(mirror.progress.last_error)}});
    rows.push_back({volume.name, role, state, last != nullptr ? last->name : "-",
                    last != nullptr ? format_duration(lag) : "-",
                    format_size(mirror.progress.remaining_bytes), mirror.source,
                    mirror.progress.last_error});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

Result<void> demote_mirror(Invocation& invocation, ClusterSession& session,
                           const MirrorOptions& options) {
  const ListSnapshotsRequest listing_request{options.name};
  const CreateSnapshotRequest final_snapshot = make_role_snapshot(
      options.name, "demoted", EVAC_TRY(session.call_controller(listing_request)).volumes,
      kFailbackBaseRetention);
  // It waits for the end of another creation.
  EVAC_TRY(session.call_controller(
      SetMirrorRoleRequest{
          .target = options.name, .role = MirrorRole::demoted, .snapshot = final_snapshot},
      get_creation_timeout(final_snapshot.options)));
  const std::vector<VolumeRecord> volumes =
      EVAC_TRY(session.call_controller(listing_request)).volumes;
  std::string name;
  if (needs_final_snapshot(volumes) || find_ready_snapshot(volumes.front(), final_snapshot.name)) {
    if (const auto result = request_creation(session, final_snapshot); !result) {
      return make_error(
          result.error().code,
          "'{0}' is demoted and refuses writes, but has no final snapshot; repeat the "
          "command, or undo it with `evac mirror promote {0} --force`: {1}",
          options.name, result.error().message);
    }
    name = final_snapshot.name;
  }
  print_result(invocation, {{"name", options.name}, {"snapshot", convert_text_to_json(name)}},
               fmt::format("{} is demoted, and refuses writes{}", options.name,
                           name.empty() ? "" : "; its final snapshot is " + name));
  return {};
}

/// Returns the snapshots with which the demotion of `sources` has ended their writes.
Result<SnapshotSet> find_final_set(const std::string& target,
                                   std::span<const VolumeRecord> sources) {
  const std::optional<SnapshotSet> final_set = find_current_set(sources);
  if (final_set && std::ranges::all_of(sources, has_final_snapshot)) return *final_set;
  const auto has_role = [&](MirrorRole role) {
    return std::ranges::any_of(
        sources, [&](const VolumeRecord& volume) { return volume.mirror.role == role; });
  };
  if (has_role(MirrorRole::secondary)) {
    return make_error(ErrorCode::conflict,
                      "the source of '{}' is a secondary itself, and can lack the last writes; "
                      "promote that one, or add --force",
                      target);
  }
  return make_error(
      ErrorCode::conflict,
      "the source of '{0}' {1}; run `evac mirror demote {0}` on it, or add --force if "
      "it is lost",
      target,
      has_role(MirrorRole::primary) ? "can still be written"
                                    : "is demoted, but has no final snapshot");
}

/// Waits until the gateways have pulled the final snapshots of `remote`, and returns the volumes.
Result<SnapshotListing> wait_for_final_pull(ClusterSession& session, const std::string& target,
                                            const SnapshotListing& remote) {
  const SnapshotSet final_set = EVAC_TRY(find_final_set(target, remote.volumes));
  const auto is_pulled = [](const VolumeRecord& volume, const SnapshotRecord& snapshot) {
    return !volume.transfer && volume.mirror.last_snapshot == snapshot.uuid;
  };
  const TransferProgress progress = make_progress_printer("Pulling " + target);
  uint64_t total_bytes = 0;
  for (TimePoint deadline = get_now() + kPullStartTimeout;;
       session.wait_for(kPromotionPollInterval)) {
    SnapshotListing local = EVAC_TRY(session.call_controller(ListSnapshotsRequest{target}));
    uint64_t remaining_bytes = 0;
    for (const VolumeRecord& volume : local.volumes)
      remaining_bytes += volume.mirror.progress.remaining_bytes;
    total_bytes = std::max(total_bytes, remaining_bytes);
    progress(total_bytes - remaining_bytes, total_bytes);
    if (std::ranges::equal(local.volumes, final_set, is_pulled)) {
      for (const VolumeRecord& volume : local.volumes) {
        const SnapshotRecord* last = find_snapshot(volume, volume.mirror.last_snapshot);
        if (last == nullptr || !volume.layers.has_loss(last->limit)) continue;
        return make_error(ErrorCode::corrupt,
                          "'{}' has lost data since it pulled the final snapshot; promote and "
                          "demote the source again, so that another pull restores it",
                          volume.name);
      }
      return local;
    }
    const VolumeRecord& first = local.volumes.front();
    const std::string& error = first.mirror.progress.last_error;
    if (std::ranges::any_of(local.volumes, &VolumeRecord::has_owner) && error.empty())
      deadline = get_now() + kPullStartTimeout;
    if (get_now() > deadline) {
      return make_error(
          ErrorCode::timeout,
          "no gateway has pulled the final snapshot of '{}' within timeout={:.0f}s: {}", target,
          to_seconds(kPullStartTimeout), error.empty() ? "see `evac status`" : error);
    }
  }
}

/// Stops the pulls, and undoes an incomplete one.
Result<void> revert_to_last_snapshot(ClusterSession& session, const std::string& target,
                                     const std::vector<VolumeRecord>& observed) {
  if (std::ranges::all_of(observed, lacks_complete_pull)) {
    return make_error(ErrorCode::not_found, "'{}' has received no complete snapshot", target);
  }
  EVAC_TRY(session.call_controller(SetMirrorRoleRequest{target, MirrorRole::demoted}));
  RevertPlan plan{.command = fmt::format("evac mirror promote {} --force", target)};
  for (const VolumeRecord& volume :
       EVAC_TRY(session.call_controller(ListSnapshotsRequest{target})).volumes) {
    if (!volume.transfer || lacks_complete_pull(volume)) continue;
    plan.volumes.push_back(volume);
    plan.snapshots.push_back(EVAC_TRY(find_ready_snapshot(volume, volume.mirror.last_snapshot)));
  }
  if (plan.volumes.empty()) return {};
  return session.run_client([&](VolumeClient& client) {
    return revert_to_snapshot(client, plan, [](const std::string& name) {
      return make_progress_printer("Reverting " + name);
    });
  });
}

/// The final snapshot stays as the newest of its volume, so a failback needs no hold.
Task<Result<void>> release_source_holds(std::string path, std::string target, Uuid cluster_id) {
  const std::shared_ptr<MirrorSource> source = EVAC_CO_TRY(MirrorSource::open_cluster(path));
  const SnapshotListing remote = EVAC_CO_TRY(co_await source->fetch_volumes(target, {}));
  for (const VolumeRecord& volume : remote.volumes) {
    SnapshotHolder holder(source->get_client().get_controllers(), volume,
                          make_mirror_hold(remote, cluster_id));
    EVAC_CO_TRY(co_await holder.release_all());
  }
  co_return {};
}

/// True if a later snapshot, such as `diverged-TIME`, has contents that `volume` has given up.
bool has_superseded_snapshot(const VolumeRecord& volume) {
  const SnapshotSet snapshots = list_ready_snapshots(volume);
  return !snapshots.empty() && snapshots.back().uuid != volume.mirror.last_snapshot;
}

/// Makes `volumes` primaries, with their last snapshot or an equal one as their newest.
Result<void> commit_promotion(ClusterSession& session, const std::string& target,
                              const std::vector<VolumeRecord>& volumes) {
  SetMirrorRoleRequest request{target, MirrorRole::primary};
  for (const VolumeRecord& volume : volumes) {
    request.last_snapshots.push_back({volume.id, volume.mirror.last_snapshot});
  }
  if (std::ranges::any_of(volumes, has_superseded_snapshot))
    request.snapshot = make_role_snapshot(target, "promoted", volumes, kRepeatedContentsRetention);
  EVAC_TRY(session.call_controller(request, kVolumeChangeTimeout));
  if (!request.snapshot) return {};
  if (const auto result = request_creation(session, *request.snapshot); !result) {
    print_diagnostic(
        "evac: warning: take a snapshot, so that mirrors and backups follow '{}': {}\n", target,
        result.error().message);
  }
  return {};
}

Result<void> promote_mirror(Invocation& invocation, ClusterSession& session,
                            const MirrorOptions& options) {
  SnapshotListing local = EVAC_TRY(session.call_controller(ListSnapshotsRequest{options.name}));
  // A restored volume can have another role than the rest of its group.
  const MirrorState mirror =
      std::ranges::max_element(local.volumes, {}, [](const VolumeRecord& volume) {
        return volume.mirror.role;
      })->mirror;
  if (mirror.role == MirrorRole::primary) {
    return make_error(ErrorCode::conflict, "'{}' is already a primary", options.name);
  }
  if (options.is_forced) {
    EVAC_TRY(revert_to_last_snapshot(session, options.name, local.volumes));
    local = EVAC_TRY(session.call_controller(ListSnapshotsRequest{options.name}));
  } else if (mirror.role == MirrorRole::demoted) {
    return make_error(ErrorCode::conflict,
                      "'{}' is demoted, and pulls from no source; add --force if no other cluster "
                      "has been promoted since",
                      options.name);
  } else {
    Result<SnapshotListing> remote =
        fetch_source_volumes(session, mirror.source, options.name, local.volumes);
    if (!remote) remote.error().message += "; add --force if the source is lost";
    local = EVAC_TRY(wait_for_final_pull(session, options.name, EVAC_TRY(std::move(remote))));
  }
  std::vector<VolumeRecord> promoted;
  std::vector<std::string> omitted_names;
  for (const VolumeRecord& volume : local.volumes) {
    if (lacks_complete_pull(volume)) {
      omitted_names.push_back(volume.name);
    } else {
      promoted.push_back(volume);
    }
  }
  if (promoted.empty()) {
    return make_error(ErrorCode::conflict, "another command has changed '{}'; repeat this one",
                      options.name);
  }
  EVAC_TRY(commit_promotion(session, options.name, promoted));
  for (const std::string& name : omitted_names) {
    print_diagnostic(
        "evac: warning: volume '{}' has received no complete snapshot, so it has left group '{}', "
        "and stays partial\n",
        name, options.name);
  }
  if (!options.is_forced) {
    const Result<void> release =
        session.get_loop().run(release_source_holds(mirror.source, options.name, local.cluster_id));
    if (!release)
      print_diagnostic("evac: warning: the source keeps a hold: {}\n", release.error().message);
  }
  for (const VolumeRecord& volume : promoted)
    EVAC_TRY(check_fully_reverted(volume, volume.mirror.last_snapshot));
  const VolumeRecord& first = promoted.front();
  const SnapshotRecord* last = find_snapshot(first, first.mirror.last_snapshot);
  print_result(
      invocation,
      {{"snapshot", last != nullptr ? Json(last->name) : Json()},
       {"omitted_volumes", omitted_names},
       {"creation_time", last != nullptr ? Json(format_utc_time(last->creation_time)) : Json()}},
      fmt::format("{} is now a primary{}{}", options.name,
                  last == nullptr ? ""
                                  : fmt::format(", with the contents of {} from {}", last->name,
                                                format_utc_time(last->creation_time)),
                  describe_fenced_owners(promoted)));
  return {};
}

}  // namespace

void register_mirror_commands(Command root) {
  const auto options = std::make_shared<MirrorOptions>();
  Command group = root.add_group("mirror", "Follow the snapshots of a volume in another cluster");
  const auto add_command = [&](const std::string& name, const std::string& description,
                               const std::string& example, auto function,
                               Presence presence = Presence::required) {
    return group.add_command(name, description, {example}, make_cluster_action(function, options))
        .add_option({"NAME", "", "Name of the volume or group", presence}, options->name,
                    parse_text);
  };
  add_command("start", "Make NAME a secondary, which pulls each new snapshot of its source",
              "evac mirror start scans --from /etc/evac/main-site.toml", start_mirror)
      .add_option({"--from", "PATH",
                   "The source's client configuration, which the gateways read at the same path",
                   Presence::required},
                  options->source, parse_text)
      .add_flag("--discard-changes", "Take no snapshot of the writes that the source lacks",
                options->discards_changes);
  add_command("status", "Show the role and the lag of mirrored volumes",
              "evac mirror status --json", print_mirror_status, Presence::optional);
  add_command("demote", "Refuse writes from now on, take a final snapshot, and stop pulling",
              "evac mirror demote scans", demote_mirror);
  add_command("promote", "Pull the final snapshot of the demoted source, and permit writes",
              "evac mirror promote scans", promote_mirror)
      .add_flag("--force",
                "Use the last complete snapshot, without the source, which is not fenced",
                options->is_forced);
}

}  // namespace evac
