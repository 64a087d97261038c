#pragma once

#include "net/tls/certificates.h"
#include "net/tls/tls.h"

/// A credential directory holds one identity, under the file names that libnbd and qemu expect.
/// A certificate directory holds the authorities of a cluster and the credential directories that
/// they have issued. See docs/operations/security.md.
namespace evac {

/// The subdirectory of a controller's credential directory with its identity toward etcd.
inline constexpr std::string_view kEtcdCredentialsName = "etcd";

TlsFiles get_credential_files(const std::filesystem::path& credential_directory);
/// Returns `certificate_path` and, for a controller, the certificate toward etcd that is beside it.
std::vector<std::filesystem::path> list_certificate_paths(
    const std::filesystem::path& certificate_path);

/// Returns nothing if `credential_directory` is empty. Refuses a key that all users can read, and
/// an expired certificate. The registry receives the installed revocations.
Result<std::optional<TlsContext>> load_credentials(
    const std::filesystem::path& credential_directory,
    std::shared_ptr<CertificateRegistry> registry = nullptr);

/// True for the roles that run commands, and false for those of servers.
bool is_user_role(std::string_view role);

/// Checks the role, and that the names, hosts and volumes suit it.
Result<void> validate_certificate_request(const CertificateRequest& request);

bool has_authorities(const std::filesystem::path& certificate_directory);

/// Atomically creates the credential directory `certificate_directory` / name, and first the
/// authorities if they are missing. ErrorCode::already_exists if the name has been issued.
Result<void> issue_credentials(const std::filesystem::path& certificate_directory,
                               const CertificateRequest& request);
/// Like issue_credentials, for a name that has been issued. Keeps the other files of the directory.
Result<void> replace_credentials(const std::filesystem::path& certificate_directory,
                                 const CertificateRequest& request);
/// Replaces the credentials of `name` by equal ones with a new key.
Result<void> renew_credentials(const std::filesystem::path& certificate_directory,
                               const std::string& name, std::optional<Duration> lifetime);
/// Makes the credentials of `name` trust exactly the authorities of `certificate_directory`.
Result<void> update_trusted_authorities(const std::filesystem::path& certificate_directory,
                                        const std::string& name);

/// Returns the sorted names of the credential directories.
Result<std::vector<std::string>> list_credential_names(
    const std::filesystem::path& certificate_directory);
/// Returns the present and all earlier certificates of `name`, also those toward etcd.
Result<std::vector<CertificateSummary>> list_issued_certificates(
    const std::filesystem::path& certificate_directory, const std::string& name);
/// True if the authority that now signs has issued `certificate`.
bool is_from_current_authority(const std::filesystem::path& certificate_directory,
                               const CertificateSummary& certificate);
/// Likewise for the credentials of `name`.
Result<bool> has_current_authority(const std::filesystem::path& certificate_directory,
                                   const std::string& name);

/// Also installs them in the credential directory of every server.
Result<void> record_revocations(const std::filesystem::path& certificate_directory,
                                const std::vector<CertificateSummary>& certificates);
/// Like list_credential_names, without those whose present certificate is recorded as revoked.
Result<std::vector<std::string>> list_unrevoked_names(
    const std::filesystem::path& certificate_directory);

}  // namespace evac
