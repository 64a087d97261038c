#include <cstdlib>

#include "config/credentials.h"
#include "config/text_file.h"
#include "tools/cli/certificate_lifecycle.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

namespace fs = std::filesystem;

struct IssueOptions {
  CertificateRequest request;
  std::string directory;
};

/// Returns the configuration for a credential directory, if a cluster is selected. EVAC_CLUSTER
/// can name a file that is written only after the first credentials exist.
Result<std::optional<ClientConfig>> make_client_config(const Invocation& invocation) {
  if (invocation.cluster_path.empty()) return std::nullopt;
  Result<ClientConfig> config = parse_client_config(invocation.cluster_path);
  const char* const default_path = std::getenv("EVAC_CLUSTER");
  if (!config && config.error().code == ErrorCode::not_found && default_path != nullptr &&
      invocation.cluster_path == default_path) {
    print_diagnostic("evac: warning: EVAC_CLUSTER={} holds no cluster, so {} is not written\n",
                     default_path, kClientConfigName);
    return std::nullopt;
  }
  if (config) config->certificates = ".";
  return config;
}

Result<void> issue_identity(Invocation& invocation, const IssueOptions& options) {
  const PeerIdentity& identity = options.request.identity;
  if (const Result<void> validity = validate_certificate_request(options.request); !validity) {
    return invocation.make_usage_error(validity.error().message);
  }
  const fs::path directory = EVAC_TRY(select_certificate_directory(invocation, options.directory));
  const std::optional<ClientConfig> config =
      is_user_role(identity.role) ? EVAC_TRY(make_client_config(invocation)) : std::nullopt;
  const bool is_new_authority = !has_authorities(directory);
  EVAC_TRY(issue_credentials(directory, options.request));
  const fs::path output_directory = directory / identity.name;
  if (config) {
    EVAC_TRY(write_text_file(output_directory / kClientConfigName, format_client_config(*config)));
  }
  print_result(invocation,
               {{"directory", output_directory}, {"is_new_authority", is_new_authority}},
               fmt::format("Issued the credentials of {} {} in {}{}", identity.role, identity.name,
                           output_directory.string(),
                           is_new_authority ? ", from a new certificate authority" : ""));
  return {};
}

}  // namespace

Result<fs::path> select_certificate_directory(Invocation& invocation,
                                              const std::string& directory) {
  if (!directory.empty()) return directory;
  if (const auto config = parse_client_config(invocation.cluster_path);
      !invocation.cluster_path.empty() && config && !config->certificates.empty()) {
    fs::path parent = (config->certificates / "..").lexically_normal();
    if (has_authorities(parent)) return parent;
  }
  return invocation.make_usage_error(
      "--directory is required, unless the credentials of --cluster lie beside their authority");
}

void register_certificates_commands(Command root) {
  const auto options = std::make_shared<IssueOptions>();
  CertificateRequest& request = options->request;
  Command group = root.add_group("certificates", "Issue, renew and revoke TLS credentials");
  group
      .add_command(
          "issue", "Create the credential directory DIR/NAME, and on first use the authority",
          {"evac certificates issue storage server-17 --directory pki",
           "evac certificates issue gateway gateway-1 --directory pki --host 10.0.0.8",
           "evac certificates issue client radiology --directory pki --volume scans archive",
           "evac certificates issue reader backup --directory pki --volume scans",
           "evac certificates issue provisioner acme --directory pki --prefix acme- --quota 10TiB"},
          [options](Invocation& invocation) { return issue_identity(invocation, *options); })
      .add_option({"ROLE", "",
                   "storage, controller, etcd, gateway, operator, monitor, scorer, provisioner, "
                   "client or reader",
                   Presence::required},
                  request.identity.role, parse_text)
      .add_option({"NAME", "", "For a server, the `name` in its configuration", Presence::required},
                  request.identity.name, parse_text)
      .add_option(make_certificate_directory_option(), options->directory, parse_text)
      .add_list(
          {"--host", "HOST", "etcd, gateway and controller: the addresses by which peers reach it"},
          request.hosts)
      .add_list({"--volume", "NAME", "client: the volumes that it may use; reader: may read"},
                request.identity.volumes)
      .add_option({"--prefix", "TEXT",
                   "provisioner, client and reader: all volumes whose names start with this"},
                  request.identity.volume_prefix, parse_text)
      .add_option(
          {"--quota", "SIZE", "provisioner: the most that the sizes of its volumes add up to"},
          request.identity.quota_bytes, parse_size)
      .add_option({"--lifetime", "DURATION", "Period of validity (default: 1825d)"},
                  request.lifetime, parse_positive_duration);
  register_renewal_commands(group);
  register_revocation_commands(group);
}

}  // namespace evac
