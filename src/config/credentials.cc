#include "config/credentials.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <map>
#include <ranges>
#include <set>

#include "config/atomic_directory.h"
#include "config/certificate_directory.h"
#include "config/installed_revocations.h"
#include "config/map_key_file.h"
#include "config/text_file.h"
#include "config/units.h"
#include "map/names.h"
#include "net/tls/certificate_registry.h"
#include "protocol/access.h"

namespace evac {
namespace {

namespace fs = std::filesystem;

/// The limit of a common name in X.509.
constexpr size_t kMaximumIdentityNameLength = 64;
/// Keeps a certificate below the 100 KiB that OpenSSL accepts in a handshake.
constexpr size_t kMaximumVolumeCount = 256;
constexpr size_t kMaximumCertificateSize = 1U << 20U;

std::string_view get_authority_name(std::string_view role) {
  return role == kEtcdRole ? kEtcdAuthorityName : kClusterAuthorityName;
}

fs::path get_record_path(const fs::path& certificate_directory,
                         const CertificateSummary& certificate) {
  return certificate_directory / kIssuedCertificatesName / certificate.name /
         (certificate.serial + ".pem");
}

fs::path get_revocation_path(const fs::path& certificate_directory, const std::string& serial) {
  return certificate_directory / kRevokedSerialsName / fs::path(serial).filename();
}

Result<void> record_certificate(const fs::path& certificate_directory,
                                const fs::path& credential_directory) {
  for (const fs::path& source :
       list_certificate_paths(get_credential_files(credential_directory).certificate)) {
    const CertificateSummary certificate = EVAC_TRY(read_certificate(source)).summary;
    EVAC_TRY(validate_name("identity", certificate.name, kMaximumIdentityNameLength));
    const fs::path path = get_record_path(certificate_directory, certificate);
    EVAC_TRY(create_private_directory(certificate_directory / kIssuedCertificatesName));
    EVAC_TRY(create_private_directory(path.parent_path()));
    EVAC_TRY(write_text_file(path, EVAC_TRY(read_text_file(source, kMaximumCertificateSize))));
  }
  return {};
}

Result<void> write_authority_file(const fs::path& certificate_directory,
                                  std::string_view authority_name,
                                  const fs::path& credential_directory) {
  const auto read_authority = [&](std::string_view parent) {
    return read_text_file(certificate_directory / parent / authority_name / "ca.crt",
                          kMaximumCertificateSize);
  };
  std::string bundle = EVAC_TRY(read_authority(kAuthoritiesName));
  if (std::error_code ignored_error;
      fs::exists(certificate_directory / kOtherAuthoritiesName, ignored_error)) {
    bundle += EVAC_TRY(read_authority(kOtherAuthoritiesName));
  }
  return write_text_file(get_credential_files(credential_directory).authority_certificate, bundle);
}

Result<void> write_identity(const fs::path& certificate_directory, std::string_view authority_name,
                            const CertificateRequest& request,
                            const fs::path& credential_directory) {
  const TlsFiles issued =
      EVAC_TRY(issue_certificate(certificate_directory / kAuthoritiesName / authority_name, request,
                                 credential_directory / "issued"));
  const TlsFiles files = get_credential_files(credential_directory);
  EVAC_TRY(rename_path(issued.certificate, files.certificate));
  EVAC_TRY(rename_path(issued.private_key, files.private_key));
  return write_authority_file(certificate_directory, authority_name, credential_directory);
}

Result<void> write_credentials(const fs::path& certificate_directory, CertificateRequest request,
                               const fs::path& output) {
  const std::string& role = request.identity.role;
  request.is_server = false;
  if (role == kControllerRole) {
    EVAC_TRY(write_identity(certificate_directory, kEtcdAuthorityName, request,
                            output / kEtcdCredentialsName));
    EVAC_TRY(install_map_keys(certificate_directory,
                              certificate_directory / request.identity.name / kEtcdCredentialsName,
                              output / kEtcdCredentialsName));
  }
  request.is_server = !is_user_role(role);
  EVAC_TRY(write_identity(certificate_directory, get_authority_name(role), request, output));
  if (request.is_server) EVAC_TRY(install_revocations(certificate_directory, output));
  return record_certificate(certificate_directory, output);
}

/// Checks that the role of `request` has the option exactly if it is one of `roles`.
Result<void> check_role_option(const CertificateRequest& request, std::string_view option,
                               bool is_given, std::initializer_list<std::string_view> roles) {
  const std::string& role = request.identity.role;
  if (is_given == (std::ranges::count(roles, role) > 0)) return {};
  return make_error(ErrorCode::invalid_argument, "role '{}' {} {}", role,
                    is_given ? "takes no" : "needs at least one", option);
}

/// A prefix can contain another one only at a separator, where that is no accident.
Result<void> check_prefix_overlap(const fs::path& certificate_directory, std::string_view prefix) {
  const auto covers = [](std::string_view outer, std::string_view inner) {
    return !outer.empty() && inner != outer && inner.starts_with(outer) &&
           std::isalnum(static_cast<unsigned char>(outer.back())) != 0;
  };
  if (prefix.empty()) return {};
  for (const std::string& name : EVAC_TRY(list_unrevoked_names(certificate_directory))) {
    const fs::path path = get_credential_files(certificate_directory / name).certificate;
    const std::string other = EVAC_TRY(read_certificate(path)).request.identity.volume_prefix;
    if (!covers(prefix, other) && !covers(other, prefix)) continue;
    return make_error(ErrorCode::conflict,
                      "prefix='{}' overlaps prefix='{}' of name={}, so one certificate would reach "
                      "the other's volumes; end the shorter prefix with a separator such as '-'",
                      prefix, other, name);
  }
  return {};
}

}  // namespace

TlsFiles get_credential_files(const fs::path& credential_directory) {
  return {credential_directory / "ca-cert.pem", credential_directory / "client-cert.pem",
          credential_directory / "client-key.pem"};
}

std::vector<fs::path> list_certificate_paths(const fs::path& certificate_path) {
  const fs::path etcd_path =
      get_credential_files(certificate_path.parent_path() / kEtcdCredentialsName).certificate;
  const auto certificate = read_certificate(certificate_path);
  const auto etcd_certificate = read_certificate(etcd_path);
  if (certificate && etcd_certificate && certificate->summary.role == kControllerRole &&
      certificate->summary.name == etcd_certificate->summary.name) {
    return {certificate_path, etcd_path};
  }
  return {certificate_path};
}

Result<std::optional<TlsContext>> load_credentials(const fs::path& credential_directory,
                                                   std::shared_ptr<CertificateRegistry> registry) {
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
  TlsContext context = EVAC_TRY(TlsContext::load_files(files, std::move(registry)));
  if (const Duration lifetime = context.get_remaining_lifetime(); lifetime < 0s) {
    return make_error(ErrorCode::invalid_argument,
                      "the certificate {} expired {} ago; renew it with `evac certificates renew`",
                      files.certificate.string(), format_duration(-lifetime));
  }
  context.get_registry()->revoke_serials(
      EVAC_TRY(read_installed_revocations(credential_directory)));
  return context;
}

bool is_user_role(std::string_view role) {
  return role == kClientRole || role == kReaderRole || role == kOperatorRole ||
         role == kMonitorRole || role == kScorerRole || role == kProvisionerRole;
}

Result<void> validate_certificate_request(const CertificateRequest& request) {
  constexpr std::array kRoles = {kStorageRole,  kControllerRole, kEtcdRole,   kGatewayRole,
                                 kOperatorRole, kMonitorRole,    kScorerRole, kClientRole,
                                 kReaderRole,   kProvisionerRole};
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
  const bool has_prefix = !identity.volume_prefix.empty();
  if (has_prefix)
    EVAC_TRY(validate_name("volume prefix", identity.volume_prefix, kMaximumVolumeNameLength));
  if (!has_prefix || (identity.role != kClientRole && identity.role != kReaderRole)) {
    EVAC_TRY(check_role_option(request, "--volume", !identity.volumes.empty(),
                               {kClientRole, kReaderRole}));
    EVAC_TRY(check_role_option(request, "--prefix", has_prefix, {kProvisionerRole}));
  }
  EVAC_TRY(check_role_option(request, "--quota", identity.quota_bytes > 0, {kProvisionerRole}));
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
  if (!has_authorities(certificate_directory)) {
    EVAC_TRY(create_directory_atomically(
        certificate_directory / kAuthoritiesName,
        [](const fs::path& output) { return create_authorities(output, std::nullopt); }));
  }
  const fs::path directory = certificate_directory / request.identity.name;
  if (std::error_code ignored_error; fs::exists(directory, ignored_error)) {
    return make_error(ErrorCode::already_exists,
                      "{} already exists; use another name, or `evac certificates renew`",
                      directory.string());
  }
  EVAC_TRY(check_prefix_overlap(certificate_directory, request.identity.volume_prefix));
  return create_directory_atomically(
      directory, std::bind_front(write_credentials, certificate_directory, request));
}

Result<void> replace_credentials(const fs::path& certificate_directory,
                                 const CertificateRequest& request) {
  EVAC_TRY(validate_certificate_request(request));
  const fs::path directory = certificate_directory / request.identity.name;
  // Version 0.1 kept no record.
  EVAC_TRY(record_certificate(certificate_directory, directory));
  return replace_directory_atomically(
      directory, std::bind_front(write_credentials, certificate_directory, request));
}

Result<void> renew_credentials(const fs::path& certificate_directory, const std::string& name,
                               std::optional<Duration> lifetime) {
  CertificateRequest request =
      EVAC_TRY(read_certificate(get_credential_files(certificate_directory / name).certificate))
          .request;
  request.lifetime = lifetime.value_or(request.lifetime);
  return replace_credentials(certificate_directory, request);
}

Result<void> update_trusted_authorities(const fs::path& certificate_directory,
                                        const std::string& name) {
  const fs::path directory = certificate_directory / name;
  const std::string role =
      EVAC_TRY(read_certificate(get_credential_files(directory).certificate)).summary.role;
  if (role == kControllerRole) {
    EVAC_TRY(write_authority_file(certificate_directory, kEtcdAuthorityName,
                                  directory / kEtcdCredentialsName));
    EVAC_TRY(install_map_keys(certificate_directory, directory / kEtcdCredentialsName,
                              directory / kEtcdCredentialsName));
  }
  return write_authority_file(certificate_directory, get_authority_name(role), directory);
}

Result<std::vector<std::string>> list_credential_names(const fs::path& certificate_directory) {
  if (!has_authorities(certificate_directory)) {
    return make_error(ErrorCode::not_found, "{} holds no certificate authority",
                      certificate_directory.string());
  }
  std::set<std::string> names;
  std::error_code ignored_error;
  for (const fs::path& directory : fs::directory_iterator(certificate_directory, ignored_error)) {
    const fs::path path = get_credential_files(directory).certificate;
    // A directory that was renamed holds superseded credentials.
    if (fs::exists(path, ignored_error) &&
        EVAC_TRY(read_certificate(path)).summary.name == directory.filename()) {
      names.insert(directory.filename());
    }
  }
  return std::vector(names.begin(), names.end());
}

Result<std::vector<CertificateSummary>> list_issued_certificates(
    const fs::path& certificate_directory, const std::string& name) {
  EVAC_TRY(validate_name("identity", name, kMaximumIdentityNameLength));
  std::error_code absence;
  std::vector<fs::path> paths(
      fs::directory_iterator(certificate_directory / kIssuedCertificatesName / name, absence), {});
  paths.push_back(get_credential_files(certificate_directory / name).certificate);
  // Version 0.1 kept no record, but a renamed credential directory still has the certificate.
  for (const fs::path& directory : fs::directory_iterator(certificate_directory, absence)) {
    const fs::path path = get_credential_files(directory).certificate;
    const Result<IssuedCertificate> issued = read_certificate(path);
    if (issued && issued->summary.name == name) {
      std::ranges::copy(list_certificate_paths(path), std::back_inserter(paths));
    }
  }
  std::map<std::string, CertificateSummary> by_serial;
  for (const fs::path& path : paths) {
    if (path.extension() != ".pem" || !fs::exists(path, absence)) continue;
    const CertificateSummary certificate = EVAC_TRY(read_certificate(path)).summary;
    by_serial[certificate.serial] = certificate;
  }
  const auto certificates = std::views::values(by_serial);
  return std::vector(certificates.begin(), certificates.end());
}

Result<void> record_revocations(const fs::path& certificate_directory,
                                const std::vector<CertificateSummary>& certificates) {
  EVAC_TRY(create_private_directory(certificate_directory / kRevokedSerialsName));
  for (const CertificateSummary& certificate : certificates) {
    EVAC_TRY(write_text_file(get_revocation_path(certificate_directory, certificate.serial), ""));
  }
  for (const std::string& name : EVAC_TRY(list_credential_names(certificate_directory))) {
    const fs::path directory = certificate_directory / name;
    const auto issued = EVAC_TRY(read_certificate(get_credential_files(directory).certificate));
    if (is_user_role(issued.summary.role)) continue;
    EVAC_TRY(install_revocations(certificate_directory, directory));
  }
  return {};
}

Result<std::vector<std::string>> list_unrevoked_names(const fs::path& certificate_directory) {
  std::vector<std::string> names = EVAC_TRY(list_credential_names(certificate_directory));
  std::erase_if(names, [&](const std::string& name) {
    const auto issued =
        read_certificate(get_credential_files(certificate_directory / name).certificate);
    std::error_code absence;
    return issued &&
           fs::exists(get_revocation_path(certificate_directory, issued->summary.serial), absence);
  });
  return names;
}

bool is_from_current_authority(const fs::path& certificate_directory,
                               const CertificateSummary& certificate) {
  const auto is_current = [&](const fs::path& path, std::string_view authority_name) {
    const Result<IssuedCertificate> issued = read_certificate(path);
    return issued && issued->summary.serial == certificate.serial &&
           is_issued_by(path, certificate_directory / kAuthoritiesName / authority_name);
  };
  const fs::path etcd_identity = certificate_directory / certificate.name / kEtcdCredentialsName;
  return is_current(get_record_path(certificate_directory, certificate),
                    get_authority_name(certificate.role)) ||
         is_current(get_credential_files(etcd_identity).certificate, kEtcdAuthorityName);
}

Result<bool> has_current_authority(const fs::path& certificate_directory, const std::string& name) {
  const fs::path path = get_credential_files(certificate_directory / name).certificate;
  return is_from_current_authority(certificate_directory, EVAC_TRY(read_certificate(path)).summary);
}

}  // namespace evac
