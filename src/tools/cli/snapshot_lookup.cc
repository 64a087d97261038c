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
                       listing.required_hold};
}

Task<Result<std::shared_ptr<Volume>>> open_snapshot(VolumeClient& client,
                                                    const FoundSnapshot& found) {
  return client.open_volume(found.get_path(), {.volume_uuid = found.snapshot.uuid});
}

Result<CreateSnapshotRequest::Response> request_creation(ClusterSession& session,
                                                         const CreateSnapshotRequest& request) {
  return session.call_controller(request,
                                 get_creation_timeout(request.options) + kCreationTimeoutMargin);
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
