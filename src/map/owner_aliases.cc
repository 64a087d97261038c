#include "map/owner_aliases.h"

#include <algorithm>
#include <set>

namespace evac {
namespace {

std::set<std::string> list_source_names(std::span<const ClientAlias> aliases) {
  std::set<std::string> names;
  for (const ClientAlias& alias : aliases) {
    if (alias.is_source) names.insert(alias.name);
  }
  return names;
}

}  // namespace

bool is_alias_of(const VolumeRecord& volume, const std::string& owner,
                 std::span<const ClientAlias> aliases) {
  const auto entry = std::ranges::find(volume.owner_aliases, owner, &OwnerAliases::owner);
  const bool is_fenced = std::ranges::count(volume.fenced_owners, owner) > 0;
  const bool predicts_owner = std::ranges::count(aliases, ClientAlias{"", owner}) > 0;
  const std::set<std::string> source_names = list_source_names(aliases);
  if (entry == volume.owner_aliases.end()) {
    return is_fenced && (predicts_owner || source_names == std::set{owner});
  }
  const bool has_one_name = std::ranges::all_of(entry->aliases, [&](const ClientAlias& stored) {
    return stored.is_source || stored.name == owner;
  });
  const bool has_same_sources =
      !source_names.empty() && source_names == list_source_names(entry->aliases);
  const bool trusts_prediction = is_fenced || predicts_owner;
  bool is_match = is_fenced && (has_same_sources || (has_one_name && predicts_owner));
  for (const ClientAlias& alias : aliases) {
    if (alias.is_predicted()) continue;
    for (const ClientAlias& stored : entry->aliases) {
      if (stored.is_source) continue;
      const bool is_same_controller = stored.controller == alias.controller;
      if (is_same_controller && stored.name != alias.name) return false;
      is_match |= is_same_controller ||
                  (stored.is_predicted() && stored.name == alias.name && trusts_prediction);
    }
  }
  return is_match;
}

void record_owner_aliases(VolumeRecord& volume, std::vector<ClientAlias> aliases) {
  const auto entry = std::ranges::find(volume.owner_aliases, volume.owner, &OwnerAliases::owner);
  if (entry != volume.owner_aliases.end()) {
    for (const ClientAlias& stored : entry->aliases) {
      if (!stored.is_predicted() &&
          std::ranges::count(aliases, stored.controller, &ClientAlias::controller) == 0) {
        aliases.push_back(stored);
      }
    }
  }
  std::erase_if(volume.owner_aliases, [&](const OwnerAliases& other) {
    return std::ranges::count(volume.fenced_owners, other.owner) == 0;
  });
  aliases.resize(std::min(aliases.size(), kMaximumAliasCount));
  // The name alone identifies a host with one address.
  if (std::ranges::count(aliases, volume.owner, &ClientAlias::name) == std::ssize(aliases)) return;
  std::ranges::sort(aliases);
  volume.owner_aliases.push_back({volume.owner, std::move(aliases)});
}

}  // namespace evac
