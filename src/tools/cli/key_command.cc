#include "protocol/key_messages.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kReplicationTimeout = 30s;

std::string_view get_key_state(const KeyDescription& key, Uuid current_key_id) {
  if (key.id == current_key_id) return "current";
  return key.is_replicated() ? "retired" : "pending";
}

Result<void> list_keys(Invocation& invocation, ClusterSession& session) {
  auto listing = EVAC_TRY(session.call_controller(ListKeysRequest{}));
  std::ranges::sort(listing.keys, {}, &KeyDescription::generation);
  const std::vector<DiskSummary> disks = EVAC_TRY(session.list_disks());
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

Result<void> rotate_key(Invocation& invocation, ClusterSession& session) {
  RotateKeyRequest request;
  const auto known = EVAC_TRY(session.call_controller(ListKeysRequest{}));
  if (known.keys.empty()) {
    return make_error(ErrorCode::not_found,
                      "the controller has no cluster key; the first encrypted disk creates one");
  }
  for (const KeyDescription& key : known.keys)
    request.generation = std::max(request.generation, key.generation + 1);
  EVAC_TRY(session.call_controller(request));
  for (const TimePoint deadline = get_now() + kReplicationTimeout; get_now() < deadline;
       session.wait_for(kPollInterval)) {
    const auto listing = EVAC_TRY(session.call_controller(ListKeysRequest{}));
    const auto current =
        std::ranges::find(listing.keys, listing.current_key_id, &KeyDescription::id);
    if (current == listing.keys.end() || current->generation < request.generation) continue;
    const std::string id = fmt::format("{}", current->id);
    print_result(invocation, {{"id", id}},
                 fmt::format("The current key is {}; back up the key file again", id));
    return {};
  }
  return make_error(ErrorCode::timeout,
                    "the new key is not used until three controllers or three storage servers have "
                    "stored it; start them");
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
