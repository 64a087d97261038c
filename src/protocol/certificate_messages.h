#pragma once

#include <optional>
#include <vector>

#include "net/tls/certificate_summary.h"
#include "protocol/method.h"

/// Requests about certificates, which controllers serve; see docs/operations/certificates.md.
namespace evac {

inline constexpr Duration kRevocationPollInterval = 500ms;

/// The digest in the latest answer of the controller at `address`; absent before the first.
struct ControllerDigest {
  static constexpr size_t kPositionalFieldCount = 2;

  std::string address;
  std::optional<uint64_t> digest;
};

/// Storage servers and gateways send this to every controller, every kRevocationPollInterval.
struct WatchRevocationsRequest {
  static constexpr Method kMethod = Method::watch_revocations;
  static constexpr size_t kPositionalFieldCount = 1;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 2;

    uint64_t digest = 0;
    /// All revoked serial numbers; empty if `digest` is that of the request.
    std::vector<std::string> serials;
    /// Absent unless the controller's map is current. The addresses of the storage servers that the
    /// receiver asks while no such controller answers.
    std::optional<std::vector<std::string>> witnesses;
  };

  /// That of the latest answer of this controller, which the sender has stored and enforces.
  std::optional<uint64_t> digest;
  /// The name of the process. Several gateways can share a certificate.
  std::string name;
  /// All serials that a storage server knows, unless they have `digest`.
  std::vector<std::string> serials;
  /// Controllers do not connect to each other, so they confirm a revocation through this.
  std::vector<ControllerDigest> controllers;
};

/// A command sends this to every controller before its first other request. Storage servers answer
/// it too, as witnesses.
struct ListRevokedSerialsRequest {
  static constexpr Method kMethod = Method::list_revoked_serials;
  static constexpr size_t kPositionalFieldCount = 0;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 1;

    std::vector<std::string> serials;
  };
};

struct RevokeCertificatesRequest {
  static constexpr Method kMethod = Method::revoke_certificates;
  static constexpr size_t kPositionalFieldCount = 3;
  /// One map transaction holds their keys and events.
  static constexpr size_t kMaximumCertificateCount = 60;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 1;

    /// The processes that have not confirmed the revocation yet.
    std::vector<std::string> unconfirmed_names;
    /// Set if no disk has stored the revocation, which is in the map nevertheless.
    std::string storage_error;
  };

  std::vector<CertificateSummary> certificates;
  /// Also revokes a certificate that a controller, storage server or gateway may be using.
  bool is_forced = false;
  /// The serial number of the sender's certificate, which is never revoked.
  std::string sender_serial;
};

struct ListCertificatesRequest {
  static constexpr Method kMethod = Method::list_certificates;
  static constexpr size_t kPositionalFieldCount = 0;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 2;

    /// See CertificateRegistry::list_certificates.
    std::vector<CertificateSummary> used;
    std::vector<CertificateSummary> revoked;
  };
};

}  // namespace evac
