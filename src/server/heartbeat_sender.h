#pragma once

#include <memory>
#include <optional>

#include "net/rpc/rpc_client.h"
#include "protocol/shard_messages.h"
#include "server/shard_view.h"

namespace evac {

/// Sends a shard's heartbeats to one controller, which has at most two of them at a time. A shard
/// can otherwise send one for each commit, faster than a busy controller answers them.
class HeartbeatSender {
 public:
  using Response = Result<HeartbeatRequest::Response>;

  /// The report signal of `view` makes the heartbeat in progress outdated.
  HeartbeatSender(RpcClient& controller, ShardView& view) : controller_(controller), view_(view) {}

  /// Returns nothing if `request` is outdated and unanswered, and the last such one was answered.
  Task<std::optional<Response>> send_heartbeat(const HeartbeatRequest& request);

 private:
  struct Call {
    std::optional<Response> response;
    Signal ended;
  };

  static Task<void> receive_response(Task<Response> exchange, std::shared_ptr<Call> call);

  RpcClient& controller_;
  ShardView& view_;
  std::shared_ptr<Call> abandoned_call_;
  TaskScope calls_;
};

}  // namespace evac
