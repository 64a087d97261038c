#include "net/rpc/rpc_server.h"

#include "base/log.h"
#include "net/rpc/rpc_client.h"

namespace evac {
namespace {

/// A connection is not read while it has this many requests in progress or bytes buffered.
constexpr size_t kMaximumActiveRequests = 1024;
constexpr size_t kMaximumBufferedBytes = 64 * kMiB;
/// The low-priority requests that a connection may start after one turn.
constexpr size_t kRequestsPerTurn = 16;

std::atomic<size_t> old_peer_count = 0;

}  // namespace

struct RpcServer::Connection : RpcPeer {
  explicit Connection(std::unique_ptr<Stream> accepted)
      : stream(std::move(accepted)), reader(*stream), writer(*stream) {
    identity = stream->get_peer_identity();
    host = stream->get_peer_host();
  }

  void send_frame(FrameKind kind, uint16_t method, uint64_t call_id, Encoder message) {
    if (!is_connected) return;
    write_frame(writer, kind, method, call_id, std::move(message), version);
    ++sent_frame_count;
  }

  Task<void> send_output() { co_await writer.run(); }

  Task<void> send_keepalives() {
    send_frame(FrameKind::keepalive, 0, 0, encode_message(Greeting{kWireFormatVersion}));
    for (uint64_t received_bytes = 0;;) {
      // An idle connection costs no timer.
      if (active_requests == 0 && received_bytes == reader.get_received_bytes()) {
        co_await request_received.wait();
      }
      const uint64_t frame_count = sent_frame_count;
      received_bytes = reader.get_received_bytes();
      co_await sleep_for(kKeepaliveInterval);
      // A keepalive after the last response would delay the detection of a one-way partition.
      const bool is_busy = active_requests > 0 || received_bytes != reader.get_received_bytes();
      if (is_busy && frame_count == sent_frame_count && writer.get_queued_bytes() == 0) {
        send_frame(FrameKind::keepalive, 0, 0, {});
      }
    }
  }

  Task<Result<void>> flush_output() {
    co_await writer.wait_until_at_most(0);
    co_return {};
  }

  std::unique_ptr<Stream> stream;
  StreamReader reader;
  StreamWriter writer;
  std::optional<Uuid> cluster_id;
  size_t active_requests = 0;
  size_t active_bytes = 0;
  size_t low_priority_count = 0;
  bool is_bulk = false;
  uint64_t sent_frame_count = 0;
  Signal request_received;
  Signal request_completed;
};

bool RpcServer::has_old_peers() { return old_peer_count > 0; }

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
  bool is_old_peer = false;
  const ScopeExit disconnect([&] {
    if (is_old_peer) --old_peer_count;
    connection->is_connected = false;
    connection->stream.reset();
  });
  TaskScope senders;
  senders.spawn(connection->send_output());
  senders.spawn(connection->send_keepalives());
  while (true) {
    while (connection->active_requests >= get_limit_factor_() * kMaximumActiveRequests ||
           connection->active_bytes >= get_limit_factor_() * kMaximumBufferedBytes) {
      co_await connection->request_completed.wait();
    }
    if (connection->writer.get_queued_bytes() > kMaximumBufferedBytes) {
      co_await connection->writer.wait_until_at_most(kMaximumBufferedBytes);
    }
    Result<Frame> frame = co_await read_frame(connection->reader);
    if (frame) connection->version.store(frame->version, std::memory_order_relaxed);
    if (frame && frame->version < kWireFormatVersion && !std::exchange(is_old_peer, true)) {
      ++old_peer_count;
    }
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
      if (frame.error().code == ErrorCode::unavailable) co_return;
      log_message(LogLevel::warning, "closing connection: cause={}", frame.error().message);
      connection->send_frame(FrameKind::error, 0, 0, encode_message(frame.error()));
      std::ignore = co_await run_with_timeout(1s, connection->flush_output());
      co_return;
    }
    if (frame->method == kPingMethod) {
      connection->send_frame(FrameKind::response, kPingMethod, frame->call_id, {});
      continue;
    }
    if (frame->method == bulk_method_ && !std::exchange(connection->is_bulk, true)) {
      connection->stream->mark_as_bulk();
    }
    ++connection->active_requests;
    connection->active_bytes += frame->body.size() + frame->payload.size();
    connection->request_received.notify_all();
    if (low_priority_methods_.contains(frame->method) &&
        ++connection->low_priority_count % kRequestsPerTurn == 0) {
      const Semaphore::Permit turn = co_await turns_.acquire();
      co_await yield_round();
    }
    tasks_.spawn(serve_request(connection, std::move(*frame)));
  }
}

Task<void> RpcServer::serve_request(std::shared_ptr<Connection> connection, Frame frame) {
  const size_t size = frame.body.size() + frame.payload.size();
  Result<Encoder> response;
  if (const Result<void> match = check_cluster(*connection)) {
    response = co_await dispatch_request(frame, connection);
  } else {
    response = std::unexpected(match.error());
  }
  connection->send_frame(response ? FrameKind::response : FrameKind::error, frame.method,
                         frame.call_id,
                         response ? std::move(*response) : encode_message(response.error()));
  --connection->active_requests;
  connection->active_bytes -= size;
  connection->request_completed.notify_all();
}

Result<void> RpcServer::check_cluster(const Connection& connection) const {
  if (!get_cluster_) return {};
  const auto [own_id, is_upgraded] = get_cluster_();
  if (is_upgraded && connection.version < kWireFormatVersion) {
    return make_error(
        ErrorCode::permission_denied,
        "the cluster uses wire format version={}; upgrade this program to evacstore 0.2 or later",
        kWireFormatVersion);
  }
  if (connection.cluster_id.value_or(own_id) == own_id) return {};
  if (own_id == Uuid{}) {
    return make_error(ErrorCode::unavailable, "the server has not loaded the map; is etcd up?");
  }
  // The error is transient, because controllers have a new id until a lost map is restored.
  return make_error(ErrorCode::unavailable,
                    "the server belongs to cluster_id={}, not to {}; restart the client if the "
                    "cluster was replaced",
                    own_id, *connection.cluster_id);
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
