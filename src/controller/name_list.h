#pragma once

#include <string>
#include <vector>

#include "base/ids.h"

namespace evac {

/// Joins the first of `names`, and counts the rest.
std::string summarize_names(const std::vector<std::string>& names);
std::string summarize_disk_ids(const std::vector<DiskId>& disks);

}  // namespace evac
