#include "controller/recovery/confirmation_rule.h"

#include "map/extent_entry.h"

namespace evac {
namespace {

/// Twice the share of a site's servers that a power cut can destroy.
constexpr size_t kToleratedSilentPercent = 2;

size_t count_in_largest_rack(const std::map<std::string, std::string>& racks_by_server) {
  std::map<std::string_view, size_t> server_counts;
  size_t largest_count = 0;
  for (const auto& [server, rack] : racks_by_server) {
    largest_count = std::max(largest_count, ++server_counts[rack]);
  }
  return largest_count;
}

}  // namespace

bool is_history_confirmed(const ConfirmationTally& tally) {
  const size_t silent_count = tally.silent_servers.size();
  if (silent_count < kReplicaCount) return tally.confirming_count >= silent_count;
  if (tally.confirming_count <= silent_count) return false;
  const size_t exempt_count =
      tally.do_write_sets_span_racks ? count_in_largest_rack(tally.silent_servers) : 0;
  return 100 * (silent_count - exempt_count) <=
         kToleratedSilentPercent * (tally.confirming_count + silent_count);
}

}  // namespace evac
