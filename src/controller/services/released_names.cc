#include "controller/services/released_names.h"

#include <fmt/ranges.h>

namespace evac {
namespace {

std::string make_release_key(std::string_view name) {
  return fmt::format("{}{}", kReleasedNamePrefix, name);
}

}  // namespace

void add_name_release(Transaction& transaction, const MapState& state, const VolumeRecord& volume) {
  const ExtentId extent{volume.id, 0};
  const FoundEntry entry = state.find_entry(extent);
  if (entry == nullptr) return;
  // A disk that joins the extent later learns of the release together with its entry.
  transaction.conditions.push_back(state.make_condition(make_page_key(extent)));
  const DiskList members = entry->get_members();
  transaction.changes.push_back(
      encode_record(make_release_key(volume.name), std::vector(members.begin(), members.end())));
}

Result<void> check_name_released(const ControllerState& controller, std::string_view name) {
  const MapState& state = controller.get_map();
  const std::string key = make_release_key(name);
  const std::string* value = state.find_stored_value(key);
  if (value == nullptr) return {};
  std::vector<std::string> servers;
  for (const DiskId id : EVAC_TRY(decode_record<std::vector<DiskId>>(*value))) {
    const DiskRecord* disk = state.find_disk(id);
    if (disk != nullptr && !disk->is_lost() &&
        controller.fleet.get_disk(id).session->revision < state.make_condition(key).revision) {
      servers.push_back(disk->server);
    }
  }
  if (servers.size() < kMajority) return {};
  return make_error(ErrorCode::retry,
                    "these servers can still serve the former volume named '{}': {}; bring them "
                    "back, or use another name",
                    name, fmt::join(servers, ", "));
}

Task<void> erase_released_names(ControllerState& controller) {
  Transaction transaction;
  const MapState& state = controller.get_map();
  for (const auto& [key, value] : state.list_stored_values(std::string(kReleasedNamePrefix))) {
    if (transaction.changes.size() < Transaction::kMaximumSize &&
        check_name_released(controller, key.substr(kReleasedNamePrefix.size()))) {
      add_guarded_change(transaction, state, {key});
    }
  }
  // The next call repeats a failed commit.
  if (!transaction.changes.empty()) std::ignore = co_await controller.cache.commit(transaction);
}

}  // namespace evac
