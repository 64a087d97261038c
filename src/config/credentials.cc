#include "config/credentials.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "config/text_file.h"
#include "config/units.h"
#include "map/names.h"
#include "protocol/access.h"

namespace evac {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kAuthoritiesName = "authority";
/// etcd admits every certificate of its authority, so it has one of its own.
constexpr std::string_view kEtcdAuthorityName = "etcd";
constexpr std::string_view kClusterAuthorityName = "cluster";
/// The limit of a common name in X.509.
constexpr size_t kMaximumIdentityNameLength = 64;
/// Keeps a certificate below the 100 KiB that OpenSSL accepts in a handshake.
constexpr size_t kMaximumVolumeCount = 256;
constexpr size_t kMaximumCertificateSize = 1U << 20U;

Result<void> rename_path(const fs::path& source, const fs::path& destination) {
  std::error_code error;
  fs::rename(source, destination, error);
  if (!error) return {};
  return make_system_error(ErrorCode::io_error, "cannot create " + destination.string(),
                           error.value());
}

/// Lets `fill` write a temporary directory, which then becomes `directory`.
Result<void> create_directory_atomically(const fs::path& directory,
                                         const std::function<Result<void>(const fs::path&)>& fill) {
  std::string temporary = directory.parent_path() / ".incomplete-XXXXXX";
  if (::mkdtemp(temporary.data()) == nullptr) {
    const int error_number = errno;
    return make_system_error(ErrorCode::io_error, "cannot create " + directory.string(),
                             error_number);
  }
  Result<void> status = fill(temporary);
  if (status) status = rename_path(temporary, directory);
  std::error_code ignored_error;
  if (!status) fs::remove_all(temporary, ignored_error);
  return status;
}

Result<void> write_identity(const fs::path& authority_directory, const CertificateRequest& request,
                            const fs::path& credential_directory) {
  const TlsFiles issued =
      EVAC_TRY(issue_certificate(authority_directory, request, credential_directory / "issued"));
  const TlsFiles files = get_credential_files(credential_directory);
  EVAC_TRY(rename_path(issued.certificate, files.certificate));
  EVAC_TRY(rename_path(issued.private_key, files.private_key));
  return write_text_file(
      files.authority_certificate,
      EVAC_TRY(read_text_file(issued.authority_certificate, kMaximumCertificateSize)));
}

/// Checks that the role of `request` has the option exactly if it is one of `roles`.
Result<void> check_role_option(const CertificateRequest& request, std::string_view option,
                               bool is_given, std::initializer_list<std::string_view> roles) {
  const std::string& role = request.identity.role;
  if (is_given == (std::ranges::count(roles, role) > 0)) return {};
  return make_error(ErrorCode::invalid_argument, "role '{}' {} {}", role,
                    is_given ? "takes no" : "needs at least one", option);
}

}  // namespace

TlsFiles get_credential_files(const fs::path& credential_directory) {
  return {credential_directory / "ca-cert.pem", credential_directory / "client-cert.pem",
          credential_directory / "client-key.pem"};
}

Result<std::optional<TlsContext>> load_credentials(const fs::path& credential_directory) {
  if (credential_directory.empty()) return std::nullopt;
  const TlsFiles files = get_credential_files(credential_directory);
  std::error_code error;
  const fs::perms permissions = fs::status(files.private_key, error).permissions();
  if (error) {
    return make_error(
        ErrorCode::invalid_argument,
        "cannot read {}: {}; `evac certificates issue` creates credential directories",
        files.private_key.string(), error.message());
  }
  if ((permissions & fs::perms::others_read) != fs::perms::none) {
    return make_error(ErrorCode::invalid_argument,
                      "the private key {} is readable by all users; restrict it with `chmod 600`",
                      files.private_key.string());
  }
  TlsContext context = EVAC_TRY(TlsContext::load_files(files));
  if (const Duration lifetime = context.get_remaining_lifetime(); lifetime < 0s) {
    return make_error(ErrorCode::invalid_argument,
                      "the certificate {} expired {} ago; renew it with `evac certificates issue`",
                      files.certificate.string(), format_duration(-lifetime));
  }
  return context;
}

bool is_user_role(std::string_view role) {
  return role == kClientRole || role == kReaderRole || role == kOperatorRole ||
         role == kMonitorRole || role == kScorerRole;
}

Result<void> validate_certificate_request(const CertificateRequest& request) {
  constexpr std::array kRoles = {kStorageRole, kControllerRole, kEtcdRole,
                                 kGatewayRole, kOperatorRole,   kMonitorRole,
                                 kScorerRole,  kClientRole,     kReaderRole};
  const PeerIdentity& identity = request.identity;
  if (std::ranges::count(kRoles, identity.role) == 0) {
    return make_error(ErrorCode::invalid_argument, "role '{}' is not one of {}", identity.role,
                      fmt::join(kRoles, ", "));
  }
  EVAC_TRY(validate_name("identity", identity.name, kMaximumIdentityNameLength));
  // Only the HTTP clients of a controller check its host name.
  if (identity.role != kControllerRole) {
    EVAC_TRY(
        check_role_option(request, "--host", !request.hosts.empty(), {kEtcdRole, kGatewayRole}));
  }
  EVAC_TRY(check_role_option(request, "--volume", !identity.volumes.empty(),
                             {kClientRole, kReaderRole}));
  if (identity.volumes.size() > kMaximumVolumeCount) {
    return make_error(ErrorCode::invalid_argument, "volume count={} exceeds {}",
                      identity.volumes.size(), kMaximumVolumeCount);
  }
  for (const std::string& volume : identity.volumes) {
    EVAC_TRY(validate_name("volume", volume, kMaximumVolumeNameLength));
  }
  return {};
}

bool has_authorities(const fs::path& certificate_directory) {
  std::error_code ignored_error;
  return fs::exists(certificate_directory / kAuthoritiesName, ignored_error);
}

Result<void> issue_credentials(const fs::path& certificate_directory,
                               const CertificateRequest& request) {
  EVAC_TRY(validate_certificate_request(request));
  EVAC_TRY(create_private_directory(certificate_directory));
  const fs::path authorities = certificate_directory / kAuthoritiesName;
  if (!has_authorities(certificate_directory)) {
    EVAC_TRY(create_directory_atomically(authorities, [](const fs::path& output) -> Result<void> {
      EVAC_TRY(create_certificate_authority(output / kClusterAuthorityName));
      return create_certificate_authority(output / kEtcdAuthorityName);
    }));
  }
  const fs::path directory = certificate_directory / request.identity.name;
  if (std::error_code ignored_error; fs::exists(directory, ignored_error)) {
    return make_error(ErrorCode::already_exists, "{} already exists; use another name",
                      directory.string());
  }
  const std::string& role = request.identity.role;
  return create_directory_atomically(directory, [&](const fs::path& output) -> Result<void> {
    CertificateRequest adjusted = request;
    adjusted.is_server = false;
    if (role == kControllerRole) {
      EVAC_TRY(write_identity(authorities / kEtcdAuthorityName, adjusted,
                              output / kEtcdCredentialsName));
    }
    adjusted.is_server = !is_user_role(role);
    return write_identity(
        authorities / (role == kEtcdRole ? kEtcdAuthorityName : kClusterAuthorityName), adjusted,
        output);
  });
}

}  // namespace evac
