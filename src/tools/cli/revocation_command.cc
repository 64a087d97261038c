#include <fmt/ranges.h>

#include <map>

#include "config/credentials.h"
#include "fleet/fleet_preparation.h"
#include "protocol/access.h"
#include "protocol/certificate_messages.h"
#include "tools/cli/certificate_lifecycle.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

struct RevokeOptions {
  std::string name;
  std::string certificate_path;
  std::string directory;
  bool keeps_current = false;
  bool is_forced = false;
};

Json convert_to_json(const CertificateSummary& certificate) {
  return {{"name", certificate.name},
          {"role", certificate.role},
          {"serial", certificate.serial},
          {"expiry_time", format_utc_time(certificate.expiry_time)}};
}

Result<void> list_certificates(Invocation& invocation, ClusterSession& session) {
  const auto response = EVAC_TRY(session.call_controller(ListCertificatesRequest{}));
  std::map<std::pair<std::string, std::string>, std::pair<CertificateSummary, const char*>> sorted;
  for (const CertificateSummary& certificate : response.used) {
    sorted[{certificate.name, certificate.serial}] = {
        certificate, certificate.expiry_time < get_wall_time() ? "expired" : "in use"};
  }
  for (const CertificateSummary& certificate : response.revoked) {
    sorted[{certificate.name, certificate.serial}] = {certificate, "revoked"};
  }
  Json document = Json::array();
  std::vector<TableRow> rows = {{"NAME", "ROLE", "SERIAL", "EXPIRES", "STATE"}};
  for (const auto& [key, element] : sorted) {
    const auto& [certificate, state] = element;
    document.emplace_back(convert_to_json(certificate))["state"] = state;
    rows.push_back({certificate.name, certificate.role, certificate.serial,
                    format_utc_time(certificate.expiry_time), state});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

/// Includes a controller's certificate toward etcd.
Result<std::vector<CertificateSummary>> read_certificates(const std::filesystem::path& path) {
  std::vector<CertificateSummary> certificates;
  for (const std::filesystem::path& element : list_certificate_paths(path)) {
    certificates.push_back(EVAC_TRY(read_certificate(element)).summary);
  }
  return certificates;
}

Result<std::vector<CertificateSummary>> select_certificates(Invocation& invocation,
                                                            const RevokeOptions& options) {
  if (options.name.empty() == options.certificate_path.empty() ||
      (options.name.empty() && options.keeps_current)) {
    return invocation.make_usage_error(
        "pass either NAME, optionally with --superseded, or --certificate");
  }
  if (options.name.empty()) return read_certificates(options.certificate_path);
  const auto directory = EVAC_TRY(select_certificate_directory(invocation, options.directory));
  auto certificates = EVAC_TRY(list_issued_certificates(directory, options.name));
  std::vector<CertificateSummary> kept;
  if (options.keeps_current) {
    const auto path = get_credential_files(directory / options.name).certificate;
    kept = EVAC_TRY(read_certificates(path));
  }
  std::erase_if(certificates, [&](const CertificateSummary& certificate) {
    return std::ranges::count(kept, certificate.serial, &CertificateSummary::serial) > 0;
  });
  if (!certificates.empty()) return certificates;
  return make_error(ErrorCode::not_found, "{} records no {}certificate with name={}",
                    directory.string(), options.keeps_current ? "superseded " : "", options.name);
}

Result<void> revoke_certificates(Invocation& invocation, ClusterSession& session,
                                 const RevokeOptions& options) {
  const std::optional<TlsContext>& tls = session.get_config().security.tls;
  if (!tls) return make_error(ErrorCode::invalid_argument, "the cluster does not use TLS");
  const auto certificates = EVAC_TRY(select_certificates(invocation, options));
  const auto authorities =
      get_credential_files(session.get_config().certificates).authority_certificate;
  if (options.name.empty() && !is_trusted_peer_certificate(options.certificate_path, authorities)) {
    return make_error(ErrorCode::invalid_argument,
                      "certificate={} is an authority, or is from another one than this cluster's, "
                      "so revoking it would have no effect; pass a client-cert.pem, or use `evac "
                      "certificates rotate` for an authority and for etcd",
                      options.certificate_path);
  }
  RevokeCertificatesRequest::Response response;
  for (std::span rest = certificates; !rest.empty();) {
    const auto batch =
        rest.first(std::min(rest.size(), RevokeCertificatesRequest::kMaximumCertificateCount));
    rest = rest.subspan(batch.size());
    const RevokeCertificatesRequest request{
        {batch.begin(), batch.end()}, options.is_forced, tls->get_certificate().serial};
    response = EVAC_TRY(session.call_controller(request));
  }
  const auto& [unconfirmed_names, storage_error] = response;
  Json document = {{"revoked", Json::array()}, {"unconfirmed", unconfirmed_names}};
  std::vector<std::string> lines;
  for (const CertificateSummary& certificate : certificates) {
    document["revoked"].push_back(convert_to_json(certificate));
    lines.push_back(fmt::format("Revoked the certificate of {} {} with serial {}", certificate.role,
                                certificate.name, certificate.serial));
  }
  if (!unconfirmed_names.empty()) {
    lines.push_back(fmt::format("Not confirmed; any of these that runs may still accept it: {}",
                                fmt::join(unconfirmed_names, " ")));
  }
  if (certificates.front().role == kControllerRole) {
    lines.emplace_back(
        certificates.size() > 1
            ? "Each etcd member that reaches the map refuses it within a second, without confirming"
            : "Its certificate for etcd was not found, and stays valid until `evac certificates "
              "rotate`");
  }
  print_result(invocation, document, fmt::to_string(fmt::join(lines, "\n")));
  const auto directory = select_certificate_directory(invocation, options.directory);
  if (directory && has_authorities(*directory)) {
    EVAC_TRY(record_revocations(*directory, certificates));
    EVAC_TRY(update_bundled_revocations(*directory));
  }
  if (storage_error.empty()) return {};
  return make_error(ErrorCode::io_error, "{}", storage_error);
}

}  // namespace

void register_revocation_commands(Command certificates_group) {
  const auto options = std::make_shared<RevokeOptions>();
  certificates_group.add_command(
      "list", "List the certificates that a controller sees in use, and the revoked ones",
      {"evac certificates list"}, make_cluster_action(list_certificates));
  certificates_group
      .add_command("revoke",
                   "Permanently end the connections of a certificate in the whole cluster",
                   {"evac certificates revoke radiology --directory pki",
                    "evac certificates revoke server-17 --superseded",
                    "evac certificates revoke --certificate client-cert.pem"},
                   make_cluster_action(revoke_certificates, options))
      .add_option({"NAME", "", "Revoke every certificate that DIR has issued with this name"},
                  options->name, parse_text)
      .add_flag("--superseded", "Except for the one in DIR/NAME", options->keeps_current)
      .add_option({"--certificate", "FILE", "Revoke the certificate in this PEM file"},
                  options->certificate_path, parse_text)
      .add_option(make_certificate_directory_option(), options->directory, parse_text)
      .add_flag("--force", "Even one that a controller, storage server or gateway may be using",
                options->is_forced);
}

}  // namespace evac
