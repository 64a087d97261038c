#include "controller/services/revocation_witnesses.h"

#include "protocol/certificate_messages.h"

namespace evac {

std::vector<std::string> select_revocation_witnesses(const MapState& state) {
  constexpr size_t kMaximumWitnessCount = 9;
  std::set<std::string_view> servers;
  std::map<std::string_view, size_t> server_counts_by_rack;
  std::multimap<size_t, std::string_view> addresses_by_turn;
  for (const auto& [id, disk] : state.get_disks()) {
    if (!disk.is_online() || !servers.insert(disk.server).second) continue;
    addresses_by_turn.emplace(server_counts_by_rack[disk.rack]++, disk.address);
  }
  std::vector<std::string> addresses;
  for (const auto& [turn, address] : addresses_by_turn) {
    if (addresses.size() < kMaximumWitnessCount) addresses.emplace_back(address);
  }
  return addresses;
}

const std::vector<std::string>& RevocationWitnessCache::list_witnesses(const MapState& state,
                                                                       TimePoint now) {
  // The list of a cluster whose servers are still registering would leave a process without any.
  if (now >= expiry_time_ || witnesses_.size() < kReplicaCount) {
    witnesses_ = select_revocation_witnesses(state);
    expiry_time_ = now + kRevocationPollInterval;
  }
  return witnesses_;
}

}  // namespace evac
