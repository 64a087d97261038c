#include <fmt/ranges.h>

#include <map>
#include <set>

#include "config/authority_rotation.h"
#include "config/credentials.h"
#include "protocol/access.h"
#include "protocol/certificate_messages.h"
#include "tools/cli/certificate_lifecycle.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

namespace fs = std::filesystem;

constexpr Duration kRenewalProbeTimeout = 5s;
constexpr size_t kConcurrentProbes = 64;
constexpr std::string_view kDistributionHint =
    "Install them (`evac fleet prepare`, then `evac setup`) and restart one machine at a time";

struct RenewalOptions {
  std::vector<std::string> names;
  std::string directory;
  std::optional<Duration> lifetime;
  bool renews_all = false;
  RotationStep step = RotationStep::trust;
  bool is_forced = false;
};

/// A revocation needs no certificate directory, so `directory` can lack some.
Result<void> fetch_revocations(Invocation& invocation, const fs::path& directory) {
  ClusterSession session(EVAC_TRY(invocation.load_client_config()));
  const auto certificates = EVAC_TRY(session.call_controller(ListCertificatesRequest{}));
  return record_revocations(directory, certificates.revoked);
}

/// Expired certificates must stay renewable, although they reach no controller.
void try_fetch_revocations(Invocation& invocation, const fs::path& directory) {
  if (const Result<void> fetched = fetch_revocations(invocation, directory); !fetched) {
    print_diagnostic("Warning: only the revocations recorded in {} are skipped: {}\n",
                     directory.string(), fetched.error().message);
  }
}

Result<void> renew_certificates(Invocation& invocation, const RenewalOptions& options) {
  if (options.names.empty() != options.renews_all)
    return invocation.make_usage_error("pass either names or --all");
  const fs::path directory = EVAC_TRY(select_certificate_directory(invocation, options.directory));
  const std::vector<std::string> all_names = EVAC_TRY(list_credential_names(directory));
  std::vector<std::string> names = options.names;
  if (options.renews_all) {
    try_fetch_revocations(invocation, directory);
    names = EVAC_TRY(list_unrevoked_names(directory));
  }
  for (const std::string& name : names) {
    if (std::ranges::binary_search(all_names, name)) continue;
    return make_error(ErrorCode::not_found, "{} has no credentials with name={}",
                      directory.string(), name);
  }
  for (const std::string& name : names)
    EVAC_TRY(renew_credentials(directory, name, options.lifetime));
  print_result(invocation, {{"names", names}},
               fmt::format("Renewed {} credentials in {}\n{}", names.size(), directory.string(),
                           kDistributionHint));
  return {};
}

/// Returns operator credentials from the new authority, which exist only in memory.
Result<TlsContext> issue_probe_credentials(const fs::path& directory,
                                           const fs::path& trusted_authorities) {
  const fs::path output = directory / ".probe";
  std::error_code ignored_error;
  fs::remove_all(output, ignored_error);
  const ScopeExit remove_output([&] { fs::remove_all(output, ignored_error); });
  TlsFiles files = EVAC_TRY(issue_certificate(get_new_cluster_authority(directory),
                                              {{kOperatorRole, "rotation-probe"}, {}, 1h, false},
                                              output / "probe"));
  files.authority_certificate = trusted_authorities;
  return TlsContext::load_files(files);
}

/// Returns the controllers and storage servers that refuse, or do not answer, the new authority.
Result<std::set<std::string>> list_distrusting_servers(ClusterSession& session,
                                                       const fs::path& directory) {
  const ClientConfig& config = session.get_config();
  std::map<std::string, std::string> addresses_by_name;
  for (const std::string& address : config.controllers)
    addresses_by_name["controller@" + address] = address;
  for (const DiskSummary& disk : EVAC_TRY(session.list_disks())) {
    if (disk.state != DiskState::failed)
      addresses_by_name[disk.record.server] = disk.record.address;
  }
  const std::vector<std::pair<std::string, std::string>> servers(addresses_by_name.begin(),
                                                                 addresses_by_name.end());
  ClusterNetwork network(
      {EVAC_TRY(issue_probe_credentials(
          directory, get_credential_files(config.certificates).authority_certificate))},
      config.controllers);
  std::set<std::string> names;
  const auto probe_server = [&](size_t index) -> Task<Result<void>> {
    RpcClient client(network, servers[index].second);
    const auto answer =
        co_await run_with_timeout(kRenewalProbeTimeout, client.exchange_frames(kPingMethod, {}));
    if (!answer) names.insert(servers[index].first);
    co_return {};
  };
  EVAC_TRY(
      session.get_loop().run(run_concurrently(servers.size(), kConcurrentProbes, probe_server)));
  return names;
}

/// Returns the processes that a controller sees with a certificate from the former authority.
Result<std::set<std::string>> list_outdated_peers(ClusterSession& session,
                                                  const fs::path& directory) {
  std::set<std::string> names;
  for (RpcClient* controller : session.get_controllers().get_connections()) {
    const ListCertificatesRequest request;
    const auto response =
        session.get_loop().run(run_with_timeout(kRenewalProbeTimeout, controller->call(request)));
    if (!response) names.insert("controller@" + controller->get_address());
    for (const CertificateSummary& certificate :
         response ? response->used : std::vector<CertificateSummary>()) {
      if (!is_from_current_authority(directory, certificate)) names.insert(certificate.name);
    }
  }
  for (const DiskSummary& disk : EVAC_TRY(session.list_disks())) {
    if (disk.state == DiskState::offline) names.insert(disk.record.server);
  }
  return names;
}

/// Refuses a step whose files would cut off processes that lack those of the preceding step.
Result<void> check_previous_step_installed(Invocation& invocation, const fs::path& directory,
                                           RotationStep step) {
  EVAC_TRY(fetch_revocations(invocation, directory));
  ClusterSession session(EVAC_TRY(invocation.load_client_config()));
  const std::set<std::string> names =
      EVAC_TRY(step == RotationStep::reissue ? list_distrusting_servers(session, directory)
                                             : list_outdated_peers(session, directory));
  if (names.empty()) return {};
  return make_error(
      ErrorCode::conflict,
      "these are down, or have not restarted with the files of the previous step: {}; "
      "--force takes the step anyway",
      fmt::join(names, " "));
}

Result<void> rotate_authority(Invocation& invocation, const RenewalOptions& options) {
  const fs::path directory = EVAC_TRY(select_certificate_directory(invocation, options.directory));
  EVAC_TRY(check_rotation_step(directory, options.step));
  if (options.step != RotationStep::trust && !options.is_forced) {
    EVAC_TRY(check_previous_step_installed(invocation, directory, options.step));
  } else if (options.step != RotationStep::trust) {
    try_fetch_revocations(invocation, directory);
  }
  const size_t count = EVAC_TRY(take_rotation_step(directory, options.step));
  print_result(invocation, {{"credential_count", count}},
               fmt::format("Rewrote {} credentials in {}\n{}", count, directory.string(),
                           kDistributionHint));
  return {};
}

}  // namespace

void register_renewal_commands(Command certificates_group) {
  const auto options = std::make_shared<RenewalOptions>();
  certificates_group
      .add_command(
          "renew", "Replace credentials by new ones with the same rights",
          {"evac certificates renew radiology --directory pki", "evac certificates renew --all"},
          [options](Invocation& invocation) { return renew_certificates(invocation, *options); })
      .add_list({"NAME", "", "Names of credential directories in DIR"}, options->names)
      .add_flag("--all", "All credentials in DIR that are not revoked", options->renews_all)
      .add_option(make_certificate_directory_option(), options->directory, parse_text)
      .add_option({"--lifetime", "DURATION", "Period of validity (default: as before)"},
                  options->lifetime, parse_positive_duration);
  certificates_group
      .add_command(
          "rotate", "Take one of the three steps that replace the certificate authority",
          {"evac certificates rotate trust --directory pki"},
          [options](Invocation& invocation) { return rotate_authority(invocation, *options); })
      .add_option({"STEP", "", "trust, then reissue, then retire", Presence::required},
                  options->step,
                  make_enumeration_parser<RotationStep>({"trust", "reissue", "retire"}))
      .add_option(make_certificate_directory_option(), options->directory, parse_text)
      .add_flag("--force", "Do not check that the cluster runs with the files of the previous step",
                options->is_forced);
}

}  // namespace evac
