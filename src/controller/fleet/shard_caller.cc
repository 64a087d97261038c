#include "controller/fleet/shard_caller.h"

#include "net/rpc/rpc_client.h"
#include "runtime/event_loop_thread.h"
#include "runtime/remote_runner.h"

namespace evac {
namespace {

class DirectShardCaller final : public ShardCaller {
 public:
  explicit DirectShardCaller(Network& network) : connections_(network) {}

  Task<Result<Frame>> exchange_frames(std::string address, uint16_t method, Encoder request,
                                      TimePoint send_time) override {
    if (send_time > get_now()) co_await sleep_until(send_time);
    co_return co_await connections_.get_client(address).exchange_frames(method, std::move(request));
  }

 private:
  RpcClientPool connections_;
};

/// A thread with a DirectShardCaller.
struct CallThread {
  explicit CallThread(Network& network) : caller(std::in_place, network) {}
  CallThread(const CallThread&) = delete;
  ~CallThread() {
    thread.post([this] {
      calls.reset();
      caller.reset();
    });
  }

  std::optional<DirectShardCaller> caller;
  std::shared_ptr<TaskScope> calls = std::make_shared<TaskScope>();
  EventLoopThread thread;
  RemoteRunner runner{thread.get_loop(), calls};
};

class ThreadedShardCaller final : public ShardCaller {
 public:
  explicit ThreadedShardCaller(Network& network)
      : threads_{CallThread(network), CallThread(network)} {}

  Task<Result<Frame>> exchange_frames(std::string address, uint16_t method, Encoder request,
                                      TimePoint send_time) override {
    CallThread& thread = threads_[std::hash<std::string>()(address) % threads_.size()];
    return thread.runner.run_task(
        thread.caller->exchange_frames(std::move(address), method, std::move(request), send_time));
  }

 private:
  std::array<CallThread, 2> threads_;
};

}  // namespace

std::unique_ptr<ShardCaller> create_shard_caller(Network& network) {
  return std::make_unique<DirectShardCaller>(network);
}

std::unique_ptr<ShardCaller> create_threaded_shard_caller(Network& network) {
  return std::make_unique<ThreadedShardCaller>(network);
}

}  // namespace evac
