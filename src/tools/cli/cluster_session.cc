#include "tools/cli/cluster_session.h"

#include <set>

#include "net/tls/certificate_registry.h"
#include "protocol/certificate_messages.h"
#include "protocol/recovery_messages.h"
#include "tools/local_cluster/process_control.h"

namespace evac {
namespace {

/// A revoked controller conceals its revocation, so the answer of a second one is needed.
constexpr size_t kRevocationSourceCount = 2;
constexpr Duration kRevocationTimeout = 2s;

Task<void> learn_revocations(Network& network, const std::vector<std::string>& controllers,
                             CertificateRegistry& registry) {
  // The command's own connections must not be among those that a revocation interrupts.
  RpcClientPool connections(network);
  std::vector<std::string> serials;
  size_t answer_count = 0;
  size_t pending_count = controllers.size();
  Signal call_ended;
  const auto ask_controller = [&](std::string address) -> Task<void> {
    const auto response =
        co_await connections.get_client(address).call(ListRevokedSerialsRequest{});
    if (response) {
      ++answer_count;
      serials.insert(serials.end(), response->serials.begin(), response->serials.end());
    }
    --pending_count;
    call_ended.notify_all();
  };
  TaskScope calls;
  for (const std::string& address : controllers) calls.spawn(ask_controller(address));
  co_await call_ended.wait_until(get_now() + kRevocationTimeout, [&] {
    return answer_count >= kRevocationSourceCount || pending_count == 0;
  });
  registry.revoke_serials(serials);
}

Task<void> sleep_as_task(Duration duration) { co_await sleep_for(duration); }

/// Returns a hint for a local cluster with stopped processes; otherwise an empty text.
std::string describe_stopped_processes(const std::filesystem::path& cluster_path) {
  const Result<ClusterLayout> layout = ClusterLayout::load(cluster_path);
  if (!layout) return "";
  const auto stopped_count =
      std::ranges::count_if(layout->get_processes(),
                            [](const LocalProcess& process) { return !find_process_id(process); });
  if (stopped_count == 0) return "";
  return fmt::format(
      "\n{} of the cluster's {} processes are stopped; `evac cluster up` starts them.",
      stopped_count, layout->get_processes().size());
}

/// A map that was lost or rolled back lacks disks that exist.
std::unexpected<Error> explain_missing_disk(ClusterSession& session, DiskId id, bool is_map_empty) {
  if (is_map_empty) return make_error(ErrorCode::retry, "cannot find {}: {}", id, kEmptyMapMessage);
  if (const std::optional<std::string> loss = session.describe_map_loss()) {
    return make_error(ErrorCode::retry, "cannot find {}: {}", id, *loss);
  }
  return make_error(ErrorCode::not_found, "{} does not exist or was removed; see `evac disk list`",
                    id);
}

}  // namespace

ClusterSession::ClusterSession(ClientConfig config)
    : config_(std::move(config)),
      network_(config_.security, config_.controllers),
      connections_(network_),
      controllers_(connections_, config_.controllers) {
  controllers_.begin_invocation();
  if (const std::optional<TlsContext>& tls = config_.security.tls) {
    loop_.run(learn_revocations(network_, config_.controllers, *tls->get_registry()));
  }
}

Result<void> ClusterSession::run_client(
    const std::function<Task<Result<void>>(VolumeClient&)>& function) {
  const auto run_function = [&]() -> Task<Result<void>> {
    VolumeClient client(network_, {.controllers = config_.controllers, .io_timeout = 5min});
    co_return co_await function(client);
  };
  return loop_.run(run_function());
}

void ClusterSession::wait_for(Duration duration) { loop_.run(sleep_as_task(duration)); }

std::optional<std::string> ClusterSession::describe_map_loss(Duration timeout) {
  const ClusterStatus status =
      call_controller(GetStatusRequest{}, timeout).value_or(ClusterStatus());
  for (const HealthCheck& check : status.checks) {
    if (check.code != "map_lost" && check.code != "map_recovering") continue;
    return fmt::format("{}. {}", check.message, check.action);
  }
  return std::nullopt;
}

Result<std::vector<DiskSummary>> ClusterSession::list_disks() {
  return EVAC_TRY(call_controller(ListDisksRequest{})).disks;
}

Result<std::vector<DiskSummary>> ClusterSession::list_flash_devices() {
  auto disks = EVAC_TRY(call_controller(ListDisksRequest{.includes_log_devices = true})).disks;
  std::erase_if(disks, [](const DiskSummary& disk) { return !disk.record.is_log_device; });
  return disks;
}

Result<std::vector<DiskSummary>> ClusterSession::find_disks(const std::vector<std::string>& ids,
                                                            ListDisksRequest request) {
  request.includes_log_devices = true;
  const std::vector<DiskSummary> all_disks = EVAC_TRY(call_controller(request)).disks;
  std::vector<DiskSummary> disks;
  std::set<DiskId> seen_ids;
  for (const std::string& text : ids) {
    const DiskId id = EVAC_TRY(parse_disk_id(text));
    const auto disk = std::ranges::lower_bound(
        all_disks, id, {}, [](const DiskSummary& summary) { return summary.record.id; });
    if (disk == all_disks.end() || disk->record.id != id) {
      return explain_missing_disk(*this, id, all_disks.empty());
    }
    if (seen_ids.insert(id).second) disks.push_back(*disk);
  }
  return disks;
}

Action make_cluster_action(std::function<Result<void>(Invocation&, ClusterSession&)> function) {
  return [function = std::move(function)](Invocation& invocation) -> Result<void> {
    ClusterSession session(EVAC_TRY(invocation.load_client_config()));
    Result<void> result = function(invocation, session);
    if (!result && result.error().code == ErrorCode::unavailable) {
      if (!session.get_config().security.tls && !ClusterLayout::exists(invocation.cluster_path)) {
        result.error().message +=
            "\nIf the cluster uses TLS, set `certificates` in the client configuration.";
      }
      result.error().message += describe_stopped_processes(invocation.cluster_path);
    }
    return result;
  };
}

}  // namespace evac
