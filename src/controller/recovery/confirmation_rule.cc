#include "controller/recovery/confirmation_rule.h"

#include "map/extent_entry.h"

namespace evac {

bool is_history_confirmed(const ConfirmationTally& tally) {
  const size_t silent_count = tally.silent_servers.size();
  if (silent_count < kReplicaCount) return tally.confirming_count >= silent_count;
  const std::string& rack = tally.silent_servers.begin()->second;
  return tally.confirming_count > silent_count && tally.do_write_sets_span_racks &&
         std::ranges::all_of(tally.silent_servers,
                             [&](const auto& server) { return server.second == rack; });
}

}  // namespace evac
