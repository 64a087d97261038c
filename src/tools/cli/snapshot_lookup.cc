#include "tools/cli/snapshot_lookup.h"

namespace evac {
namespace {

/// Covers a change of the leader, which restarts the timeout of a creation.
constexpr Duration kCreationTimeoutMargin = 30s;

}  // namespace

Result<SnapshotPath> parse_snapshot_argument(std::string_view text) {
  SnapshotPath path = parse_snapshot_path(text);
  if (!path.snapshot_name.empty()) return path;
  return make_error(ErrorCode::invalid_argument, "'{}' does not have the form VOLUME/SNAPSHOT",
                    text);
}

Result<FoundSnapshot> fetch_snapshot(ClusterSession& session, const SnapshotPath& path) {
  const auto listing = EVAC_TRY(session.call_controller(ListSnapshotsRequest{path.volume_name}));
  if (listing.volumes.size() != 1 || listing.volumes.front().name != path.volume_name) {
    return make_error(ErrorCode::invalid_argument, "'{}' is a group; name one of its volumes",
                      path.volume_name);
  }
  const VolumeRecord& volume = listing.volumes.front();
  return FoundSnapshot{listing.cluster_id, volume,
                       EVAC_TRY(find_ready_snapshot(volume, path.snapshot_name)),
                       listing.required_hold, listing.allows_hold_labels};
}

Task<Result<std::shared_ptr<Volume>>> open_snapshot(VolumeClient& client,
                                                    const FoundSnapshot& found) {
  return client.open_volume(found.get_path(), {.volume_uuid = found.snapshot.uuid});
}

CreateSnapshotRequest add_observation(CreateSnapshotRequest request,
                                      std::span<const VolumeRecord> volumes) {
  auto first = std::ranges::find(volumes, request.target, &VolumeRecord::name);
  if (first == volumes.end()) first = std::ranges::min_element(volumes, {}, &VolumeRecord::id);
  request.observation = {first->id, first->snapshots.deletion_count};
  return request;
}

CreateSnapshotRequest make_timed_request(const std::string& target, std::string_view prefix,
                                         std::span<const VolumeRecord> volumes) {
  // The snapshot of a revert or of a mirror has made a reserved volume thin already.
  return add_observation({target,
                          make_unused_name(make_timed_name(prefix, get_wall_time()), volumes),
                          get_random().draw_uuid(),
                          {.allows_thin = true}},
                         volumes);
}

Result<CreateSnapshotRequest::Response> request_creation(ClusterSession& session,
                                                         CreateSnapshotRequest request) {
  if (!request.observation) {
    // This also reports an unreachable cluster after the short default timeout.
    const auto listing = EVAC_TRY(session.call_controller(ListSnapshotsRequest{request.target}));
    request = add_observation(std::move(request), listing.volumes);
  }
  return session.call_controller(request,
                                 get_creation_timeout(request.options) + kCreationTimeoutMargin);
}

Result<std::string> keep_replaced_contents(ClusterSession& session, const std::string& target,
                                           std::span<const VolumeRecord> volumes,
                                           std::vector<std::string> names,
                                           std::string_view prefix) {
  if (names.size() == volumes.size()) names = {target};
  std::string snapshot_name;
  for (const std::string& name : names) {
    CreateSnapshotRequest request = make_timed_request(name, prefix, volumes);
    if (snapshot_name.empty()) snapshot_name = request.name;
    request.name = snapshot_name;
    request.is_superseded = true;
    // The snapshot of a demoted volume belongs to a role change.
    request.is_reserved = volumes.front().mirror.role == MirrorRole::demoted;
    EVAC_TRY(request_creation(session, request));
  }
  return snapshot_name;
}

Result<void> check_fully_reverted(const VolumeRecord& volume, Uuid uuid) {
  const SnapshotRecord* snapshot = find_snapshot(volume, uuid);
  if (snapshot == nullptr || !volume.layers.has_loss(snapshot->limit)) return {};
  return make_error(
      ErrorCode::corrupt,
      "volume '{}' can be used again, but has the contents of '{}' only outside the "
      "ranges that `evac volume accept-loss` or `evac disk accept-salvage` has given up",
      volume.name, snapshot->name);
}

std::string describe_fenced_owners(std::span<const VolumeRecord> volumes) {
  std::string text;
  for (const VolumeRecord& volume : volumes) {
    for (const std::string& owner : volume.fences.owners) {
      text +=
          fmt::format("\n{1} is still fenced; to let it write, run `evac volume unfence {0} {1}`",
                      volume.name, owner);
    }
  }
  return text;
}

Json convert_time_to_json(const std::optional<WallTime>& time) {
  return time ? Json(format_utc_time(*time)) : Json();
}

Json convert_text_to_json(const std::string& text) { return text.empty() ? Json() : Json(text); }

void add_snapshot_options(Command command, SnapshotOptions& options, Presence keep_presence) {
  command
      .add_option({"--keep", "DURATION",
                   "Delete the snapshot after this time, unless it is the newest, locked or held",
                   keep_presence},
                  options.keep_duration, parse_positive_duration)
      .add_option(
          {"--lock", "DURATION", "Refuse its deletion for this time; nothing shortens that"},
          options.lock_duration, parse_positive_duration)
      .add_option({"--writer-timeout", "DURATION",
                   fmt::format("Fence a writer that is silent for this time; it stays the owner, "
                               "and resumes by itself (default: {})",
                               format_exact_duration(options.writer_timeout))},
                  options.writer_timeout, parse_positive_duration)
      .add_flag("--allow-thin", "Accept that overwrites of a reserved volume then need free space",
                options.allows_thin);
}

}  // namespace evac
