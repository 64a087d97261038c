#include "controller/services/process_checks.h"

#include <fmt/chrono.h>

#include "controller/services/health_checks.h"
#include "protocol/access.h"

namespace evac {
namespace {

using Checks = std::vector<HealthCheck>;

constexpr Duration kDay = 24h;
constexpr Duration kExpiryNoticePeriod = 60 * kDay;
constexpr Duration kExpiryWarningPeriod = 14 * kDay;

/// The processes of one role that do not answer.
struct Outage {
  Outage(const std::vector<ProcessSummary>& processes, std::string_view role) {
    for (const ProcessSummary& process : processes) {
      if (process.role != role) continue;
      ++process_count;
      if (process.is_up()) continue;
      descriptions.push_back(fmt::format("{}{}{} ({})", process.name,
                                         process.name.empty() ? "" : " at ", process.address,
                                         process.error));
      lasting_count += process.outage_duration >= ProcessMonitor::kOutageTimeout ? 1 : 0;
    }
  }

  std::string describe_processes(std::string_view plural_noun) const {
    return fmt::format("{} of {} {} are down: {}", descriptions.size(), process_count, plural_noun,
                       summarize_names(descriptions));
  }

  size_t process_count = 0;
  size_t lasting_count = 0;
  std::vector<std::string> descriptions;
};

void check_members(const std::vector<ProcessSummary>& processes, Checks& checks) {
  const Outage outage(processes, kEtcdMemberRole);
  if (outage.descriptions.empty()) return;
  const size_t running_count =
      std::ranges::count(processes, kNoQuorumError, &ProcessSummary::error);
  const std::string text =
      running_count == 0
          ? outage.describe_processes("etcd members")
          : fmt::format("Of {} etcd members, {} down and {} without a quorum: {}",
                        outage.process_count, outage.descriptions.size() - running_count,
                        running_count, summarize_names(outage.descriptions));
  if (outage.lasting_count == outage.process_count) {
    checks.push_back({"etcd_no_quorum", CheckSeverity::critical,
                      "The map cannot change, so no disk is drained or repaired and no volume is "
                      "opened. " +
                          text,
                      "Start the etcd members. If they run, check their logs, their certificates "
                      "and the network."});
    return;
  }
  checks.push_back({"etcd_member_down",
                    outage.lasting_count > 0 ? CheckSeverity::degraded : CheckSeverity::info, text,
                    "Start or replace the member, and restart no other member until then."});
}

void check_alarms(const std::set<std::string>& alarms, Checks& checks) {
  for (const std::string& alarm : alarms) {
    checks.push_back(
        {"etcd_alarm", CheckSeverity::critical,
         fmt::format("etcd has the alarm {}, so the map cannot change: no disk is drained or "
                     "repaired, and no new connection can write",
                     alarm),
         alarm == "NOSPACE" ? "If it lasts, the members' logs say why. Without TLS, run `etcdctl "
                              "defrag` on one member after another, but on none that "
                              "is rejoining or lagging, then `etcdctl alarm disarm`."
                            : "Restart the member whose hash differs from the others in `etcdctl "
                              "endpoint hashkv --cluster`, then run `etcdctl alarm disarm`."});
  }
}

void check_leader(Duration silence, Checks& checks) {
  if (silence < ProcessMonitor::kOutageTimeout) return;
  checks.push_back({"no_leader", CheckSeverity::critical,
                    fmt::format("No controller has led for {} s, so no disk is drained or repaired",
                                silence / 1s),
                    "Resolve the checks of etcd; a controller then takes over within seconds."});
}

void check_controllers(const Outage& outage, Checks& checks) {
  if (outage.descriptions.empty()) return;
  const bool has_standby = outage.process_count - outage.descriptions.size() > 1;
  checks.push_back({"controller_down",
                    has_standby ? CheckSeverity::degraded : CheckSeverity::critical,
                    outage.describe_processes("controllers"),
                    "Start them, or remove them from `controllers` in the storage servers' "
                    "configurations."});
}

void check_controller_contacts(const ProcessMonitor& monitor, Checks& checks) {
  std::vector<std::string> descriptions;
  for (const ControllerContact& controller : monitor.list_controllers()) {
    const std::string& name = controller.identity.name;
    if (name.empty() || controller.outage_duration > 0s) continue;
    const std::set<std::string> servers = monitor.list_servers_without_contact(name);
    if (servers.empty()) continue;
    descriptions.push_back(
        fmt::format("{} (by {})", name, summarize_names({servers.begin(), servers.end()})));
  }
  if (descriptions.empty()) return;
  checks.push_back(
      {"controller_unreached", CheckSeverity::info,
       "Controllers run, but are not reached by every storage server: " +
           summarize_names(descriptions),
       "Check `controllers` in the configurations of these servers, and the network."});
}

void check_gateways(const Outage& outage, Checks& checks) {
  if (outage.descriptions.empty()) return;
  checks.push_back({"gateway_down", CheckSeverity::degraded, outage.describe_processes("gateways"),
                    "Start them, or run `evac process forget NAME` for one that is retired."});
}

/// The cluster needs the certificates of these roles; another one affects only its holder.
bool is_server_certificate(const CertificateSummary& certificate) {
  constexpr std::array kRoles = {kStorageRole, kControllerRole, kGatewayRole, kEtcdMemberRole};
  return std::ranges::count(kRoles, certificate.role) > 0;
}

/// `certificates` is sorted by expiry time.
std::string describe_certificates(std::span<const CertificateSummary> certificates) {
  std::vector<std::string> descriptions;
  for (const CertificateSummary& certificate : certificates) {
    std::string text =
        fmt::format("{} {} ({:%Y-%m-%d})", certificate.role, certificate.name,
                    fmt::gmtime(std::chrono::system_clock::to_time_t(certificate.expiry_time)));
    if (descriptions.empty() || descriptions.back() != text)
      descriptions.push_back(std::move(text));
  }
  return summarize_names(descriptions);
}

}  // namespace

Checks run_certificate_checks(std::vector<CertificateSummary> certificates) {
  // A rejected certificate stays listed for a while after its server has returned with a new one.
  std::map<std::string, WallTime> latest_times;
  for (const auto& [serial, role, name, expiry_time] : certificates) {
    if (role == kStorageRole) latest_times[name] = std::max(latest_times[name], expiry_time);
  }
  std::erase_if(certificates, [&](const CertificateSummary& certificate) {
    return certificate.role == kStorageRole &&
           certificate.expiry_time < latest_times[certificate.name];
  });
  std::ranges::sort(certificates, {}, [](const CertificateSummary& certificate) {
    return std::tie(certificate.expiry_time, certificate.name);
  });
  const auto find_end = [&](Duration period) {
    return std::ranges::upper_bound(certificates, get_wall_time() + period, {},
                                    &CertificateSummary::expiry_time);
  };
  const std::span expired(certificates.begin(), find_end(0s));
  const std::span expiring(find_end(0s), find_end(kExpiryNoticePeriod));
  const std::string action =
      "Run `evac certificates renew`, copy the new credentials, and restart their processes.";
  Checks checks;
  if (!expired.empty()) {
    checks.push_back({"certificate_expired",
                      std::ranges::any_of(expired, is_server_certificate) ? CheckSeverity::critical
                                                                          : CheckSeverity::degraded,
                      "Certificates have expired, so their new connections are refused: " +
                          describe_certificates(expired),
                      action + " Restart these before any other, and without `evac maintenance`."});
  }
  if (!expiring.empty()) {
    const bool is_urgent =
        std::ranges::any_of(find_end(0s), find_end(kExpiryWarningPeriod), is_server_certificate);
    checks.push_back({"certificate_expiring",
                      is_urgent ? CheckSeverity::degraded : CheckSeverity::info,
                      "Certificates expire soon: " + describe_certificates(expiring), action});
  }
  return checks;
}

Checks run_process_checks(const ProcessMonitor& monitor) {
  const std::vector<ProcessSummary> processes = monitor.list_processes();
  Checks checks;
  check_members(processes, checks);
  check_alarms(monitor.get_store_alarms(), checks);
  check_leader(monitor.get_leader_silence(), checks);
  check_controllers({processes, kControllerRole}, checks);
  check_controller_contacts(monitor, checks);
  check_gateways({processes, kGatewayRole}, checks);
  return checks;
}

}  // namespace evac
