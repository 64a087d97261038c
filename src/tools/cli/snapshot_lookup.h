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
};

/// Refuses the name of a group.
Result<FoundSnapshot> fetch_snapshot(ClusterSession& session, const SnapshotPath& path);
/// Opens exactly this snapshot, even if its name has passed to another.
Task<Result<std::shared_ptr<Volume>>> open_snapshot(VolumeClient& client,
                                                    const FoundSnapshot& found);

/// Waits until the snapshot is ready, and returns the response with its id.
Result<CreateSnapshotRequest::Response> request_creation(ClusterSession& session,
                                                         const CreateSnapshotRequest& request);

/// Returns an RFC 3339 string, or null.
Json convert_time_to_json(const std::optional<WallTime>& time);
/// Returns null for an empty `text`.
Json convert_text_to_json(const std::string& text);
/// Adds the options `--keep`, `--lock`, `--writer-timeout` and `--allow-thin`.
void add_snapshot_options(Command command, SnapshotOptions& options, Presence keep_presence);

}  // namespace evac
