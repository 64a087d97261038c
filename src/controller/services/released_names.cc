#include "controller/services/released_names.h"

#include <fmt/ranges.h>

namespace evac {
namespace {

/// No volume name starts with this character.
constexpr char kReleaseIdMarker = '@';

struct NameRelease {
  std::string name;
  std::vector<DiskId> disks;
};

/// Up to format 3, the key ended with the name.
Result<NameRelease> decode_release(std::string_view key, std::string_view value) {
  const std::string_view suffix = key.substr(kReleasedNamePrefix.size());
  if (suffix.starts_with(kReleaseIdMarker)) return decode_record<NameRelease>(value);
  return NameRelease{std::string(suffix), EVAC_TRY(decode_record<std::vector<DiskId>>(value))};
}

Result<void> check_release_known(const ControllerState& controller, const std::string& key,
                                 const NameRelease& release) {
  const MapState& state = controller.get_map();
  std::vector<std::string> servers;
  for (const DiskId id : release.disks) {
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
                    release.name, fmt::join(servers, ", "));
}

}  // namespace

void add_name_release(Transaction& transaction, const MapState& state, const VolumeRecord& volume) {
  const ExtentId extent{volume.id, 0};
  const FoundEntry entry = state.find_entry(extent);
  if (entry == nullptr) return;
  // A disk that joins the extent later learns of the release together with its entry.
  transaction.conditions.push_back(state.make_condition(make_page_key(extent)));
  const DiskList members = entry->get_members();
  // The name is not in the key, because only values are encrypted.
  const std::string key =
      fmt::format("{}{}{:x}/{:x}", kReleasedNamePrefix, kReleaseIdMarker,
                  std::to_underlying(volume.id), std::to_underlying(state.get_revision()));
  transaction.changes.push_back(
      encode_record(key, NameRelease{volume.name, {members.begin(), members.end()}}));
}

Result<void> check_name_released(const ControllerState& controller, std::string_view name) {
  for (const auto& [key, value] :
       controller.get_map().list_stored_values(std::string(kReleasedNamePrefix))) {
    const NameRelease release = EVAC_TRY(decode_release(key, value));
    if (release.name == name) EVAC_TRY(check_release_known(controller, key, release));
  }
  return {};
}

Task<void> erase_released_names(ControllerState& controller) {
  Transaction transaction;
  const MapState& state = controller.get_map();
  for (const auto& [key, value] : state.list_stored_values(std::string(kReleasedNamePrefix))) {
    if (transaction.changes.size() == Transaction::kMaximumSize) break;
    const Result<NameRelease> release = decode_release(key, value);
    if (release && check_release_known(controller, key, *release)) {
      add_guarded_change(transaction, state, {key});
    }
  }
  // The next call repeats a failed commit.
  if (!transaction.changes.empty()) std::ignore = co_await controller.cache.commit(transaction);
}

}  // namespace evac
