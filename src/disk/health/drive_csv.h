#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "disk/health/drive_series.h"
#include "disk/health/input_file.h"

namespace evac {

/// Scores each drive of a CSV file of daily SMART records (see docs/reference/risk-score.md), in
/// the order of the drive identifiers. `first_chunk` has already been read from `file`, and must
/// hold the header row. `date_format` is as for parse_date_field.
Result<std::vector<DriveScore>> score_drive_csv(std::string_view first_chunk, InputFile& file,
                                                const std::string& date_format);

}  // namespace evac
