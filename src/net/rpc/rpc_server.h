#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <map>

#include "net/rpc/frame.h"
#include "net/rpc/rpc_server_group.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace evac {

class ClientMemory;

/// The remote end of a server connection. Other threads may read it, and may drop the last
/// reference to it.
struct RpcPeer {
  std::atomic<bool> is_connected = true;
  /// Absent on a connection without TLS.
  std::optional<PeerIdentity> identity;
  /// Higher for a connection that any server of this process accepted later.
  uint64_t connection_number = 0;
  /// See Stream::get_peer_host.
  std::string host;
};

/// Dispatches requests to handlers, each in its own task. A handler runs to completion even if its
/// connection closes; it is cancelled only when the server is destroyed.
class RpcServer {
 public:
  using Peer = std::shared_ptr<const RpcPeer>;

  RpcServer() = default;
  RpcServer(const RpcServer&) = delete;
  ~RpcServer();

  /// `handler` is callable as `Task<Result<Request::Response>>(const Request&)`, optionally with a
  /// second parameter `const Peer&`. The arguments outlive the task.
  template <typename Request, typename Handler>
  void add_handler(Handler handler) {
    handlers_[std::to_underlying(Request::kMethod)] =
        [handler](Frame& frame, const Peer& peer) -> Task<Result<Encoder>> {
      Result<Request> request = decode_value<Request>(frame.body, std::move(frame.payload));
      if (!request) {
        co_return make_error(ErrorCode::invalid_argument, "request with method={}: {}",
                             frame.method, request.error().message);
      }
      frame.volume = get_request_volume(*request);
      if constexpr (std::is_invocable_v<Handler, const Request&, const Peer&>) {
        co_return encode_message(EVAC_CO_TRY(co_await handler(*request, peer)));
      } else {
        co_return encode_message(EVAC_CO_TRY(co_await handler(*request)));
      }
    };
  }

  /// Registers a member function of `object` as the handler of its request type.
  template <typename Object, typename Response, typename Request, typename... PeerParameter>
  void add_method(Object& object,
                  Task<Result<Response>> (Object::*method)(const Request&, PeerParameter...)) {
    add_handler<Request>([&object, method](const Request& request, PeerParameter... peer) {
      return (object.*method)(request, peer...);
    });
  }

  using FrameHandler = std::function<Task<Result<Encoder>>(Frame&, const Peer&)>;
  /// `handler` receives the requests whose method has no handler.
  void set_default_handler(FrameHandler handler) { default_handler_ = std::move(handler); }

  /// Runs before a request is decoded. Its error becomes the response, and the connection stays.
  using Authorizer = std::function<Result<void>(const RpcPeer& peer, uint16_t method)>;
  void set_authorizer(Authorizer authorizer) { authorizer_ = std::move(authorizer); }

  /// Runs before a request's body is read. A larger body gets an error and ends the connection.
  using BodyLimit = size_t (*)(const RpcPeer& peer, uint16_t method);
  void set_body_limit(BodyLimit source) { get_body_limit_ = source; }

  /// Returns the limit of the ClientMemory of the name of `peer`, or 0 for none. Each step of
  /// the limit factor above 1 adds 128 MiB.
  using MemoryLimit = size_t (*)(const RpcPeer& peer);
  void set_memory_limit(MemoryLimit source) { get_memory_limit_ = source; }

  /// Runs around every request. Awaiting `handling` authorizes and handles it.
  using Interceptor = std::function<Task<Result<Encoder>>(const Frame&, const Peer&,
                                                          Task<Result<Encoder>> handling)>;
  void set_interceptor(Interceptor interceptor) { interceptor_ = std::move(interceptor); }

  /// Requests of a connection that is bound to another id than that of `source` fail with
  /// ErrorCode::unavailable. The id is zero while it is unknown.
  void set_cluster_source(std::function<Uuid()> source) { get_cluster_ = std::move(source); }

  /// Connections take turns to start requests of this type, a few in each scheduler round, and are
  /// not read while they wait. However many arrive, they hardly delay the other connections.
  template <typename Request>
  void set_low_priority() {
    low_priority_methods_.insert(std::to_underlying(Request::kMethod));
  }

  /// A connection that sends a request of this type gets Stream::mark_as_bulk.
  template <typename Request>
  void set_bulk_request() {
    bulk_method_ = std::to_underlying(Request::kMethod);
  }
  /// While a request of this type is the only one of its connection, it causes no keepalive in its
  /// first `hold_time`. Its clients need RpcClient::extend_silence_limit.
  template <typename Request>
  void set_held_request(Duration hold_time) {
    held_method_ = std::to_underlying(Request::kMethod);
    hold_time_ = hold_time;
  }
  /// The result of `source` multiplies the requests and bytes that a connection may have in
  /// progress.
  void set_limit_factor(std::function<size_t()> source) { get_limit_factor_ = std::move(source); }

  /// Makes this server the one at `index` of `group`, which must outlive it and its thread.
  void join_group(RpcServerGroup& group, size_t index);

  /// Starts accepting connections. Register the handlers first.
  void start(std::unique_ptr<Listener> listener);
  /// Authorizes and handles one request, which another server may have received.
  Task<Result<Encoder>> dispatch_request(Frame& frame, const Peer& peer);

 private:
  struct Connection;
  struct AcceptedRequest;
  class ForwardedRequest;

  Task<void> accept_connections(std::unique_ptr<Listener> listener);
  Task<void> serve_connection(std::shared_ptr<Connection> connection);
  Task<Result<void>> receive_requests(std::shared_ptr<Connection> connection);
  /// Returns null if `peer` has no memory limit.
  ClientMemory* find_client_memory(const RpcPeer& peer);
  /// Like dispatch_request, after the checks of the cluster and of the memory limit.
  Task<Result<Encoder>> execute_request(const AcceptedRequest& request, Frame& frame,
                                        ClientMemory* memory);
  Task<void> serve_request(AcceptedRequest request, Frame frame);
  void forward_request(AcceptedRequest request, Frame frame);
  Task<void> serve_forwarded_request(std::unique_ptr<ForwardedRequest> request, Frame frame);
  Task<Result<Encoder>> handle_request(Frame& frame, const Peer& peer);
  Result<void> check_cluster(const AcceptedRequest& request) const;

  boost::unordered_flat_map<uint16_t, FrameHandler> handlers_;
  FrameHandler default_handler_;
  Authorizer authorizer_;
  BodyLimit get_body_limit_ = [](const RpcPeer&, uint16_t) { return kMaximumBodySize; };
  MemoryLimit get_memory_limit_ = [](const RpcPeer&) { return size_t{0}; };
  /// By certificate name.
  std::map<std::string, std::shared_ptr<ClientMemory>> client_memories_;
  Interceptor interceptor_;
  std::function<Uuid()> get_cluster_;
  boost::unordered_flat_set<uint16_t> low_priority_methods_;
  std::optional<uint16_t> bulk_method_;
  std::optional<uint16_t> held_method_;
  Duration hold_time_{};
  Semaphore turns_{8};
  std::function<size_t()> get_limit_factor_ = [] { return 1; };
  RpcServerGroup* group_ = nullptr;
  uint16_t group_index_ = 0;
  TaskScope tasks_;
};

}  // namespace evac
