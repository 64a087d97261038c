#pragma once

#include "controller/controller_state.h"
#include "controller/recovery/record_feed.h"
#include "controller/services/heartbeat_answer.h"

namespace evac {

/// Serves the heartbeats of storage shards.
class ShardService {
 public:
  ShardService(ControllerState& controller, RpcServer& server, size_t snapshot_page_size);

  Task<Result<HeartbeatAnswer>> answer_heartbeat(const HeartbeatRequest& request,
                                                 const RpcServer::Peer& peer);

 private:
  Task<Result<std::vector<RecordCopy>>> fetch_volume_records(
      const FetchVolumeRecordsRequest& request);
  /// True if the answer can be left to the shard's source, because that has kept the view recent.
  bool can_omit_update(const HeartbeatRequest& request) const;
  /// Returns false if the shard has sent another heartbeat meanwhile.
  Task<bool> wait_for_update(const HeartbeatRequest& request, ShardSession& session,
                             TimePoint deadline);
  Result<HeartbeatAnswer> make_update(const HeartbeatRequest& request) const;

  ControllerState& controller_;
  size_t snapshot_page_size_;
  /// The revisions of the latest kMaximumViewAge, and the one before them.
  std::deque<std::pair<TimePoint, Revision>> recent_revisions_;
  RecordFeed records_{controller_.cache};
  /// A shard whose heartbeat waited longer would count as silent.
  AdmissionQueue snapshots_{1, kHeartbeatInterval};
};

}  // namespace evac
