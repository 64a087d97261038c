#pragma once

#include "net/rpc/rpc_server.h"
#include "protocol/access.h"
#include "protocol/range_messages.h"
#include "protocol/shared_write_messages.h"
#include "server/replica/client_share.h"
#include "server/replica/view_wait.h"
#include "server/shard_state.h"

namespace evac {

/// Runs the handlers of the requests that can wait for a disk. When the disk stalls, their callers
/// get ErrorCode::timeout, which frees the connection, while the handlers run to completion and so
/// keep what the device still uses. Declare it after the members that the handlers use.
class DiskRequestRunner {
 public:
  DiskRequestRunner(ShardState& shard, RpcServer& server) : shard_(shard), server_(server) {
    // Each disk bounds its own requests, so full disks never stop a connection that others share.
    server.set_limit_factor([&shard] { return shard.disks.get_hosted_disks().size() + 1; });
  }

  /// Like RpcServer::add_method, for a request with a ReplicaHeader.
  template <typename Object, typename Response, typename Request, typename... PeerParameter>
  void add_method(Object& object,
                  Task<Result<Response>> (Object::*method)(const Request&, PeerParameter...)) {
    server_.add_handler<Request>(
        [this, &object, method](const Request& request, const RpcServer::Peer& peer) {
          return await_handler<Response>(
              request.header, *peer, count_blocks(request),
              std::bind_front(method, &object, request, static_cast<PeerParameter>(peer)...));
        });
  }

 private:
  /// Returns how many blocks of memory a request can hold. An invalid count is refused later.
  static size_t count_blocks(const auto& /*request*/) { return 1; }
  static size_t count_blocks(const WriteRangeRequest& request) {
    return std::clamp<size_t>(request.blocks.size(), 1, kMaximumRangeBlocks);
  }
  static size_t count_blocks(const SharedWriteRequest& request) {
    return std::clamp<size_t>(request.blocks.size(), 1, kMaximumRangeBlocks);
  }
  static size_t count_blocks(const ReadRangeRequest& request) {
    return request.is_version_only
               ? 1
               : std::clamp(request.range.count_blocks(), 1U, kMaximumRangeBlocks);
  }

  template <typename Response>
  struct Call {
    Call(std::shared_ptr<HostedDisk> target, size_t block_count, Semaphore::Permit permit)
        : disk(std::move(target)), request(disk->monitor, block_count), share(std::move(permit)) {}

    std::shared_ptr<HostedDisk> disk;
    DiskMonitor::Request request;
    /// Null unless the sender is restricted.
    Semaphore::Permit share;
    std::optional<Result<Response>> response;
  };

  template <typename Response, typename Handler>
  static Task<void> run_handler(std::shared_ptr<Call<Response>> call, Handler handler) {
    call->response = co_await handler();
    call->request.changed.notify_all();
  }

  template <typename Response, typename Handler>
  Task<Result<Response>> await_handler(const ReplicaHeader& header, const RpcPeer& peer,
                                       size_t block_count, Handler handler) {
    // The revisions may not exist, so the request does not count for the disk while it waits.
    EVAC_CO_TRY(co_await wait_for_view(shard_, header));
    const std::shared_ptr<HostedDisk> disk = shard_.disks.find_disk(header.disk);
    if (disk == nullptr) co_return co_await handler();
    // The RPC server destroys this task, and so its permit, after the runner.
    std::shared_ptr<ClientShare> share;
    Semaphore::Permit permit;
    if (is_restricted(peer.identity)) {
      std::shared_ptr<ClientShare>& stored = shares_[peer.identity->name][disk->id];
      if (!stored) stored = std::make_shared<ClientShare>();
      share = stored;
      permit = EVAC_CO_TRY(co_await share->acquire_slots(disk->monitor, block_count));
    }
    const uint64_t stall_count = disk->monitor.get_stall_count();
    const auto call = std::make_shared<Call<Response>>(disk, block_count, std::move(permit));
    handlers_.spawn(run_handler(call, std::move(handler)));
    co_await call->request.changed.wait();
    // Tables do not wait for the writes from before a stall, so these must never be acknowledged.
    if (disk->monitor.get_stall_count() == stall_count) co_return *std::move(call->response);
    co_return std::unexpected(DiskMonitor::make_stall_error());
  }

  ShardState& shard_;
  RpcServer& server_;
  /// By certificate name and disk.
  std::map<std::string, std::map<DiskId, std::shared_ptr<ClientShare>>> shares_;
  TaskScope handlers_;
};

}  // namespace evac
