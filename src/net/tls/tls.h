#pragma once

#include <vector>

#include "base/time.h"
#include "net/network.h"
#include "net/tls/certificate_summary.h"
#include "net/tls/tls_files.h"

struct ssl_ctx_st;

/// TLS 1.3 with AES-GCM and mutual authentication. A peer is identified by the subject of its
/// certificate, not by its host name. A rejected certificate is ErrorCode::permission_denied.
/// After a write has been cancelled, all later writes to that stream fail.
namespace evac {

class CertificateRegistry;

/// An endpoint's credentials. Cheap to copy, and threads may share it.
class TlsContext {
 public:
  /// Without `registry`, the context gets one of its own.
  static Result<TlsContext> load_files(const TlsFiles& files,
                                       std::shared_ptr<CertificateRegistry> registry = nullptr);

  PeerIdentity get_identity() const;
  /// The time until the endpoint's certificate expires; negative if it has expired.
  Duration get_remaining_lifetime() const;
  CertificateSummary get_certificate() const;
  const std::shared_ptr<CertificateRegistry>& get_registry() const { return registry_; }

  /// Performs the client's handshake on `stream`. The server must have one of `server_roles`,
  /// unless that is empty. Has no timeout.
  Task<Result<std::unique_ptr<Stream>>> upgrade_client(std::unique_ptr<Stream> stream,
                                                       std::vector<std::string> server_roles) const;
  /// Performs the server's handshake on `stream`. Has no timeout.
  Task<Result<std::unique_ptr<Stream>>> upgrade_server(std::unique_ptr<Stream> stream,
                                                       bool accepts_tls_1_2 = false) const;
  /// Returns a listener like that of a TlsNetwork.
  std::unique_ptr<Listener> upgrade_listener(std::unique_ptr<Listener> listener) const;

 private:
  std::shared_ptr<ssl_ctx_st> context_;
  std::shared_ptr<CertificateRegistry> registry_;
};

/// Adds TLS to the streams of another network. A listener runs handshakes concurrently, with a
/// timeout, and returns only authenticated streams. Threads may share it if they may share `inner`.
class TlsNetwork final : public Network {
 public:
  /// `server_roles` is as in TlsContext::upgrade_client.
  TlsNetwork(Network& inner, TlsContext context, std::vector<std::string> server_roles = {})
      : inner_(inner), context_(std::move(context)), server_roles_(std::move(server_roles)) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override;
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override;

 private:
  Network& inner_;
  TlsContext context_;
  std::vector<std::string> server_roles_;
};

}  // namespace evac
