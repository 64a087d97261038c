#include "controller/web/web_server.h"

#include <boost/algorithm/string/predicate.hpp>

#include "base/codec.h"
#include "base/log.h"
#include "controller/web/router.h"
#include "disk/health/risk_scores.h"

namespace evac {
namespace {

namespace http = boost::beast::http;

/// Further connections wait in the listener's backlog.
constexpr size_t kMaximumConnectionCount = 64;
/// Of those, from roles that can only be refused. Further ones are closed without a response.
constexpr size_t kMaximumForbiddenConnectionCount = 8;
constexpr Duration kReceiveTimeout = 10s;
constexpr Duration kSendTimeout = 30s;
constexpr Duration kLingerTimeout = 2s;

Task<Result<void>> receive_request(Stream& stream, HttpRequestReader& reader,
                                   const Router& router) {
  while (!reader.is_header_complete()) EVAC_CO_TRY(co_await reader.receive_some(stream));
  EVAC_CO_TRY(router.authorize_request(reader.get_message(), stream.get_peer_identity()));
  const std::string_view expectation = reader.get_message()[http::field::expect];
  if (!reader.is_complete() && boost::iequals(expectation, "100-continue")) {
    EVAC_CO_TRY(co_await write_all(stream, to_bytes("HTTP/1.1 100 Continue\r\n\r\n")));
  }
  co_return co_await reader.receive_all(stream);
}

HttpResponse describe_receive_error(const HttpRequestReader& reader, const Error& error) {
  if (error.code == ErrorCode::permission_denied) {
    return make_error_response(http::status::forbidden, error.message);
  }
  if (reader.is_body_too_large()) {
    return make_error_response(
        http::status::payload_too_large,
        fmt::format("the body exceeds maximum_bytes={}", kMaximumRiskScoreBytes));
  }
  if (error.code != ErrorCode::timeout) {
    return make_error_response(http::status::bad_request, error.message);
  }
  return make_error_response(
      http::status::request_timeout,
      fmt::format("the request is incomplete after timeout={}s", to_seconds(kReceiveTimeout)));
}

/// Closing a socket with unread input resets the connection, which can discard the response.
Task<Result<void>> discard_input(Stream& stream) {
  std::vector<std::byte> buffer(64 * kKiB);
  const iovec destination{buffer.data(), buffer.size()};
  while (true) {
    EVAC_CO_TRY(co_await stream.read_some({&destination, 1}));
    co_await yield_round();
  }
}

}  // namespace

class WebServer::Service {
 public:
  Service(Network& network, WebOptions options, std::unique_ptr<Listener> listener)
      : options_(std::move(options)),
        listener_(std::move(listener)),
        monitor_(network, options_.controller_address),
        router_(network, options_, monitor_) {
    tasks_.spawn(monitor_.run());
    tasks_.spawn(accept_connections());
  }

 private:
  Task<void> accept_connections() {
    while (true) {
      Semaphore::Permit permit = co_await connection_permits_.acquire();
      std::unique_ptr<Stream> stream = co_await listener_->accept();
      tasks_.spawn(serve_connection(std::move(stream), std::move(permit)));
    }
  }

  /// Serves one request. A client that has disconnected needs no report of a failed send.
  Task<void> serve_connection(std::unique_ptr<Stream> stream, Semaphore::Permit /*permit*/) {
    const bool is_forbidden = !has_web_access(stream->get_peer_identity());
    if (is_forbidden && forbidden_count_ == kMaximumForbiddenConnectionCount) co_return;
    if (is_forbidden) ++forbidden_count_;
    const ScopeExit end_connection([&] {
      if (is_forbidden) --forbidden_count_;
    });
    HttpRequestReader reader(kMaximumRiskScoreBytes);
    const Result<void> received =
        co_await run_with_timeout(kReceiveTimeout, receive_request(*stream, reader, router_));
    HttpResponse response;
    if (received) {
      response = co_await router_.handle_request(reader.get_message(), stream->get_peer_identity(),
                                                 stream->get_peer_host());
    } else {
      response = describe_receive_error(reader, received.error());
    }
    response.is_body_omitted = reader.get_message().method() == http::verb::head;
    std::ignore = co_await run_with_timeout(kSendTimeout, send_http_response(*stream, response));
    if (!received) std::ignore = co_await run_with_timeout(kLingerTimeout, discard_input(*stream));
  }

  WebOptions options_;
  std::unique_ptr<Listener> listener_;
  ClusterMonitor monitor_;
  Router router_;
  Semaphore connection_permits_{kMaximumConnectionCount};
  size_t forbidden_count_ = 0;
  TaskScope tasks_;
};

WebServer::WebServer() = default;

WebServer::~WebServer() {
  thread_.call([this] { service_.reset(); });
}

Result<void> WebServer::start(Network& network, WebOptions options) {
  return thread_.call([&]() -> Result<void> {
    std::unique_ptr<Listener> listener = EVAC_TRY(network.listen(options.listen_address));
    log_message(LogLevel::info, "HTTP listening: address={}", options.listen_address);
    service_ = std::make_unique<Service>(network, std::move(options), std::move(listener));
    return {};
  });
}

}  // namespace evac
