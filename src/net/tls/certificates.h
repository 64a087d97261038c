#pragma once

#include <vector>

#include "base/time.h"
#include "net/network.h"
#include "net/tls/certificate_summary.h"
#include "net/tls/tls_files.h"

/// Creates ECDSA P-256 certificates. Keys have mode 0600, and new directories mode 0700. No file is
/// ever overwritten: an existing one is ErrorCode::already_exists.
namespace evac {

struct CertificateRequest {
  /// Role and name have 1 to 64 characters each.
  PeerIdentity identity;
  /// DNS names and IP addresses, for peers that check host names: etcd and NBD clients.
  std::vector<std::string> hosts;
  Duration lifetime = 5 * 365 * 24h;
  /// Whether the certificate also authenticates a server, and not only a client.
  bool is_server = true;
};

struct IssuedCertificate {
  /// Would yield an equal certificate.
  CertificateRequest request;
  CertificateSummary summary;
};

/// Reads the first certificate of a PEM file.
Result<IssuedCertificate> read_certificate(const std::filesystem::path& path);
/// True if the authority in `authority_directory` has issued the certificate at `path`.
bool is_issued_by(const std::filesystem::path& path,
                  const std::filesystem::path& authority_directory);
/// True if the certificate at `path` is no authority, and one of those in the PEM file at
/// `authorities_path` has issued it. It may have expired.
bool is_trusted_peer_certificate(const std::filesystem::path& path,
                                 const std::filesystem::path& authorities_path);

/// Writes a new authority, valid for 20 years, to `directory` as ca.crt and ca.key.
Result<void> create_certificate_authority(const std::filesystem::path& directory);

/// Writes `output_stem` + ".crt" and ".key": a certificate signed by the
/// authority in `authority_directory`.
Result<TlsFiles> issue_certificate(const std::filesystem::path& authority_directory,
                                   const CertificateRequest& request,
                                   const std::filesystem::path& output_stem);

}  // namespace evac
