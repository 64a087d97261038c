#pragma once

#include "client/volume_transfer.h"
#include "map/snapshots.h"
#include "protocol/snapshot_messages.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/output.h"

/// What the commands that use snapshots share.
namespace evac {

/// Parses `NAME/SNAPSHOT`.
Result<SnapshotPath> parse_snapshot_argument(std::string_view text);

/// A ready snapshot of one volume.
struct FoundSnapshot {
  std::string get_path() const { return volume.name + '/' + snapshot.name; }

  Uuid cluster_id;
  VolumeRecord volume;
  SnapshotRecord snapshot;
  /// See ListSnapshotsRequest::Response.
  std::string required_hold;
  bool allows_hold_labels = false;
};

/// Refuses the name of a group.
Result<FoundSnapshot> fetch_snapshot(ClusterSession& session, const SnapshotPath& path);
/// Opens exactly this snapshot, even if its name has passed to another.
Task<Result<std::shared_ptr<Volume>>> open_snapshot(VolumeClient& client,
                                                    const FoundSnapshot& found);

/// Returns `request` with its observation of `volumes`, which include those of its target.
CreateSnapshotRequest add_observation(CreateSnapshotRequest request,
                                      std::span<const VolumeRecord> volumes);
/// Returns a request for the snapshot `PREFIX-TIME` of `target`, whose volumes are among `volumes`.
CreateSnapshotRequest make_timed_request(const std::string& target, std::string_view prefix,
                                         std::span<const VolumeRecord> volumes);
/// Waits until the snapshot is ready, and returns the response with its id. It adds the observation
/// if `request` lacks one.
Result<CreateSnapshotRequest::Response> request_creation(ClusterSession& session,
                                                         CreateSnapshotRequest request);

/// Keeps the contents of the `volumes` named `names`, which are about to be replaced, in superseded
/// snapshots `PREFIX-TIME`. They are one set of `target` if those are all its volumes. Returns the
/// snapshots' name, which is empty without `names`.
Result<std::string> keep_replaced_contents(ClusterSession& session, const std::string& target,
                                           std::span<const VolumeRecord> volumes,
                                           std::vector<std::string> names, std::string_view prefix);

/// Fails if an accepted loss has damaged the snapshot `uuid`, to which `volume` has been reverted.
Result<void> check_fully_reverted(const VolumeRecord& volume, Uuid uuid);
/// Returns a line, after a line break, for each host that is fenced from one of `volumes`.
std::string describe_fenced_owners(std::span<const VolumeRecord> volumes);

/// Returns an RFC 3339 string, or null.
Json convert_time_to_json(const std::optional<WallTime>& time);
/// Returns null for an empty `text`.
Json convert_text_to_json(const std::string& text);
/// Adds the options `--keep`, `--lock`, `--writer-timeout` and `--allow-thin`.
void add_snapshot_options(Command command, SnapshotOptions& options, Presence keep_presence);

}  // namespace evac
