#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "map/snapshot_creation.h"
#include "nbd/export_name.h"
#include "tools/cli/commands.h"
#include "tools/cli/nbd_arguments.h"
#include "tools/cli/snapshot_lookup.h"

namespace evac {
namespace {

/// Covers the two waits of a deletion for the disks.
constexpr Duration kSnapshotChangeTimeout = 30s;

struct SnapshotCommandOptions {
  SnapshotPath path;
  std::string target;
  SnapshotOptions creation;
  Duration lock_duration{};
  std::string hold;
  std::string base_name;
  uint64_t gateway_index = 0;
  NbdProgram program = NbdProgram::libnbd;
};

std::string format_path(const SnapshotPath& path) {
  return path.volume_name + '/' + path.snapshot_name;
}

Result<void> create_snapshot(Invocation& invocation, ClusterSession& session,
                             const SnapshotCommandOptions& options) {
  const auto& [target, name] = options.path;
  const CreateSnapshotRequest request{target, name, get_random().draw_uuid(), options.creation};
  const auto response = EVAC_TRY(request_creation(session, request));
  std::string text = fmt::format("Created snapshot {}", format_path(options.path));
  if (!response.fenced_writers.empty()) {
    text += fmt::format("; fenced the silent writers {}, which resume by themselves",
                        fmt::join(response.fenced_writers, ", "));
  }
  print_result(invocation,
               {{"name", name},
                {"uuid", fmt::format("{}", request.id)},
                {"volumes", response.volumes},
                {"fenced_writers", response.fenced_writers}},
               text);
  return {};
}

/// The cluster time stands still without a leader, and a calendar clock can be set.
std::optional<WallTime> estimate_wall_time(const std::optional<RetentionTime>& time,
                                           RetentionTime now) {
  if (!time) return std::nullopt;
  const WallTime estimate = now.wall_time + (time->cluster_time - now.cluster_time);
  const bool has_drifted = std::chrono::abs(estimate - time->wall_time) > 1min;
  return has_drifted && time->cluster_time > now.cluster_time ? estimate : time->wall_time;
}

Json convert_snapshot_to_json(const VolumeRecord& volume, const SnapshotRecord& snapshot,
                              SnapshotState state, RetentionTime now) {
  constexpr std::array kStateNames = {"pending", "ready", "deleting"};
  const bool is_damaged = state == SnapshotState::ready && volume.layers.has_loss(snapshot.limit);
  Json document = {
      {"volume", volume.name},
      {"name", snapshot.name},
      {"uuid", fmt::format("{}", snapshot.uuid)},
      {"group", convert_text_to_json(snapshot.group)},
      {"state", is_damaged ? "damaged" : kStateNames.at(std::to_underlying(state))},
      {"creation_time", format_utc_time(snapshot.creation_time)},
      {"size_bytes", snapshot.size_bytes},
      {"expiry_time", convert_time_to_json(estimate_wall_time(snapshot.expiry_time, now))},
      {"lock_end_time", convert_time_to_json(estimate_wall_time(snapshot.lock_end_time, now))},
      {"holds", snapshot.holds}};
  if (snapshot.is_superseded) document["superseded"] = true;
  return document;
}

Result<void> list_snapshots(Invocation& invocation, ClusterSession& session,
                            const SnapshotCommandOptions& options) {
  const auto listing = EVAC_TRY(session.call_controller(ListSnapshotsRequest{options.target}));
  std::multimap<WallTime, Json> snapshots;
  for (const VolumeRecord& volume : listing.volumes) {
    // A volume's snapshots keep their order if a clock was set back between them.
    WallTime order;
    const auto add_snapshot = [&](const SnapshotRecord& snapshot, SnapshotState state) {
      order = std::max(order, snapshot.creation_time);
      snapshots.emplace(order, convert_snapshot_to_json(volume, snapshot, state, listing.now));
    };
    for (const SnapshotRecord& snapshot : volume.snapshots.records) {
      add_snapshot(snapshot, get_snapshot_state(volume, snapshot));
    }
    if (const std::optional<SnapshotCreation>& creation = volume.snapshots.creation) {
      const size_t index =
          std::ranges::find(creation->members, volume.id) - creation->members.begin();
      add_snapshot({.uuid = compute_snapshot_uuid(creation->id, index),
                    .name = creation->name,
                    .size_bytes = volume.size_bytes,
                    .creation_time = listing.now.wall_time,
                    .group = creation->group},
                   SnapshotState::pending);
    }
  }
  Json document = Json::array();
  std::vector<TableRow> rows = {
      {"SNAPSHOT", "STATE", "CREATED", "SIZE", "EXPIRES", "LOCKED UNTIL", "HOLDS"}};
  for (const auto& [time, snapshot] : snapshots) {
    const auto get_text = [&](const char* key) {
      return snapshot[key].is_null() ? "-" : snapshot[key].get<std::string>();
    };
    rows.push_back({get_text("volume") + '/' + get_text("name"),
                    get_text("state") + (snapshot.contains("superseded") ? ", superseded" : ""),
                    get_text("creation_time"), format_size(snapshot["size_bytes"]),
                    get_text("expiry_time"), get_text("lock_end_time"),
                    fmt::to_string(fmt::join(snapshot["holds"].get<TableRow>(), ","))});
    document.push_back(snapshot);
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

/// Sends `request` for the snapshots of `path`, which names a volume or a group.
template <typename Request>
Result<void> change_snapshots(Invocation& invocation, ClusterSession& session,
                              const SnapshotPath& path, Request request, std::string_view verb) {
  std::vector<std::string> volume_names;
  std::set<std::string> holds;
  for (const VolumeRecord& volume :
       EVAC_TRY(session.call_controller(ListSnapshotsRequest{path.volume_name})).volumes) {
    const std::vector<SnapshotRecord>& records = volume.snapshots.records;
    const auto snapshot = std::ranges::find(records, path.snapshot_name, &SnapshotRecord::name);
    if (snapshot == records.end()) continue;
    request.snapshots.push_back({volume.id, snapshot->uuid});
    holds.insert(snapshot->holds.begin(), snapshot->holds.end());
    volume_names.push_back(volume.name);
  }
  if (volume_names.empty()) {
    return make_error(ErrorCode::not_found,
                      "snapshot '{}' does not exist; see `evac snapshot list`", format_path(path));
  }
  if constexpr (std::same_as<Request, HoldSnapshotsRequest>) {
    if (request.is_release && !holds.contains(request.hold)) {
      return make_error(ErrorCode::not_found, "snapshot '{}' has no hold '{}'; it has holds=[{}]",
                        format_path(path), request.hold, fmt::join(holds, ", "));
    }
  }
  EVAC_TRY(session.call_controller(request, kSnapshotChangeTimeout));
  print_result(invocation, {{"name", path.snapshot_name}, {"volumes", volume_names}},
               fmt::format("{} snapshot {}", verb, format_path(path)));
  return {};
}

Result<void> delete_snapshot(Invocation& invocation, ClusterSession& session,
                             const SnapshotCommandOptions& options) {
  return change_snapshots(invocation, session, options.path, DeleteSnapshotsRequest{}, "Deleted");
}

Result<void> set_snapshot_lock(Invocation& invocation, ClusterSession& session,
                               const SnapshotCommandOptions& options) {
  return change_snapshots(invocation, session, options.path,
                          LockSnapshotsRequest{{}, options.lock_duration}, "Locked");
}

Result<void> add_snapshot_hold(Invocation& invocation, ClusterSession& session,
                               const SnapshotCommandOptions& options) {
  return change_snapshots(invocation, session, options.path, HoldSnapshotsRequest{{}, options.hold},
                          "Held");
}

Result<void> remove_snapshot_hold(Invocation& invocation, ClusterSession& session,
                                  const SnapshotCommandOptions& options) {
  return change_snapshots(invocation, session, options.path,
                          HoldSnapshotsRequest{{}, options.hold, true}, "Released");
}

Result<void> print_snapshot_uri(Invocation& invocation, ClusterSession& session,
                                const SnapshotCommandOptions& options) {
  EVAC_TRY(check_gateway_index(session.get_config(), options.gateway_index));
  const FoundSnapshot found = EVAC_TRY(fetch_snapshot(session, options.path));
  const std::vector<std::string> arguments = make_nbd_arguments(
      session.get_config(), options.gateway_index,
      nbd::format_export_name({found.get_path(), found.snapshot.uuid}), options.program);
  print_result(invocation, {{"uri", arguments.back()}, {"arguments", arguments}},
               fmt::to_string(fmt::join(arguments, "\n")));
  return {};
}

Result<void> print_snapshot_changes(Invocation& invocation, ClusterSession& session,
                                    const SnapshotCommandOptions& options) {
  const FoundSnapshot found = EVAC_TRY(fetch_snapshot(session, options.path));
  SnapshotRecord base;
  if (!options.base_name.empty())
    base = EVAC_TRY(find_ready_snapshot(found.volume, options.base_name));
  if (base.limit > found.snapshot.limit) {
    return make_error(ErrorCode::invalid_argument, "--from {} is later than {}", base.name,
                      found.get_path());
  }
  ChangedRanges ranges;
  EVAC_TRY(session.run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const std::shared_ptr<Volume> snapshot = EVAC_CO_TRY(co_await open_snapshot(client, found));
    ranges = EVAC_CO_TRY(co_await list_changed_ranges(*snapshot, base.uuid));
    co_return {};
  }));
  Json document = Json::array();
  std::vector<TableRow> rows = {{"OFFSET", "LENGTH", "CONTENTS"}};
  for (const auto& [offset, length, is_zero] : ranges) {
    if (invocation.is_json) {
      document.push_back({{"offset", offset}, {"length", length}, {"zero", is_zero}});
    } else {
      rows.push_back({fmt::to_string(offset), fmt::to_string(length), is_zero ? "zeros" : "data"});
    }
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

}  // namespace

void register_snapshot_commands(Command root) {
  const auto options = std::make_shared<SnapshotCommandOptions>();
  Command group = root.add_group("snapshot", "Keep and read earlier states of volumes");
  const auto add_command = [&](const std::string& name, const std::string& description,
                               const std::vector<std::string>& examples, auto function) {
    return group.add_command(name, description, examples, make_cluster_action(function, options))
        .add_option({"NAME/SNAPSHOT", "", "Names of the volume or group, and of the snapshot",
                     Presence::required},
                    options->path, parse_snapshot_argument);
  };
  const OptionSpecification hold{"HOLD", "", "Name of the hold", Presence::required};

  add_snapshot_options(
      add_command(
          "create", "Take a crash-consistent snapshot, also of a volume in use",
          {"evac snapshot create scans/monday", "evac snapshot create db/upgrade --keep 7d"},
          create_snapshot),
      options->creation, Presence::optional);
  group
      .add_command("list", "List snapshots, oldest first",
                   {"evac snapshot list", "evac snapshot list scans --json"},
                   make_cluster_action(list_snapshots, options))
      .add_option({"NAME", "", "Only those of this volume or group"}, options->target, parse_text);
  add_command("delete", "Delete a snapshot, and free its space in the background",
              {"evac snapshot delete scans/monday"}, delete_snapshot);
  add_command("uri", "Print the read-only NBD URI of a snapshot",
              {"nbdcopy \"$(evac snapshot uri scans/monday)\" monday.img"}, print_snapshot_uri)
      .add_option({"--gateway", "INDEX", "Index of the gateway (default: 0)"},
                  options->gateway_index, make_integer_parser(0, UINT32_MAX))
      .add_option(make_program_option(), options->program, parse_nbd_program);
  add_command("diff", "List the ranges that have changed since an earlier snapshot",
              {"evac snapshot diff scans/tuesday --from monday --json"}, print_snapshot_changes)
      .add_option({"--from", "BASE", "The earlier snapshot (default: list the ranges with data)"},
                  options->base_name, parse_text);
  add_command("hold", "Prevent the deletion and expiry of a snapshot until its release",
              {"evac snapshot hold scans/monday audit"}, add_snapshot_hold)
      .add_option(hold, options->hold, parse_text);
  add_command("release", "Remove a hold", {"evac snapshot release scans/monday audit"},
              remove_snapshot_hold)
      .add_option(hold, options->hold, parse_text);
  add_command("lock", "Refuse the deletion of a snapshot for a time that nothing can shorten",
              {"evac snapshot lock scans/monday --for 30d"}, set_snapshot_lock)
      .add_option({"--for", "DURATION", "From now", Presence::required}, options->lock_duration,
                  parse_positive_duration);
  register_policy_commands(group);
}

}  // namespace evac
