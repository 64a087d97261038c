#include <fmt/ranges.h>

#include <set>

#include "protocol/key_messages.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

constexpr Duration kKeyPollInterval = 100ms;
constexpr Duration kListingTimeout = 2s;
constexpr Duration kReplicationTimeout = 30s;
/// A created key that the answering controller still lacks after this time is superseded.
constexpr Duration kKeySpreadTimeout = 10s;

std::string_view get_key_state(const KeyDescription& key, Uuid current_key_id) {
  if (key.id == current_key_id) return "current";
  return key.is_replicated() ? "retired" : "pending";
}

Result<void> list_keys(Invocation& invocation, ClusterSession& session) {
  auto listing = EVAC_TRY(session.call_controller(ListKeysRequest{}));
  std::ranges::sort(listing.keys, {}, &KeyDescription::generation);
  const std::vector<DiskSummary> disks =
      EVAC_TRY(session.call_controller(ListDisksRequest{.includes_log_devices = true})).disks;
  Json document = Json::array();
  std::vector<TableRow> rows = {{"ID", "GENERATION", "STATE", "DISKS"}};
  for (const KeyDescription& key : listing.keys) {
    const std::string id = fmt::format("{}", key.id);
    const std::string state(get_key_state(key, listing.current_key_id));
    const auto disk_count = std::ranges::count(
        disks, key.id, [](const DiskSummary& disk) { return disk.record.key_id; });
    document.push_back(
        {{"id", id}, {"generation", key.generation}, {"state", state}, {"disk_count", disk_count}});
    rows.push_back({id, fmt::to_string(key.generation), state, fmt::to_string(disk_count)});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

/// Returns the first controller that answers from a current map.
Task<Result<RpcClient*>> choose_controller(std::vector<RpcClient*> controllers) {
  const auto wait_for_listing = [](RpcClient* controller) -> Task<Result<RpcClient*>> {
    while (!co_await controller->call(ListKeysRequest{})) co_await sleep_for(kKeyPollInterval);
    co_return controller;
  };
  std::vector<Task<Result<RpcClient*>>> tasks;
  tasks.reserve(controllers.size());
  for (RpcClient* controller : controllers) tasks.push_back(wait_for_listing(controller));
  co_return co_await run_with_timeout(kReplicationTimeout, wait_for_first(std::move(tasks)));
}

/// Each controller would create a key of its own, so the request is not hedged. After a failure of
/// the controller, the next one gets a higher `request.generation`, which outranks a key of the
/// former.
Result<std::optional<Uuid>> request_key(ClusterSession& session, RotateKeyRequest& request) {
  const std::vector<RpcClient*>& controllers = session.get_controllers().get_connections();
  for (size_t attempt_count = 1;; ++attempt_count, ++request.generation) {
    const RpcClient* controller = EVAC_TRY(session.get_loop().run(choose_controller(controllers)));
    ControllerClient client(session.get_connections(), {controller->get_address()});
    client.begin_invocation();
    const auto response = session.get_loop().run(client.call(request));
    if (response) return response->created_key_id;
    if (attempt_count == controllers.size() || !(controller->is_down() || controller->is_late())) {
      return std::unexpected(response.error());
    }
  }
}

/// Returns the id of a key that this call has created, once it is the current one.
Result<Uuid> create_current_key(ClusterSession& session) {
  RotateKeyRequest request;
  std::optional<Uuid> created_id;
  TimePoint spread_deadline = TimePoint::max();
  for (const TimePoint deadline = get_now() + kReplicationTimeout; get_now() < deadline;
       session.wait_for(kKeyPollInterval)) {
    const auto listing = EVAC_TRY(session.call_controller(ListKeysRequest{}));
    if (listing.current_key_id == created_id) return *created_id;
    if (listing.keys.empty() && request.generation == 0) {
      return make_error(ErrorCode::not_found,
                        "the controller has no cluster key; the first encrypted disk creates one");
    }
    // If the controller had missed a rotation, the key of that one outranks the created key.
    const bool is_outranked = std::ranges::any_of(listing.keys, [&](const KeyDescription& key) {
      return key.id == listing.current_key_id && key.generation >= request.generation;
    });
    // The controller that has created the key can have stopped before it has passed it on.
    const bool is_missing = get_now() >= spread_deadline &&
                            std::ranges::none_of(listing.keys, [&](const KeyDescription& key) {
                              return key.id == created_id;
                            });
    if (request.generation > 0 && !is_outranked && !is_missing) continue;
    if (is_missing) ++request.generation;
    for (const KeyDescription& key : listing.keys)
      request.generation = std::max(request.generation, key.generation + 1);
    created_id = EVAC_TRY(request_key(session, request));
    spread_deadline = get_now() + kKeySpreadTimeout;
  }
  return make_error(ErrorCode::timeout,
                    "the new key is not used until three controllers or three storage servers have "
                    "stored it; start them");
}

/// The controllers and storage servers whose key file is not known to hold a key.
struct OutdatedKeyFiles {
  std::set<std::string> running;
  std::set<std::string> offline;
};

Result<OutdatedKeyFiles> find_outdated_key_files(ClusterSession& session, Uuid key_id) {
  OutdatedKeyFiles outdated;
  std::set<std::string> confirmed_servers;
  for (RpcClient* controller : session.get_controllers().get_connections()) {
    const auto listing = session.get_loop().run(
        run_with_timeout(kListingTimeout, controller->call(ListKeysRequest{})));
    if (!listing) {
      outdated.offline.insert("the controller at " + controller->get_address());
      continue;
    }
    if (std::ranges::count(listing->controller_file.key_ids, key_id) == 0) {
      outdated.running.insert("controller " + listing->controller_file.process);
    }
    for (const KeyFileReport& file : listing->server_files) {
      if (std::ranges::count(file.key_ids, key_id) > 0) confirmed_servers.insert(file.process);
    }
  }
  for (const DiskSummary& disk : EVAC_TRY(session.list_disks())) {
    if (confirmed_servers.contains(disk.record.server)) continue;
    (disk.record.is_online() ? outdated.running : outdated.offline)
        .insert("server " + disk.record.server);
  }
  return outdated;
}

Result<void> rotate_key(Invocation& invocation, ClusterSession& session) {
  const Uuid key_id = EVAC_TRY(create_current_key(session));
  OutdatedKeyFiles outdated = EVAC_TRY(find_outdated_key_files(session, key_id));
  for (const TimePoint deadline = get_now() + kReplicationTimeout; !outdated.running.empty();) {
    if (get_now() >= deadline) {
      outdated.running.merge(outdated.offline);
      return make_error(ErrorCode::timeout,
                        "the current key is {}, but the key file of {} lacks it; read that "
                        "process's log, and back up the key file of another machine",
                        key_id, fmt::join(outdated.running, ", "));
    }
    session.wait_for(kKeyPollInterval);
    outdated = EVAC_TRY(find_outdated_key_files(session, key_id));
  }
  std::string text = fmt::format("The current key is {}; back up the key file again", key_id);
  if (!outdated.offline.empty()) {
    text += fmt::format(", but not that of {}, which did not answer",
                        fmt::join(outdated.offline, ", "));
  }
  print_result(invocation, {{"id", fmt::format("{}", key_id)}, {"unconfirmed", outdated.offline}},
               text);
  return {};
}

}  // namespace

void register_key_commands(Command root) {
  Command group = root.add_group("key", "List and rotate the cluster keys of disk encryption");
  group.add_command("list", "List the cluster keys and how many disks use each", {"evac key list"},
                    make_cluster_action(list_keys));
  group.add_command("rotate", "Create a cluster key, to which all encrypted disks change",
                    {"evac key rotate"}, make_cluster_action(rotate_key));
}

}  // namespace evac
