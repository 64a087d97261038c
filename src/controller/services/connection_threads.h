#pragma once

#include "controller/map/map_view.h"
#include "controller/services/heartbeat_answer.h"
#include "net/rpc/rpc_server.h"
#include "protocol/cluster_network.h"
#include "runtime/event_loop_thread.h"

namespace evac {

struct ConnectionThreadOptions {
  TransportSecurity security;
  size_t thread_count = 1;
};

/// Threads that own a controller's incoming connections. Each does the system calls and TLS of its
/// connections, answers their lookups from its own MapView, and passes all other requests to the
/// constructing thread, which must run an EventLoop. See journal/map-service-scale.md.
class ConnectionThreads {
 public:
  /// Authorizes and answers a heartbeat, which its connection's thread decodes and encodes.
  using HeartbeatHandler =
      std::function<Task<Result<HeartbeatAnswer>>(const HeartbeatRequest&, const RpcServer::Peer&)>;

  /// `server` handles the passed requests except heartbeats, and must outlive this object, whose
  /// destruction cancels them and closes all connections.
  ConnectionThreads(RpcServer& server, HeartbeatHandler heartbeat_handler,
                    const ConnectionThreadOptions& options);
  ConnectionThreads(const ConnectionThreads&) = delete;
  ~ConnectionThreads();

  Result<void> listen(const std::string& address);
  /// Each thread applies `update` before it sends any response that is completed later.
  void publish_update(const std::shared_ptr<const MapViewUpdate>& update);

 private:
  class Worker;

  Task<void> distribute_connections(std::unique_ptr<Listener> listener);

  Admission admission_;
  HeartbeatHandler heartbeat_handler_;
  /// Runs the passed requests. Workers refer to it weakly, because requests can be in transit when
  /// it is destroyed.
  std::shared_ptr<TaskScope> requests_ = std::make_shared<TaskScope>();
  std::vector<std::unique_ptr<Worker>> workers_;
  TaskScope acceptor_;
  /// A thread of its own, so that a burst of new connections delays no established one.
  EventLoopThread acceptor_thread_;
};

}  // namespace evac
