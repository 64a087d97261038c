#pragma once

#include <functional>
#include <mutex>
#include <vector>

namespace evac {

class EventLoop;
class RpcServer;

/// The RpcServers of one process that listen on consecutive ports, each on its own thread. A client
/// that is short of descriptors reaches all of them through a connection to one. Thread-safe.
class RpcServerGroup {
 public:
  explicit RpcServerGroup(size_t server_count) : members_(server_count) {}

  size_t get_server_count() const { return members_.size(); }
  /// Call it on the thread of `server`, and again with null before `server` is destroyed.
  void set_server(size_t index, RpcServer* server);
  /// Runs `function` on the thread of the server at `index`. If there is no such server by then,
  /// `function` is only destroyed, on any thread.
  void post_function(size_t index, std::move_only_function<void(RpcServer*)> function);

 private:
  struct Member {
    std::mutex mutex;
    EventLoop* loop = nullptr;
    /// Belongs to the thread of `loop`.
    RpcServer* server = nullptr;
  };

  std::vector<Member> members_;
};

}  // namespace evac
