#include "controller/fleet/shard_caller.h"

#include "net/rpc/rpc_client.h"
#include "runtime/event_loop_thread.h"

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

struct Call {
  std::string address;
  uint16_t method = 0;
  Encoder request;
  TimePoint send_time;
  std::optional<Result<Frame>> response;
  /// Belongs to the caller's thread.
  Signal answered;
};

/// A thread with a DirectShardCaller. It receives the calls of each scheduler round together,
/// because waking a thread costs the caller more than a call does.
class CallThread {
 public:
  explicit CallThread(Network& network) : caller_(std::in_place, network) {}
  CallThread(const CallThread&) = delete;
  ~CallThread() {
    thread_.post([this] {
      running_calls_.cancel_all();
      caller_.reset();
    });
  }

  void add_call(std::shared_ptr<Call> call) {
    if (new_calls_.empty()) handover_.spawn(hand_over_calls());
    new_calls_.push_back(std::move(call));
  }

 private:
  Task<void> hand_over_calls() {
    co_await yield_round();
    thread_.post([this, calls = std::exchange(new_calls_, {})]() mutable {
      for (std::shared_ptr<Call>& call : calls) running_calls_.spawn(run_call(std::move(call)));
    });
  }

  Task<void> run_call(std::shared_ptr<Call> call) {
    call->response = co_await caller_->exchange_frames(std::move(call->address), call->method,
                                                       std::move(call->request), call->send_time);
    caller_loop_.post([call = std::move(call)] { call->answered.notify_all(); });
  }

  // The caller's thread.
  EventLoop& caller_loop_ = EventLoop::get_current();
  std::vector<std::shared_ptr<Call>> new_calls_;
  TaskScope handover_;
  // This thread.
  std::optional<DirectShardCaller> caller_;
  TaskScope running_calls_;
  EventLoopThread thread_;
};

class ThreadedShardCaller final : public ShardCaller {
 public:
  explicit ThreadedShardCaller(Network& network)
      : threads_{CallThread(network), CallThread(network)} {}

  Task<Result<Frame>> exchange_frames(std::string address, uint16_t method, Encoder request,
                                      TimePoint send_time) override {
    CallThread& thread = threads_[std::hash<std::string>()(address) % threads_.size()];
    const auto call =
        std::make_shared<Call>(std::move(address), method, std::move(request), send_time);
    thread.add_call(call);
    co_await call->answered.wait();
    co_return std::move(*call->response);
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
