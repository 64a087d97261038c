#include "etcd/launcher/etcd_command.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <regex>
#include <set>
#include <sstream>

#include "base/file_descriptor.h"
#include "etcd/launcher/revocation_process.h"
#include "map/map_store.h"
#include "net/network.h"

namespace evac {
namespace {

using EtcdVersion = std::array<int, 3>;

/// The JSON gateway of earlier versions limits a response, and so a watch's backlog, to 4 MiB.
constexpr EtcdVersion kMinimumEtcdVersion = {3, 4, 17};

/// etcd 3.6 has both names of such a flag, and 3.7 has no experimental flags.
std::string format_former_experimental_flag(const EtcdMemberOptions& options,
                                            std::string_view flag) {
  return fmt::format("--{}{}", options.etcd_version < EtcdVersion{3, 6, 0} ? "experimental-" : "",
                     flag);
}

Result<std::string> find_executable(const std::string& name) {
  const char* search_path = std::getenv("PATH");
  std::istringstream directories(name.contains('/') || search_path == nullptr ? "." : search_path);
  for (std::string directory; std::getline(directories, directory, ':');) {
    const std::filesystem::path path = std::filesystem::path(directory) / name;
    if (::access(path.c_str(), X_OK) == 0) return path.string();
  }
  return make_error(ErrorCode::not_found,
                    "etcd_binary='{}' is not an executable; install the package etcd-server", name);
}

Result<void> validate_members(const std::vector<EtcdMemberAddresses>& members) {
  if (!is_valid_etcd_member_count(members.size())) {
    return make_error(ErrorCode::invalid_argument, "etcd needs 3 or 5 members, got member_count={}",
                      members.size());
  }
  std::set<std::string> values;
  for (const auto& [name, client_address, peer_address] : members) {
    if (name.empty() || name.find_first_of(",= ") != std::string::npos) {
      return make_error(ErrorCode::invalid_argument,
                        "etcd member name='{}' is empty or contains ',', '=' or a space", name);
    }
    EVAC_TRY(parse_address(client_address));
    EVAC_TRY(parse_address(peer_address));
    for (const std::string& value : {name, client_address, peer_address}) {
      if (values.insert(value).second) continue;
      return make_error(ErrorCode::invalid_argument, "'{}' occurs twice in the etcd members",
                        value);
    }
  }
  return {};
}

Result<std::string> choose_listen_address(const std::string& configured,
                                          const std::string& advertised) {
  const std::string& address = configured.empty() ? advertised : configured;
  const std::string host = EVAC_TRY(parse_address(address)).host;
  in6_addr parsed{};
  if (host == "localhost" ||
      ::inet_pton(host.contains(':') ? AF_INET6 : AF_INET, host.c_str(), &parsed) == 1) {
    return address;
  }
  return make_error(ErrorCode::invalid_argument,
                    "etcd cannot listen on the host name in '{}'; set a listen address with an IP "
                    "address, such as 0.0.0.0",
                    address);
}

std::vector<std::string> build_arguments(const EtcdMemberOptions& options, const EtcdStart& start) {
  std::vector<std::string> cluster;
  cluster.reserve(options.members.size());
  for (const EtcdMemberAddresses& member : options.members) {
    const std::string peer_url = format_url(options, member.peer_address);
    if (!start.omitted_peer_urls.contains(peer_url))
      cluster.push_back(member.name + "=" + peer_url);
  }
  const EtcdMemberAddresses& self = options.members.front();
  return {
      options.etcd_binary,
      "--name=" + options.name,
      "--data-dir=" + options.data_directory.string(),
      "--listen-client-urls=" + format_url(options, options.listen_client_address),
      "--listen-peer-urls=" + format_url(options, options.listen_peer_address),
      "--advertise-client-urls=" + format_url(options, self.client_address),
      "--initial-advertise-peer-urls=" + format_url(options, self.peer_address),
      fmt::format("--initial-cluster={}", fmt::join(cluster, ",")),
      fmt::format("--initial-cluster-state={}", start.is_new_cluster ? "new" : "existing"),
      "--initial-cluster-token=evacstore" + start.bootstrap_token,
      fmt::format("--election-timeout={}", kElectionTimeout / 1ms),
      fmt::format("--heartbeat-interval={}", kElectionTimeout / 10ms),
      "--pre-vote=true",
      // The check delays a rejoin by 5 s. The launcher proves a quorum before every change.
      "--strict-reconfig-check=false",
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=1m",
      fmt::format("--quota-backend-bytes={}", options.quota_bytes),
      // Bounds the log that a member keeps in memory and that a rejoining one replays.
      "--snapshot-count=5000",
      // A transaction of Transaction::kMaximumSize changes also stores its commit id.
      "--max-txn-ops=256",
      fmt::format("--max-request-bytes={}", Transaction::kMaximumRequestBytes),
      // Without it, a member whose database has diverged raises no alarm.
      format_former_experimental_flag(options, "corrupt-check-time=5m"),
      "--logger=zap",
      "--log-level=warn",
  };
}

std::vector<char*> list_environment() {
  // etcd reads its flags from ETCD_* variables too, such as ETCD_FORCE_NEW_CLUSTER.
  std::vector<char*> environment;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    const bool is_excluded = text.starts_with("ETCD_") && !text.starts_with("ETCD_UNSUPPORTED_");
    if (!is_excluded) environment.push_back(*variable);
  }
  environment.push_back(nullptr);
  return environment;
}

/// Returns the version that `etcd --version` prints.
Result<EtcdVersion> query_version(std::string binary) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) {
    return make_system_error(ErrorCode::io_error, "cannot create a pipe", errno);
  }
  const FileDescriptor reader(ends[0]);
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO);
  std::string option = "--version";
  const std::array<char*, 3> arguments = {binary.data(), option.data(), nullptr};
  pid_t child = 0;
  const int error_number = ::posix_spawn(&child, binary.c_str(), &actions, nullptr,
                                         arguments.data(), list_environment().data());
  ::posix_spawn_file_actions_destroy(&actions);
  ::close(ends[1]);
  if (error_number != 0) {
    return make_system_error(ErrorCode::io_error, "cannot execute " + binary, error_number);
  }
  ::waitpid(child, nullptr, 0);
  std::string output(256, '\0');
  output.resize(std::max<ssize_t>(::read(reader.get(), output.data(), output.size()), 0));
  std::smatch match;
  if (std::regex_search(output, match,
                        std::regex(R"(etcd Version: (\d{1,4})\.(\d{1,4})\.(\d{1,4}))"))) {
    return EtcdVersion{std::stoi(match[1]), std::stoi(match[2]), std::stoi(match[3])};
  }
  return make_error(ErrorCode::invalid_argument,
                    "etcd_binary='{}' printed no etcd version for --version: output='{}'", binary,
                    output);
}

void append_tls_arguments(const EtcdMemberOptions& options, std::vector<std::string>& arguments) {
  const TlsFiles& files = *options.tls;
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth=true");
    arguments.push_back(prefix + "trusted-ca-file=" + files.authority_certificate.string());
    arguments.push_back(prefix + "cert-file=" + files.certificate.string());
    arguments.push_back(prefix + "key-file=" + files.private_key.string());
  }
  for (const std::string flag : {"--client-crl-file=", "--peer-crl-file="}) {
    arguments.push_back(flag + get_revocation_list_path(options).string());
  }
  // The source address of a host with several interfaces can differ from its advertised one.
  arguments.push_back(
      format_former_experimental_flag(options, "peer-skip-client-san-verification=true"));
}

}  // namespace

Result<EtcdMemberOptions> normalize_options(EtcdMemberOptions options) {
  EVAC_TRY(validate_members(options.members));
  const auto self = std::ranges::find(options.members, options.name, &EtcdMemberAddresses::name);
  if (self == options.members.end()) {
    return make_error(ErrorCode::invalid_argument, "name='{}' is not one of the etcd members",
                      options.name);
  }
  options.listen_client_address =
      EVAC_TRY(choose_listen_address(options.listen_client_address, self->client_address));
  options.listen_peer_address =
      EVAC_TRY(choose_listen_address(options.listen_peer_address, self->peer_address));
  options.etcd_binary = EVAC_TRY(find_executable(options.etcd_binary));
  options.etcd_version = EVAC_TRY(query_version(options.etcd_binary));
  if (options.etcd_version < kMinimumEtcdVersion) {
    return make_error(ErrorCode::invalid_argument,
                      "etcd_binary='{}' has version={}, below the minimum {}", options.etcd_binary,
                      fmt::join(options.etcd_version, "."), fmt::join(kMinimumEtcdVersion, "."));
  }
  std::iter_swap(options.members.begin(), self);
  return options;
}

std::string format_url(const EtcdMemberOptions& options, const std::string& address) {
  return (options.tls ? "https://" : "http://") + address;
}

Error execute_etcd(const EtcdMemberOptions& options, const EtcdStart& start) {
  std::vector<std::string> arguments = build_arguments(options, start);
  if (options.tls) append_tls_arguments(options, arguments);
  std::vector<char*> argument_pointers(arguments.size() + 1);
  std::ranges::transform(arguments, argument_pointers.begin(),
                         [](std::string& argument) { return argument.data(); });
  sigset_t no_signals;
  sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  ::execve(argument_pointers.front(), argument_pointers.data(), list_environment().data());
  const int error_number = errno;
  return make_system_error(ErrorCode::io_error, "cannot execute " + options.etcd_binary,
                           error_number)
      .error();
}

}  // namespace evac
