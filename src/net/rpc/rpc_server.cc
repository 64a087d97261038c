#include "net/rpc/rpc_server.h"

#include "base/log.h"
#include "net/rpc/aligned_sleep.h"
#include "net/rpc/client_memory.h"
#include "net/rpc/rpc_client.h"

namespace evac {
namespace {

/// A connection is not read while it has this many requests in progress or bytes buffered.
constexpr size_t kMaximumActiveRequests = 1024;
constexpr size_t kMaximumBufferedBytes = 64 * kMiB;
/// The low-priority requests that a connection may start after one turn.
constexpr size_t kRequestsPerTurn = 16;

}  // namespace

struct RpcServer::Connection : RpcPeer {
  explicit Connection(std::unique_ptr<Stream> accepted)
      : stream(std::move(accepted)), reader(*stream), writer(std::in_place, *stream) {
    // A server has threads of its own, and workers cost its large reads more than they gain.
    stream->disable_workers();
    identity = stream->get_peer_identity();
    host = stream->get_peer_host();
  }

  void send_frame(FrameKind kind, uint16_t method, uint64_t call_id, Encoder&& message,
                  VolumeId volume = VolumeId::none) {
    if (!is_connected) return;
    OutgoingFrame frame{kind, method, call_id, std::move(message), volume};
    if (account) {
      account->add_frame(std::move(frame));
    } else {
      writer->add_frame(std::move(frame));
    }
    ++sent_frame_count;
  }

  Task<void> send_output() { co_await writer->run(); }

  Task<void> send_keepalives(Greeting greeting) {
    send_frame(FrameKind::keepalive, 0, 0, encode_message(greeting));
    while (true) {
      const uint64_t received_bytes = reader.get_received_bytes();
      // An idle connection costs no timer.
      if (active_requests == long_poll_count && !is_receiving_frame)
        co_await request_received.wait();
      const uint64_t frame_count = sent_frame_count;
      co_await sleep_aligned(kKeepaliveInterval);
      // A keepalive after the last response would delay the detection of a one-way partition.
      const bool is_busy = active_requests > long_poll_count ||
                           (is_receiving_frame && received_bytes != reader.get_received_bytes());
      if (is_busy && get_now() >= hold_end_time && frame_count == sent_frame_count &&
          writer->get_queued_bytes() == 0) {
        send_frame(FrameKind::keepalive, 0, 0, {});
      }
    }
  }

  Task<Result<void>> flush_output() {
    co_await writer->wait_until_at_most(0);
    co_return {};
  }

  Task<Result<void>> wait_for_eviction() {
    co_await account->wait_for_eviction();
    co_return make_error(ErrorCode::overloaded,
                         "the connections of name={} exceed their memory limit", identity->name);
  }

  std::unique_ptr<Stream> stream;
  StreamReader reader;
  /// Absent after the disconnection, which the handlers' references can outlast.
  std::optional<FrameQueue> writer;
  /// These two are absent if the peer has no memory limit.
  ClientMemory* memory = nullptr;
  std::optional<ClientMemory::Account> account;
  std::optional<Uuid> cluster_id;
  size_t active_requests = 0;
  /// The part of `active_requests` that needs no keepalives.
  size_t long_poll_count = 0;
  size_t active_bytes = 0;
  size_t low_priority_count = 0;
  /// The number of servers whose limits the connection has.
  size_t server_count = 1;
  bool is_bulk = false;
  /// The header of a frame has arrived, but not its end.
  bool is_receiving_frame = false;
  uint64_t sent_frame_count = 0;
  /// See set_held_request.
  TimePoint hold_end_time = TimePoint::min();
  Signal request_received;
  Signal request_completed;
};

/// A request that counts as active on its connection.
struct RpcServer::AcceptedRequest {
  /// Call it once, on the thread of the connection.
  void send_response(Result<Encoder>& response, VolumeId volume) const {
    connection->send_frame(response ? FrameKind::response : FrameKind::error, method, call_id,
                           response ? std::move(*response) : encode_message(response.error()),
                           volume);
    --connection->active_requests;
    if (is_long_poll(method)) --connection->long_poll_count;
    connection->active_bytes -= size;
    connection->request_completed.notify_all();
  }

  std::shared_ptr<Connection> connection;
  uint16_t method = 0;
  uint64_t call_id = 0;
  size_t size = 0;
  /// A copy, which other threads may read.
  std::optional<Uuid> cluster_id;
};

/// Passes its response to the thread of the connection when it is destroyed, so that a request is
/// also answered if its addressee is absent or stops.
class RpcServer::ForwardedRequest {
 public:
  ForwardedRequest(AcceptedRequest request, RpcServerGroup& group, size_t origin_index)
      : request_(std::move(request)), group_(group), origin_index_(origin_index) {}
  ForwardedRequest(const ForwardedRequest&) = delete;
  ~ForwardedRequest() {
    if (!response_) response_ = make_error(ErrorCode::unavailable, "the shard is not running");
    group_.post_function(origin_index_, [request = std::move(request_), volume = volume_,
                                         response = *std::move(response_)](RpcServer*) mutable {
      request.send_response(response, volume);
    });
  }

  const AcceptedRequest& get_request() const { return request_; }
  void set_response(Result<Encoder> response, VolumeId volume) {
    response_ = std::move(response);
    volume_ = volume;
  }

 private:
  AcceptedRequest request_;
  RpcServerGroup& group_;
  size_t origin_index_;
  std::optional<Result<Encoder>> response_;
  VolumeId volume_ = VolumeId::none;
};

RpcServer::~RpcServer() {
  if (group_ != nullptr) group_->set_server(group_index_, nullptr);
}

void RpcServer::join_group(RpcServerGroup& group, size_t index) {
  group_ = &group;
  group_index_ = index;
  group.set_server(index, this);
}

void RpcServer::start(std::unique_ptr<Listener> listener) {
  tasks_.spawn(accept_connections(std::move(listener)));
}

Task<void> RpcServer::accept_connections(std::unique_ptr<Listener> listener) {
  while (true) {
    tasks_.spawn(serve_connection(std::make_shared<Connection>(co_await listener->accept())));
  }
}

Task<void> RpcServer::serve_connection(std::shared_ptr<Connection> connection) {
  static std::atomic<uint64_t> connection_count = 0;
  connection->connection_number = ++connection_count;
  const ScopeExit disconnect([&] {
    connection->is_connected = false;
    connection->account.reset();
    connection->writer.reset();
    connection->stream.reset();
  });
  connection->memory = find_client_memory(*connection);
  if (connection->memory != nullptr)
    connection->account.emplace(*connection->memory, *connection->writer);
  TaskScope senders;
  senders.spawn(connection->send_output());
  senders.spawn(connection->send_keepalives(
      {.server_index = group_index_,
       .server_count = static_cast<uint16_t>(group_ != nullptr ? group_->get_server_count() : 0)}));
  if (!connection->account) {
    std::ignore = co_await receive_requests(connection);
    co_return;
  }
  std::vector<Task<Result<void>>> tasks;
  tasks.push_back(connection->wait_for_eviction());
  tasks.push_back(receive_requests(connection));
  if (const Result<void> result = co_await wait_for_first(std::move(tasks)); !result) {
    log_message(LogLevel::warning, "closing connection: cause={}", result.error().message);
  }
}

ClientMemory* RpcServer::find_client_memory(const RpcPeer& peer) {
  const size_t limit = peer.identity ? get_memory_limit_(peer) : 0;
  if (limit == 0) return nullptr;
  std::shared_ptr<ClientMemory>& memory = client_memories_[peer.identity->name];
  if (!memory) {
    // The half for requests then grows like the limit of one connection.
    memory = std::make_shared<ClientMemory>(
        [this, limit] { return limit + (get_limit_factor_() - 1) * 2 * kMaximumBufferedBytes; });
  }
  return memory.get();
}

Task<Result<void>> RpcServer::receive_requests(std::shared_ptr<Connection> connection) {
  const auto is_full = [&] {
    const size_t factor = get_limit_factor_() * connection->server_count;
    return connection->active_requests >= factor * kMaximumActiveRequests ||
           connection->active_bytes >= factor * kMaximumBufferedBytes;
  };
  const auto begin_frame = [&](uint16_t method, size_t frame_size) {
    // On a slow link, the client needs keepalives long before the frame ends.
    connection->is_receiving_frame = true;
    if (method != kPingMethod && method != kBindClusterMethod) {
      connection->request_received.notify_all();
    }
    const size_t body_limit = get_body_limit_(*connection, method);
    // A larger frame is refused unread.
    if (connection->account && frame_size <= body_limit + kMaximumPayloadSize)
      connection->account->set_input_size(frame_size);
    return body_limit;
  };
  while (true) {
    if (connection->account) connection->account->set_input_size(0);
    while (is_full()) co_await connection->request_completed.wait();
    if (connection->writer->get_queued_bytes() > kMaximumBufferedBytes) {
      co_await connection->writer->wait_until_at_most(kMaximumBufferedBytes);
    }
    Result<Frame> frame = co_await read_frame(connection->reader, {}, begin_frame);
    connection->is_receiving_frame = false;
    if (frame && frame->kind != FrameKind::request) {
      frame = make_error(ErrorCode::invalid_argument, "malformed frame: kind={} is not a request",
                         std::to_underlying(frame->kind));
    }
    if (frame && frame->method == kBindClusterMethod) {
      if (const Result<Uuid> cluster_id = decode_value<Uuid>(frame->body)) {
        connection->cluster_id = *cluster_id;
        continue;
      }
      frame = make_error(ErrorCode::invalid_argument, "malformed frame: invalid cluster id");
    }
    if (!frame) {
      if (frame.error().code == ErrorCode::unavailable) co_return {};
      log_message(LogLevel::warning, "closing connection: cause={}", frame.error().message);
      connection->send_frame(FrameKind::error, 0, 0, encode_message(frame.error()));
      std::ignore = co_await run_with_timeout(1s, connection->flush_output());
      co_return {};
    }
    if (frame->method == kPingMethod) {
      connection->send_frame(FrameKind::response, kPingMethod, frame->call_id, {});
      continue;
    }
    if (frame->method == bulk_method_ && !std::exchange(connection->is_bulk, true)) {
      connection->stream->mark_as_bulk();
    }
    const bool is_held = frame->method == held_method_ && connection->active_requests == 0;
    connection->hold_end_time = is_held ? get_now() + hold_time_ : TimePoint::min();
    ++connection->active_requests;
    if (is_long_poll(frame->method)) ++connection->long_poll_count;
    AcceptedRequest request{connection, frame->method, frame->call_id,
                            frame->body.size() + frame->payload.size(), connection->cluster_id};
    connection->active_bytes += request.size;
    if (low_priority_methods_.contains(frame->method) &&
        ++connection->low_priority_count % kRequestsPerTurn == 0) {
      const Semaphore::Permit turn = co_await turns_.acquire();
      co_await yield_round();
    }
    if (frame->method == kForwardMethod && group_ != nullptr &&
        frame->body.size() >= sizeof(ForwardingPrefix)) {
      forward_request(std::move(request), std::move(*frame));
    } else {
      tasks_.spawn(serve_request(std::move(request), std::move(*frame)));
    }
  }
}

Task<void> RpcServer::serve_request(AcceptedRequest request, Frame frame) {
  Result<Encoder> response = co_await execute_request(request, frame, request.connection->memory);
  request.send_response(response, frame.volume);
}

void RpcServer::forward_request(AcceptedRequest request, Frame frame) {
  ForwardingPrefix prefix;
  std::memcpy(&prefix, frame.body.data(), sizeof prefix);
  frame.body.erase(0, sizeof prefix);
  frame.method = prefix.method;
  request.connection->server_count = group_->get_server_count();
  auto forwarded = std::make_unique<ForwardedRequest>(std::move(request), *group_, group_index_);
  group_->post_function(prefix.server_index, [forwarded = std::move(forwarded),
                                              frame = std::move(frame)](RpcServer* server) mutable {
    server->tasks_.spawn(server->serve_forwarded_request(std::move(forwarded), std::move(frame)));
  });
}

Task<void> RpcServer::serve_forwarded_request(std::unique_ptr<ForwardedRequest> request,
                                              Frame frame) {
  const AcceptedRequest& accepted = request->get_request();
  Result<Encoder> response =
      co_await execute_request(accepted, frame, find_client_memory(*accepted.connection));
  request->set_response(std::move(response), frame.volume);
}

Task<Result<Encoder>> RpcServer::execute_request(const AcceptedRequest& request, Frame& frame,
                                                 ClientMemory* memory) {
  EVAC_CO_TRY(check_cluster(request));
  if (memory != nullptr && !memory->try_charge_request(request.size)) {
    co_return make_error(ErrorCode::overloaded,
                         "the requests in progress of name={} exceed their memory limit",
                         request.connection->identity->name);
  }
  const ScopeExit release([&] {
    if (memory != nullptr) memory->release_request(request.size);
  });
  co_return co_await dispatch_request(frame, request.connection);
}

Result<void> RpcServer::check_cluster(const AcceptedRequest& request) const {
  if (!get_cluster_) return {};
  const Uuid own_id = get_cluster_();
  if (request.cluster_id.value_or(own_id) == own_id) return {};
  if (own_id == Uuid{}) {
    return make_error(ErrorCode::unavailable, "the server has not loaded the map; is etcd up?");
  }
  // The error is transient, because controllers have a new id until a lost map is restored.
  return make_error(ErrorCode::unavailable,
                    "the server belongs to cluster_id={}, not to {}; restart the client if the "
                    "cluster was replaced",
                    own_id, *request.cluster_id);
}

Task<Result<Encoder>> RpcServer::dispatch_request(Frame& frame, const Peer& peer) {
  if (!interceptor_) return handle_request(frame, peer);
  return interceptor_(frame, peer, handle_request(frame, peer));
}

Task<Result<Encoder>> RpcServer::handle_request(Frame& frame, const Peer& peer) {
  if (authorizer_) EVAC_CO_TRY(authorizer_(*peer, frame.method));
  const auto handler = handlers_.find(frame.method);
  if (handler == handlers_.end()) {
    if (default_handler_) co_return co_await default_handler_(frame, peer);
    co_return make_error(ErrorCode::invalid_argument, "unknown method={}", frame.method);
  }
  Result<Encoder> response = co_await handler->second(frame, peer);
  if (response) EVAC_CO_TRY(check_message_size(*response));
  co_return response;
}

}  // namespace evac
