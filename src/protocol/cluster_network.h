#pragma once

#include "net/tcp.h"
#include "net/tls/tls.h"

namespace evac {

/// How a process protects its connections; see docs/operations/security.md.
struct TransportSecurity {
  /// Absent for plain TCP.
  std::optional<TlsContext> tls;
  Admission admission = Admission::all;
};

/// The network between clients, storage shards and controllers. With TLS, the server at one of
/// `controller_addresses` must have the role of a controller, and any other that of a storage
/// server. Threads may share it.
class ClusterNetwork final : public Network {
 public:
  ClusterNetwork(TransportSecurity security, std::vector<std::string> controller_addresses)
      : tcp_(security.admission),
        tls_(std::move(security.tls)),
        controller_addresses_(std::move(controller_addresses)) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override;
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override;
  Task<std::string> find_source_host(std::string address) override;
  uint64_t get_machine_id() const override;
  CertificateRegistry* get_client_registry() const override;

 private:
  bool is_controller(const std::string& address) const;

  TcpNetwork tcp_;
  std::optional<TlsContext> tls_;
  std::vector<std::string> controller_addresses_;
};

}  // namespace evac
