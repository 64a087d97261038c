#include "net/tls/tls.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "base/log.h"
#include "net/tls/gcm_provider.h"
#include "net/tls/tls_stream.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace evac {
namespace {

constexpr Duration kHandshakeTimeout = 5s;
/// Limit of the connections that are in their handshake or wait for `accept`.
constexpr size_t kMaximumPendingConnections = 1024;

class TlsListener final : public Listener {
 public:
  TlsListener(std::unique_ptr<Listener> inner, TlsContext context)
      : inner_(std::move(inner)), context_(std::move(context)) {}

  Task<std::unique_ptr<Stream>> accept() override {
    if (tasks_.is_empty()) tasks_.spawn(accept_connections());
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
      tasks_.spawn(authenticate_peer(std::move(stream), std::move(permit)));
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
  std::deque<std::pair<std::unique_ptr<Stream>, Semaphore::Permit>> authenticated_;
  Signal handshake_completed_;
  TaskScope tasks_;
};

Result<void> check_loaded(int status, std::string_view name, const std::filesystem::path& path) {
  if (status == 1) return {};
  return make_openssl_error(ErrorCode::invalid_argument,
                            fmt::format("cannot use {}={}", name, path.string()));
}

}  // namespace

Result<TlsContext> TlsContext::load_files(const TlsFiles& files) {
  TlsContext result;
  result.context_.reset(
      SSL_CTX_new_ex(find_accelerated_gcm_context(), kAcceleratedGcmQuery, TLS_method()),
      SSL_CTX_free);
  SSL_CTX* context = result.context_.get();
  EVAC_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
             SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384") ==
                 1);
  // TLS 1.2 cannot update its keys, so it prefers the cipher without a limit on data. The
  // accelerated AES-128-GCM does not implement its record format.
  EVAC_CHECK(SSL_CTX_set_cipher_list(context, "ECDHE+CHACHA20:ECDHE+AESGCM:!AES128") == 1);
  SSL_CTX_set_options(context,
                      SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  const auto& [authority, certificate, key] = files;
  EVAC_TRY(check_loaded(SSL_CTX_load_verify_file(context, authority.c_str()),
                        "authority_certificate", authority));
  EVAC_TRY(check_loaded(SSL_CTX_use_certificate_chain_file(context, certificate.c_str()),
                        "certificate", certificate));
  EVAC_TRY(check_loaded(SSL_CTX_use_PrivateKey_file(context, key.c_str(), SSL_FILETYPE_PEM),
                        "private_key", key));
  EVAC_TRY(check_loaded(SSL_CTX_check_private_key(context), "private_key", key));
  return result;
}

PeerIdentity TlsContext::get_identity() const {
  return read_identity(*SSL_CTX_get0_certificate(context_.get()));
}

Duration TlsContext::get_remaining_lifetime() const {
  // A Duration overflows at 292 years, and a certificate can last until the year 9999.
  constexpr int kMaximumDays = 200 * 365;
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, nullptr,
                 X509_get0_notAfter(SSL_CTX_get0_certificate(context_.get())));
  return std::clamp(days, -kMaximumDays, kMaximumDays) * 24h + seconds * 1s;
}

Task<Result<std::unique_ptr<Stream>>> TlsContext::upgrade_client(
    std::unique_ptr<Stream> stream, std::vector<std::string> server_roles) const {
  auto upgraded = std::make_unique<TlsStream>(std::move(stream), *context_, false);
  EVAC_CO_TRY(co_await upgraded->perform_handshake());
  const PeerIdentity server = *upgraded->get_peer_identity();
  if (server_roles.empty() || std::ranges::count(server_roles, server.role) > 0) co_return upgraded;
  co_return make_error(ErrorCode::permission_denied, "TLS server name={} has role={}, expected {}",
                       server.name, server.role, fmt::join(server_roles, " or "));
}

Task<Result<std::unique_ptr<Stream>>> TlsContext::upgrade_server(std::unique_ptr<Stream> stream,
                                                                 bool accepts_tls_1_2) const {
  auto upgraded = std::make_unique<TlsStream>(std::move(stream), *context_, true);
  if (accepts_tls_1_2) upgraded->accept_tls_1_2();
  EVAC_CO_TRY(co_await upgraded->perform_handshake());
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
