#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "disk/health/drive_series.h"

namespace evac {

/// Scores every drive in a file of `smartctl --json` output or of CSV records, plain or gzip.
/// Fails if no drive has health data. `date_format` is as for parse_date_field.
Result<std::vector<DriveScore>> score_file(const std::string& path,
                                           const std::string& date_format = {});

}  // namespace evac
