#include "nbd/server.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include "base/log.h"
#include "nbd/local_client.h"
#include "nbd/negotiation.h"
#include "net/tcp.h"
#include "protocol/access.h"
#include "runtime/event_loop_thread.h"

namespace evac::nbd {
namespace {

constexpr Duration kForgetInterval = 5s;
constexpr Duration kKeepaliveInterval = 1s;
constexpr Duration kLingerTimeout = 30s;

/// Linux's NBD driver resends a request on another connection after 30 s. Its first copy must not
/// be accepted after that, so a connection whose peer is unreachable ends within half that time.
void limit_peer_silence(const FileDescriptor& socket) {
  constexpr std::array<std::pair<int, int>, 3> kOptions = {
      {{TCP_KEEPIDLE, kKeepaliveInterval / 1s},
       {TCP_KEEPINTVL, kKeepaliveInterval / 1s},
       {TCP_USER_TIMEOUT, 15'000}}};
  for (const auto& [name, value] : kOptions) {
    ::setsockopt(socket.get(), IPPROTO_TCP, name, &value, sizeof value);
  }
}

/// Everything that moves between threads with a connection.
struct Connection {
  Connection(std::unique_ptr<Stream> stream, const std::optional<TlsContext>& tls,
             TimePoint deadline, ClientLimits& limits)
      : socket(dynamic_cast<TcpStream&>(*stream)),
        negotiation(std::move(stream), tls, host, &limits),
        negotiation_deadline(deadline) {
    limit_peer_silence(socket.get_socket());
  }

  /// The transport beneath the stream that `negotiation` owns.
  TcpStream& socket;
  /// Kept, because a failed TLS handshake destroys `socket`.
  std::string host = resolve_client_host(socket);
  Negotiation negotiation;
  TimePoint negotiation_deadline;
  /// Null once the client has selected an export.
  std::unique_ptr<ClientLimits::ConnectionPermit> handshake_permit;
  bool is_greeted = false;
  /// The export that the client has requested or is using.
  std::optional<ThreadAssignment::Reference> requested_export;
};

struct Selection {
  std::shared_ptr<Volume> volume;
  SessionFeatures features;
  std::unique_ptr<WriteOrder> write_order;
};

/// Closing a socket with unread input, such as TLS's closure alert, would drop its unsent replies.
Task<Result<void>> shut_down_connection(Connection& connection) {
  EVAC_CO_TRY(co_await connection.negotiation.get_stream().send_closure_alert());
  ::shutdown(connection.socket.get_socket().get(), SHUT_WR);
  std::array<std::byte, 64> discarded{};
  const iovec buffer{discarded.data(), discarded.size()};
  while (true) EVAC_CO_TRY(co_await connection.negotiation.get_stream().read_some({&buffer, 1}));
}

void log_abnormal_end(const Connection& connection, const Error& error) {
  if (error.code == ErrorCode::unavailable) return;
  log_message(LogLevel::warning, "closing NBD connection: host={} cause={}", connection.host,
              error.message);
}

}  // namespace

class Server::Worker {
 public:
  Worker(Server& server, size_t index, const CatalogFactory& create_catalog)
      : server_(server), index_(index) {
    thread_.call([&] {
      catalog_ = create_catalog();
      tasks_.spawn(forget_deleted_volumes());
    });
  }

  Result<void> listen(const std::string& address, const TransportSecurity& security) {
    return thread_.call([&]() -> Result<void> {
      tasks_.spawn(accept_connections(EVAC_TRY(TcpNetwork(security.admission).listen(address)),
                                      security.tls));
      return {};
    });
  }

  /// Afterwards this worker passes no connection on, and closes those that it is passed.
  void stop() {
    thread_.call([this] {
      tasks_.cancel_all();
      catalog_.reset();
    });
  }

 private:
  Task<void> accept_connections(std::unique_ptr<Listener> listener, std::optional<TlsContext> tls) {
    while (true) {
      std::unique_ptr<Stream> stream = co_await listener->accept();
      auto connection = std::make_unique<Connection>(
          std::move(stream), tls, get_now() + server_.negotiation_timeout_, server_.client_limits_);
      auto permit = server_.client_limits_.admit_handshake(connection->host);
      if (!permit) {
        log_abnormal_end(*connection, permit.error());
        continue;
      }
      connection->handshake_permit = *std::move(permit);
      tasks_.spawn(serve_connection(std::move(connection)));
    }
  }

  /// Thread-safe. Precondition: the socket is detached.
  void adopt_connection(std::unique_ptr<Connection> connection) {
    thread_.post([this, connection = std::move(connection)]() mutable {
      if (catalog_ == nullptr) return;
      connection->socket.attach();
      tasks_.spawn(serve_connection(std::move(connection)));
    });
  }

  Task<void> forget_deleted_volumes() {
    while (true) {
      co_await sleep_for(kForgetInterval);
      server_.assignment_.forget_names(
          index_, [&](const std::string& name) { return catalog_->is_volume_known(name); });
      std::erase_if(write_groups_, [](const auto& group) { return group.second.use_count() == 1; });
    }
  }

  Task<void> serve_connection(std::unique_ptr<Connection> connection) {
    Result<std::optional<Selection>> selection = co_await run_with_timeout(
        connection->negotiation_deadline - get_now(), negotiate(*connection));
    if (!selection) {
      co_return log_abnormal_end(
          *connection, {selection.error().code, "handshake failed: " + selection.error().message});
    }
    if (!*selection) {
      Worker& owner = *server_.workers_[connection->requested_export->get_thread_index()];
      connection->socket.detach();
      co_return owner.adopt_connection(std::move(connection));
    }
    connection->handshake_permit.reset();
    const FileDescriptor& socket = connection->socket.get_socket();
    ConnectionRegistry* const registry = server_.registry_;
    const std::string registration = registry != nullptr ? registry->add_connection(socket) : "";
    const ScopeExit end_registration([&] {
      if (registry != nullptr) registry->remove_connection(registration);
    });
    const auto identity = connection->negotiation.get_stream().get_peer_identity();
    const auto select_share = [&](const std::shared_ptr<MemoryBudget>& budget) {
      return is_restricted(identity)
                 ? std::shared_ptr<MemoryBudget>(budget, &budget->get_share(identity->name))
                 : budget;
    };
    SessionContext context{[&] { return has_peer_shut_down(socket); },
                           select_share(server_.memory_budget_),
                           [&] { return get_send_progress(socket); },
                           std::move((*selection)->write_order),
                           nullptr,
                           select_share(server_.first_write_budget_)};
    if (!connection->negotiation.has_full_reservation()) {
      context.reserved_memory_bytes = kMinimumConnectionMemory;
    }
    const Result<void> result =
        co_await serve_requests(connection->negotiation.get_stream(), *(*selection)->volume,
                                (*selection)->features, std::move(context));
    if (!result) co_return log_abnormal_end(*connection, result.error());
    selection->reset();
    std::ignore = co_await run_with_timeout(kLingerTimeout, shut_down_connection(*connection));
  }

  /// Ownership orders the clients of an ordinary volume, so none has to wait for another.
  std::unique_ptr<WriteOrder> create_write_order(const std::string& name, const Volume& volume,
                                                 const OpenOptions& options) {
    // The activation of a token has fenced every other connection.
    if (volume.is_read_only() || (options.token.id != TokenId::none && !volume.is_shared())) {
      return std::make_unique<WriteOrder>();
    }
    const ClientIdentity& client = options.client;
    auto& group = write_groups_[{name, volume.is_shared() ? ClientIdentity() : client}];
    if (!group) group = std::make_shared<WriteOrder::Group>();
    return std::make_unique<WriteOrder>(group, client);
  }

  /// Returns nothing if the handshake must continue on the thread of the requested export.
  Task<Result<std::optional<Selection>>> negotiate(Connection& connection) {
    Negotiation& negotiation = connection.negotiation;
    auto& requested_export = connection.requested_export;
    if (!std::exchange(connection.is_greeted, true)) {
      EVAC_CO_TRY(co_await negotiation.exchange_greetings());
    }
    for (;; requested_export.reset()) {
      if (!requested_export) {
        std::string name = EVAC_CO_TRY(co_await negotiation.receive_export_request(*catalog_));
        requested_export.emplace(server_.assignment_, std::move(name));
      }
      if (requested_export->get_thread_index() != index_) co_return std::nullopt;
      const OpenOptions options = negotiation.get_open_options();
      const auto volume = co_await catalog_->open_volume(requested_export->get_name(), options);
      // The refusal of a UUID does not mean that the name is unused.
      if (volume || (volume.error().code == ErrorCode::not_found && !options.volume_uuid)) {
        requested_export->set_persistent(volume.has_value());
      }
      if (volume && options.is_query) co_await (*volume)->close();
      // It must exist before the client can send a request.
      auto write_order =
          volume ? create_write_order(requested_export->get_name(), **volume, options) : nullptr;
      const auto features = EVAC_CO_TRY(co_await negotiation.answer_export_request(volume));
      if (features) co_return Selection{*volume, *features, std::move(write_order)};
    }
  }

  Server& server_;
  size_t index_;
  std::unique_ptr<ExportCatalog> catalog_;
  std::map<std::pair<std::string, ClientIdentity>, std::shared_ptr<WriteOrder::Group>>
      write_groups_;
  TaskScope tasks_;
  EventLoopThread thread_;
};

Server::Server(size_t thread_count, Duration negotiation_timeout,
               const CatalogFactory& create_catalog, ConnectionRegistry* registry)
    : negotiation_timeout_(negotiation_timeout), registry_(registry), assignment_(thread_count) {
  for (size_t index = 0; index < thread_count; ++index) {
    workers_.push_back(std::make_unique<Worker>(*this, index, create_catalog));
  }
}

Server::~Server() {
  for (const auto& worker : workers_) worker->stop();
}

Result<void> Server::listen(const std::string& address, const TransportSecurity& security) {
  return workers_.front()->listen(address, security);
}

}  // namespace evac::nbd
