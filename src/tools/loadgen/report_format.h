#pragma once

#include <filesystem>

#include "tools/loadgen/report.h"

namespace evac::bench {

/// The JSON document that docs/reference/bench.md describes.
std::string format_report_json(const Report& report);
/// Reads that document, except for the CPU times.
Result<Report> load_report(const std::filesystem::path& path);

std::string format_report_text(const Report& report);
/// One line for `statistics`, which cover `duration`.
std::string format_progress(const Statistics& statistics, Duration duration);

}  // namespace evac::bench
