#include "map/host_addresses.h"

#include "map/ownership.h"

namespace evac {
namespace {

constexpr size_t kMaximumStoredAddressCount = 32;

}  // namespace

bool is_same_host(const VolumeRecord& volume, const std::string& owner,
                  std::span<const HostAddress> addresses) {
  const bool is_fenced = is_fenced_client(volume, owner);
  const auto entry = std::ranges::find(volume.owner_addresses, owner, &OwnerAddresses::owner);
  if (entry == volume.owner_addresses.end()) {
    return is_fenced && std::ranges::count(addresses, owner, &HostAddress::name) > 0;
  }
  bool has_source = false;
  bool has_other_address = false;
  for (const HostAddress& address : addresses) {
    const auto stored =
        std::ranges::find(entry->addresses, address.controller, &HostAddress::controller);
    if (address.is_observed() && stored != entry->addresses.end()) {
      return stored->name == address.name;
    }
    has_source |= !address.is_observed();
    // Several hosts can have one private source address. In doubt, a fence covers them all.
    if (address.is_observed() && is_fenced) continue;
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
  std::ranges::sort(addresses);
  volume.owner_addresses.push_back({volume.owner, std::move(addresses)});
}

}  // namespace evac
