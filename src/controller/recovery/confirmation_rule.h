#pragma once

#include <map>
#include <string>

namespace evac {

/// Which servers with working disks have reported a position in the map's history.
struct ConfirmationTally {
  size_t confirming_count = 0;
  /// The rack of each server that has not.
  std::map<std::string, std::string> silent_servers;
  /// Every write set spans two racks, and placement keeps it so.
  bool do_write_sets_span_racks = false;
};

/// True if no write set can lie on the silent servers alone; see docs/reference/map-format.md.
bool is_history_confirmed(const ConfirmationTally& tally);

}  // namespace evac
