#include <fmt/format.h>

#include <memory>

#include "disk/health/score_file.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace evac {
namespace {

struct ScoreOptions {
  std::string path;
  std::string date_format;
};

Json format_score_object(const DriveScore& score) {
  return {{"drive", score.drive},
          {"risk", score.assessment.risk},
          {"flagged", score.assessment.is_flagged},
          {"has_telemetry", score.has_telemetry},
          {"days_since_first_flag",
           score.days_since_first_flag ? Json(*score.days_since_first_flag) : Json()},
          {"reasons", score.assessment.reasons}};
}

TableRow format_score_row(const DriveScore& score) {
  const char* state = score.has_telemetry ? "ok" : "unknown";
  return {score.drive, fmt::format("{:.2f}", score.assessment.risk),
          score.assessment.is_flagged ? "flagged" : state,
          fmt::to_string(fmt::join(score.assessment.reasons, "; "))};
}

Result<void> print_scores(const Invocation& invocation, const ScoreOptions& options) {
  const std::vector<DriveScore> scores = EVAC_TRY(score_file(options.path, options.date_format));
  Json document = Json::array();
  std::vector<TableRow> rows = {{"DRIVE", "RISK", "STATE", "REASONS"}};
  for (const DriveScore& score : scores) {
    if (invocation.is_json) {
      document.push_back(format_score_object(score));
    } else {
      rows.push_back(format_score_row(score));
    }
  }
  print_result(invocation, document, format_table(std::move(rows)));
  return {};
}

}  // namespace

void register_health_commands(Command root) {
  const auto options = std::make_shared<ScoreOptions>();
  root.add_group("health", "Predict disk failures from SMART data")
      .add_command("score", "Score the drives in a file of SMART data; needs no cluster",
                   {"smartctl --json --all /dev/sda | evac health score /dev/stdin",
                    "evac health score drive-stats.csv.gz --json"},
                   [options](Invocation& invocation) { return print_scores(invocation, *options); })
      .add_option({"FILE", "",
                   "Output of smartctl --json, or daily records in CSV such as Backblaze Drive "
                   "Stats; plain or gzip",
                   Presence::required},
                  options->path, parse_text)
      .add_option({"--date-format", "FORMAT",
                   "strptime format of the date column, such as %m/%d/%Y (default: any "
                   "unambiguous format)"},
                  options->date_format, parse_text);
}

}  // namespace evac
