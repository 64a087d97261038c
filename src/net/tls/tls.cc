#include "net/tls/tls.h"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
#include <deque>

#include "base/log.h"
#include "net/tcp.h"
#include "net/tls/certificate_registry.h"
#include "net/tls/tls_stream.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace evac {
namespace {

constexpr Duration kHandshakeTimeout = 5s;
/// Limit of the connections that are in their handshake or wait for `accept`.
constexpr size_t kMaximumPendingConnections = 1024;
/// A peer with an expired certificate reconnects more often than this.
constexpr Duration kExpiredPeerRetention = 1min;

int get_socket(const Stream& stream) {
  const auto* tcp = dynamic_cast<const TcpStream*>(&stream);
  return tcp != nullptr ? tcp->get_socket().get() : -1;
}

bool has_peer_closed(const Stream& stream) {
  pollfd request{.fd = get_socket(stream), .events = POLLRDHUP, .revents = 0};
  return ::poll(&request, 1, 0) > 0;
}

class TlsListener final : public Listener {
 public:
  TlsListener(std::unique_ptr<Listener> inner, TlsContext context)
      : inner_(std::move(inner)), context_(std::move(context)) {}

  Task<std::unique_ptr<Stream>> accept() override {
    if (tasks_.is_empty()) {
      tasks_.spawn(accept_connections());
      tasks_.spawn(start_handshakes());
    }
    while (authenticated_.empty()) co_await handshake_completed_.wait();
    std::unique_ptr<Stream> stream = std::move(authenticated_.front().first);
    authenticated_.pop_front();
    co_return stream;
  }

 private:
  Task<void> accept_connections() {
    while (true) {
      Semaphore::Permit permit = co_await pending_limit_.acquire();
      std::unique_ptr<Stream> stream = co_await inner_->accept();
      accepted_.emplace_back(std::move(stream), std::move(permit));
      connection_accepted_.notify_all();
    }
  }

  /// Takes the newest connection first. In the order of arrival, a backlog that outlasts the peers'
  /// timeout would let no handshake succeed, and their retries would sustain it.
  Task<void> start_handshakes() {
    while (true) {
      while (accepted_.empty()) co_await connection_accepted_.wait();
      while (accepted_.size() > 1 && has_peer_closed(*accepted_.front().first)) {
        accepted_.pop_front();
      }
      auto [stream, permit] = std::move(accepted_.back());
      accepted_.pop_back();
      if (!accepted_.empty() && has_peer_closed(*stream)) continue;
      tasks_.spawn(authenticate_peer(std::move(stream), std::move(permit)));
      // A handshake takes milliseconds of CPU time. With a hundred in one round, the established
      // connections would time out, and their reconnections would keep the thread saturated.
      co_await yield_round();
    }
  }

  Task<void> authenticate_peer(std::unique_ptr<Stream> stream, Semaphore::Permit permit) {
    auto upgraded =
        co_await run_with_timeout(kHandshakeTimeout, context_.upgrade_server(std::move(stream)));
    if (!upgraded) {
      const bool is_rejected = upgraded.error().code == ErrorCode::permission_denied;
      log_message(is_rejected ? LogLevel::warning : LogLevel::debug, "handshake failed: cause={}",
                  upgraded.error().message);
      co_return;
    }
    authenticated_.emplace_back(std::move(*upgraded), std::move(permit));
    handshake_completed_.notify_all();
  }

  std::unique_ptr<Listener> inner_;
  TlsContext context_;
  Semaphore pending_limit_{kMaximumPendingConnections};
  std::deque<std::pair<std::unique_ptr<Stream>, Semaphore::Permit>> accepted_;
  std::deque<std::pair<std::unique_ptr<Stream>, Semaphore::Permit>> authenticated_;
  Signal connection_accepted_;
  Signal handshake_completed_;
  TaskScope tasks_;
};

Result<void> check_loaded(int status, std::string_view name, const std::filesystem::path& path) {
  if (status == 1) return {};
  return make_openssl_error(ErrorCode::invalid_argument,
                            fmt::format("cannot use {}={}", name, path.string()));
}

/// OpenSSL calls this for each certificate of a chain, and for each fault that it finds.
int verify_certificate(int is_valid, X509_STORE_CTX* store) {
  if (X509_STORE_CTX_get_error_depth(store) != 0) return is_valid;
  const auto* session = static_cast<const SSL*>(
      X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
  auto* registry =
      static_cast<CertificateRegistry*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(session)));
  // The signature is checked before the period of validity.
  const bool is_expired = X509_STORE_CTX_get_error(store) == X509_V_ERR_CERT_HAS_EXPIRED;
  if (is_valid != 1 && !is_expired) return is_valid;
  CertificateSummary certificate = summarize_certificate(*X509_STORE_CTX_get0_cert(store));
  if (registry->is_revoked(certificate.serial)) {
    X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REVOKED);
    return 0;
  }
  if (is_expired) {
    registry->record_certificate(std::move(certificate),
                                 std::chrono::steady_clock::now() + kExpiredPeerRetention);
  }
  return is_valid;
}

Task<Result<void>> establish_connection(TlsStream& stream, int socket,
                                        CertificateRegistry& registry) {
  EVAC_CO_TRY(co_await stream.perform_handshake());
  stream.keep_registration(EVAC_CO_TRY(
      registry.register_connection(summarize_certificate(stream.get_peer_certificate()), socket)));
  co_return {};
}

}  // namespace

Result<TlsContext> TlsContext::load_files(const TlsFiles& files,
                                          std::shared_ptr<CertificateRegistry> registry) {
  const ForkGuard guard;
  TlsContext result;
  result.registry_ = registry ? std::move(registry) : std::make_shared<CertificateRegistry>();
  result.context_.reset(SSL_CTX_new(TLS_method()), OpensslDeleter<SSL_CTX_free>());
  SSL_CTX* context = result.context_.get();
  EVAC_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
             SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384") ==
                 1);
  // TLS 1.2 cannot update its keys, so it prefers the cipher without a limit on data.
  EVAC_CHECK(SSL_CTX_set_cipher_list(context, "ECDHE+CHACHA20:ECDHE+AESGCM:!AES128") == 1);
  TlsStream::prepare_context(*context);
  SSL_CTX_set_options(context,
                      SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                     verify_certificate);
  SSL_CTX_set_app_data(context, result.registry_.get());
  const auto& [authority, certificate, key] = files;
  EVAC_TRY(check_loaded(SSL_CTX_load_verify_file(context, authority.c_str()),
                        "authority_certificate", authority));
  EVAC_TRY(check_loaded(SSL_CTX_use_certificate_chain_file(context, certificate.c_str()),
                        "certificate", certificate));
  EVAC_TRY(check_loaded(SSL_CTX_use_PrivateKey_file(context, key.c_str(), SSL_FILETYPE_PEM),
                        "private_key", key));
  EVAC_TRY(check_loaded(SSL_CTX_check_private_key(context), "private_key", key));
  result.registry_->record_certificate(result.get_certificate(), TimePoint::max());
  return result;
}

CertificateSummary TlsContext::get_certificate() const {
  return summarize_certificate(*SSL_CTX_get0_certificate(context_.get()));
}

PeerIdentity TlsContext::get_identity() const {
  return read_identity(*SSL_CTX_get0_certificate(context_.get()));
}

Duration TlsContext::get_remaining_lifetime() const {
  return get_certificate().expiry_time - std::chrono::system_clock::now();
}

Task<Result<std::unique_ptr<Stream>>> TlsContext::upgrade_client(
    std::unique_ptr<Stream> stream, std::vector<std::string> server_roles) const {
  const int socket = get_socket(*stream);
  auto upgraded = std::make_unique<TlsStream>(std::move(stream), *context_, false);
  EVAC_CO_TRY(co_await establish_connection(*upgraded, socket, *registry_));
  const PeerIdentity server = *upgraded->get_peer_identity();
  if (server_roles.empty() || std::ranges::count(server_roles, server.role) > 0) co_return upgraded;
  co_return make_error(ErrorCode::permission_denied, "TLS server name={} has role={}, expected {}",
                       server.name, server.role, fmt::join(server_roles, " or "));
}

Task<Result<std::unique_ptr<Stream>>> TlsContext::upgrade_server(std::unique_ptr<Stream> stream,
                                                                 bool accepts_tls_1_2) const {
  co_await registry_->wait_for_current_list();
  const int socket = get_socket(*stream);
  auto upgraded = std::make_unique<TlsStream>(std::move(stream), *context_, true);
  if (accepts_tls_1_2) upgraded->accept_tls_1_2();
  upgraded->require_current_list(registry_);
  EVAC_CO_TRY(co_await establish_connection(*upgraded, socket, *registry_));
  co_return upgraded;
}

Task<Result<std::unique_ptr<Stream>>> TlsNetwork::connect(std::string address) {
  std::unique_ptr<Stream> stream = EVAC_CO_TRY(co_await inner_.connect(std::move(address)));
  co_return co_await context_.upgrade_client(std::move(stream), server_roles_);
}

Result<std::unique_ptr<Listener>> TlsNetwork::listen(const std::string& address) {
  return context_.upgrade_listener(EVAC_TRY(inner_.listen(address)));
}

std::unique_ptr<Listener> TlsContext::upgrade_listener(std::unique_ptr<Listener> listener) const {
  return std::make_unique<TlsListener>(std::move(listener), *this);
}

}  // namespace evac
