#pragma once

#include <memory>

#include "net/network.h"
#include "net/rpc/frame.h"

namespace evac {

/// Sends a controller's requests to storage shards, with the semantics of an RpcClient.
class ShardCaller {
 public:
  virtual ~ShardCaller() = default;

  /// Sends `request` at `send_time`, or at once if that has passed. A cancelled request may still
  /// be sent.
  virtual Task<Result<Frame>> exchange_frames(std::string address, uint16_t method, Encoder request,
                                              TimePoint send_time) = 0;
};

/// Uses only the calling thread.
std::unique_ptr<ShardCaller> create_shard_caller(Network& network);
/// Keeps the connections and timers on two threads of its own, which share `network`. The result
/// belongs to the caller's EventLoop.
std::unique_ptr<ShardCaller> create_threaded_shard_caller(Network& network);

}  // namespace evac
