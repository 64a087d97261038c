#include <sys/stat.h>

#include <thread>

#ifdef EVAC_HAS_MIMALLOC
#include <mimalloc.h>
#endif

#include "config/credentials.h"
#include "config/numeric_hosts.h"
#include "config/revocation_file.h"
#include "config/text_file.h"
#include "controller/services/connection_threads.h"
#include "controller/web/web_server.h"
#include "disk/engine/log/write_log.h"
#include "etcd/client/etcd_store.h"
#include "etcd/client/threaded_map_store.h"
#include "keys/encrypted_map_store.h"
#include "nbd/reset_sender.h"
#include "net/rpc/rpc_server_group.h"
#include "protocol/access.h"
#include "protocol/cluster_network.h"
#include "protocol/process_reporter.h"
#include "protocol/revocation_follower.h"
#include "roles/added_disks.h"
#include "roles/role_config.h"
#include "server/disks/device_inspector.h"
#include "tools/cli/clean_stop.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

/// One such thread of a controller answers about 50,000 lookups a second.
constexpr size_t kMaximumConnectionThreads = 4;

struct RunOptions {
  std::string path;
  bool is_check_only = false;
};

Task<Result<std::unique_ptr<BlockStore>>> open_store(const StorageConfig& config, std::string path,
                                                     std::unique_ptr<Device> device,
                                                     StoreOptions options) {
  options.read_cache_bytes = config.read_cache_bytes;
  auto store = EVAC_CO_TRY(co_await open_block_store(std::move(device), options));
  if (!contains_disk_path(config.first_shard.disks, path)) {
    EVAC_CO_TRY(co_await EventLoop::get_current().run_blocking(
        std::bind_front(record_added_disk, config.data_directory, store->get_uuid(), path,
                        store->get_superblock().is_log_device())));
  }
  co_return store;
}

/// Returns null without TLS.
Result<std::unique_ptr<RevocationFollower>> follow_revocations(
    const TransportSecurity& security, const std::vector<std::string>& controllers,
    const std::string& name, Duration timeout, StateDirectory& directory) {
  if (!security.tls) return nullptr;
  CertificateRegistry& registry = *security.tls->get_registry();
  EVAC_TRY(EventLoop().run(merge_revocation_file(directory, registry)));
  return std::make_unique<RevocationFollower>(
      security, controllers, name, timeout,
      std::bind_front(merge_revocation_file, std::ref(directory), std::ref(registry)));
}

/// A fatal error of one shard ends the process, without waiting for the other threads.
[[noreturn]] void run_shard(Network& network, ServerContext& context, const StorageConfig& config,
                            uint32_t shard_index) {
  EventLoop loop;
  const ShardOptions options = config.get_shard_options(shard_index);
  const auto run_tasks = [&]() -> Task<Error> {
    TaskScope tasks;
    if (shard_index == 0) {
      tasks.spawn(
          release_removed_disks(*context.write_log, network, options.controllers, options.server));
    }
    co_return co_await run_storage_shard(network, context, options);
  };
  exit_with_error(loop.run(run_tasks()).message);
}

Error run_role(const TransportSecurity& security, const std::string& name, StorageConfig config) {
  const Result<void> added = append_added_disks(config.data_directory, config.first_shard.disks);
  if (!added) return added.error();
  ClusterNetwork network(security, config.first_shard.controllers);
  const ProcessReporter reporter(network, config.first_shard.controllers, name,
                                 /*is_gateway=*/false);
  const auto state_directory = open_state_directory(config.data_directory);
  const auto revocations = follow_revocations(security, config.first_shard.controllers, name,
                                              config.revocation_timeout, *state_directory);
  if (!revocations) return revocations.error();
  ServerContext context{
      [&](const DiskSpecification& disk) { return open_device(config.get_device_options(disk)); },
      std::bind_front(open_store, std::cref(config)), *state_directory,
      DiskSurvey(config.first_shard.shard_count), EventLoop().get_random()()};
  const DeviceInspector inspector(config.simulation_model.has_value());
  context.inspector = &inspector;
  if (security.tls) context.certificates = security.tls->get_registry().get();
  WriteLog write_log(
      {.get_ring_timeout = std::bind_front(&DiskSurvey::get_ring_timeout, &context.survey)});
  context.write_log = &write_log;
  enable_clean_stop(write_log);
  RpcServerGroup server_group(config.first_shard.shard_count);
  context.server_group = &server_group;
  std::vector<std::jthread> threads;
  for (uint32_t index = 1; index < config.first_shard.shard_count; ++index) {
    threads.emplace_back([&, index] { run_shard(network, context, config, index); });
  }
  run_shard(network, context, config, 0);
}

/// A large map is accessed at random, so with 4 KiB pages most accesses miss the TLB.
void use_huge_pages() {
#ifdef EVAC_HAS_MIMALLOC
  mi_option_enable(mi_option_large_os_pages);
#endif
}

Error run_role(const TransportSecurity& security, const std::string& /*name*/,
               ControllerConfig config) {
  use_huge_pages();
  const auto state_directory = open_state_directory(config.data_directory);
  config.options.state_directory = state_directory.get();
  EventLoop loop;
  if (security.tls) {
    config.options.certificate_name = security.tls->get_identity().name;
    config.options.certificate_serial = security.tls->get_certificate().serial;
    config.options.certificates = security.tls->get_registry();
    const Result<void> merged =
        loop.run(merge_revocation_file(*state_directory, *config.options.certificates));
    if (!merged) return merged.error();
    config.web.certificate_expiry_time =
        std::chrono::system_clock::now() + security.tls->get_remaining_lifetime();
  }
  const auto etcd_credentials =
      load_credentials(config.etcd_certificates, config.options.certificates);
  if (!etcd_credentials) return etcd_credentials.error();
  const Result<MapKeys> map_keys =
      *etcd_credentials ? read_map_keys(config.etcd_certificates) : MapKeys();
  if (!map_keys) return map_keys.error();
  config.options.lacks_map_key = *etcd_credentials && !map_keys->current;
  TcpNetwork tcp;
  std::optional<TlsNetwork> tls;
  if (*etcd_credentials) tls.emplace(tcp, **etcd_credentials, std::vector<std::string>{kEtcdRole});
  ClusterNetwork network(security, {config.options.listen_address});
  std::optional<WebServer> web_server;
  if (!config.web.listen_address.empty()) {
    const Result<void> started = web_server.emplace().start(network, config.web);
    if (!started) return started.error();
  }
  const std::unique_ptr<MapStore> store = create_threaded_map_store([&] {
    return create_encrypted_map_store(
        create_etcd_store(tls ? static_cast<Network&>(*tls) : tcp, config.etcd_addresses),
        *map_keys);
  });
  const ConnectionThreadOptions threads{
      security, std::clamp<size_t>(get_available_core_count() / 2, 1, kMaximumConnectionThreads)};
  return loop.run(run_controller(network, *store, config.options, &threads));
}

Error run_role(const TransportSecurity& /*security*/, const std::string& /*name*/,
               EtcdMemberOptions options) {
  const auto self = std::ranges::find(options.members, options.name, &EtcdMemberAddresses::name);
  // etcd binds only IP addresses.
  for (auto [listen_address, own_address] :
       {std::tie(options.listen_client_address, self->client_address),
        std::tie(options.listen_peer_address, self->peer_address)}) {
    const auto numeric =
        resolve_to_numeric_address(listen_address.empty() ? own_address : listen_address);
    if (!numeric) return numeric.error();
    listen_address = *numeric;
  }
  return run_etcd_member(options);
}

Error run_role(const TransportSecurity& security, const std::string& name,
               const GatewayConfig& config, nbd::ResetSender reset_sender) {
  const GatewayOptions& options = config.options;
  ClusterNetwork network(security, options.client.controllers);
  const ProcessReporter reporter(network, options.client.controllers, name, /*is_gateway=*/true);
  const auto state_directory = open_state_directory(config.data_directory);
  const auto revocations = follow_revocations(security, options.client.controllers, name,
                                              config.revocation_timeout, *state_directory);
  if (!revocations) return revocations.error();
  return run_gateway(security, options, *state_directory, std::move(reset_sender));
}

/// A file can be checked on another machine than the one that holds its credentials.
Result<void> check_config(const Invocation& invocation, const RoleConfig& config) {
  std::error_code ignored_error;
  if (config.certificates.empty() || std::filesystem::exists(config.certificates, ignored_error)) {
    EVAC_TRY(load_role_credentials(config));
  } else {
    print_diagnostic("evac: warning: certificates={} does not exist\n",
                     config.certificates.string());
  }
  print_result(invocation, {{"name", config.name}},
               fmt::format("The configuration of {} is valid", config.name));
  return {};
}

Result<std::vector<EtcdMemberAddresses>> load_etcd_members(const std::string& path) {
  const RoleConfig config = EVAC_TRY(load_role_config(path));
  if (const auto* member = std::get_if<EtcdMemberOptions>(&config.role)) return member->members;
  return make_error(ErrorCode::invalid_argument, "path={} does not have the role etcd", path);
}

/// Every role tolerates SIGKILL, and only a storage server defers SIGTERM and SIGINT.
Result<void> run_process(Invocation& invocation, const RunOptions& options) {
  RoleConfig config = EVAC_TRY(load_role_config(options.path));
  if (options.is_check_only) return check_config(invocation, config);
  nbd::ResetSender reset_sender;
  if (std::holds_alternative<GatewayConfig>(config.role)) {
    reset_sender = nbd::ResetSender::open_sockets();
    // No other thread has started yet.
    nbd::drop_raw_socket_capability();
  }
  TransportSecurity security{EVAC_TRY(load_role_credentials(config))};
  configure_log(config.name, config.log_level, config.log_format);
  auto* etcd_member = std::get_if<EtcdMemberOptions>(&config.role);
  if (etcd_member != nullptr) {
    etcd_member->reload_members = std::bind_front(load_etcd_members, options.path);
  }
  // etcd replaces the program of its launcher.
  if (etcd_member == nullptr) start_log_thread();
  ::umask(S_IRWXG | S_IRWXO);
  if (!security.tls && !config.is_network_trusted) security.admission = Admission::same_user;
  EVAC_TRY(create_private_directory(config.data_directory));
  const Error error = std::visit(
      [&]<typename Role>(const Role& role) {
        if constexpr (std::is_same_v<Role, GatewayConfig>) {
          return run_role(security, config.name, role, std::move(reset_sender));
        } else {
          return run_role(security, config.name, role);
        }
      },
      config.role);
  exit_with_error(error.message);
}

}  // namespace

void register_run_command(Command root) {
  const auto options = std::make_shared<RunOptions>();
  root.add_command("run", "Run a storage server, controller, etcd member or gateway",
                   {"evac run /etc/evacstore/storage.toml", "evac run --check gateway.toml"},
                   [options](Invocation& invocation) { return run_process(invocation, *options); })
      .add_option({"FILE", "", "TOML configuration of the process", Presence::required},
                  options->path, parse_text)
      .add_flag("--check", "Validate FILE and its credentials, and exit", options->is_check_only);
}

}  // namespace evac
