#include "map/host_addresses.h"

#include "map/ownership.h"

namespace evac {
namespace {

constexpr size_t kMaximumStoredAddressCount = 32;

uint64_t find_machine_id(std::span<const HostAddress> addresses) {
  const auto found = std::ranges::find_if(addresses, &HostAddress::machine_id);
  return found != addresses.end() ? found->machine_id : 0;
}

}  // namespace

bool is_same_host(const VolumeRecord& volume, const std::string& owner,
                  std::span<const HostAddress> addresses) {
  const bool is_fenced = is_fenced_client(volume, owner);
  const auto entry = std::ranges::find(volume.owner_addresses, owner, &OwnerAddresses::owner);
  if (entry == volume.owner_addresses.end()) {
    return is_fenced && std::ranges::count(addresses, owner, &HostAddress::name) > 0;
  }
  // Several hosts can have one private source address. In doubt, a fence covers them all.
  const uint64_t machine_id = find_machine_id(addresses);
  const uint64_t stored_id = find_machine_id(entry->addresses);
  const bool is_source_decisive =
      machine_id != 0 && stored_id != 0 ? machine_id == stored_id : is_fenced;
  bool has_source = false;
  bool has_other_address = false;
  for (const HostAddress& address : addresses) {
    const auto stored =
        std::ranges::find(entry->addresses, address.controller, &HostAddress::controller);
    if (address.is_observed() && stored != entry->addresses.end()) {
      return stored->name == address.name;
    }
    has_source |= !address.is_observed();
    if (address.is_observed() && is_source_decisive) continue;
    has_other_address |=
        std::ranges::count(entry->addresses, address.name, &HostAddress::name) == 0;
  }
  return has_source && !has_other_address;
}

void record_owner_addresses(VolumeRecord& volume, std::vector<HostAddress> addresses) {
  const auto entry =
      std::ranges::find(volume.owner_addresses, volume.owner, &OwnerAddresses::owner);
  if (entry != volume.owner_addresses.end()) {
    for (const HostAddress& stored : entry->addresses) {
      if (stored.is_observed() &&
          std::ranges::count(addresses, stored.controller, &HostAddress::controller) == 0) {
        addresses.push_back(stored);
      }
    }
  }
  std::erase_if(volume.owner_addresses, [&](const OwnerAddresses& other) {
    return !is_fenced_client(volume, other.owner);
  });
  // The name alone identifies a host with one address.
  if (std::ranges::count(addresses, volume.owner, &HostAddress::name) == std::ssize(addresses)) {
    return;
  }
  addresses.resize(std::min(addresses.size(), kMaximumStoredAddressCount));
  std::ranges::sort(addresses, {}, [](const HostAddress& address) {
    return std::tie(address.controller, address.name);
  });
  volume.owner_addresses.push_back({volume.owner, std::move(addresses)});
}

}  // namespace evac
