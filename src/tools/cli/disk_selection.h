#pragma once

#include "tools/cli/cluster_session.h"

namespace evac {

/// A disk is selected if it matches every filter that is present.
struct DiskFilter {
  bool is_empty() const { return !server && !rack && !model && !firmware && !serial; }
  bool matches(const DiskRecord& record) const;

  std::optional<std::string> server;
  std::optional<std::string> rack;
  std::optional<std::string> model;
  std::optional<std::string> firmware;
  std::optional<std::string> serial;
};

Command& add_filter_options(Command& command, DiskFilter& filter);

/// Returns the ids of the disks that `filter` selects and that have not failed; at least one.
Result<std::vector<std::string>> select_disk_ids(ClusterSession& session, const DiskFilter& filter,
                                                 bool includes_log_devices);

/// Returns "unknown" for an empty model, firmware or serial number.
std::string describe_property(const std::string& value);
/// Returns where the drive is: its server and rack, and its slot and serial number if known.
std::string describe_location(const DiskRecord& record);

}  // namespace evac
