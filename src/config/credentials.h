#pragma once

#include "net/tls/certificates.h"
#include "net/tls/tls.h"

/// A credential directory holds one identity, under the file names that libnbd and qemu expect.
/// A certificate directory holds the authorities of a cluster and the credential directories that
/// they have issued. See docs/security.md.
namespace evac {

/// The subdirectory of a controller's credential directory with its identity toward etcd.
inline constexpr std::string_view kEtcdCredentialsName = "etcd";

TlsFiles get_credential_files(const std::filesystem::path& credential_directory);

/// Returns nothing if `credential_directory` is empty. Refuses a key that all users can read, and
/// an expired certificate.
Result<std::optional<TlsContext>> load_credentials(
    const std::filesystem::path& credential_directory);

/// True for the roles that run commands, and false for those of servers.
bool is_user_role(std::string_view role);

/// Checks the role, and that the names, hosts and volumes suit it.
Result<void> validate_certificate_request(const CertificateRequest& request);

bool has_authorities(const std::filesystem::path& certificate_directory);

/// Atomically creates the credential directory `certificate_directory` / name, and first the
/// authorities if they are missing. ErrorCode::already_exists if the name has been issued.
Result<void> issue_credentials(const std::filesystem::path& certificate_directory,
                               const CertificateRequest& request);

}  // namespace evac
