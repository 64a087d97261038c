#include "disk/health/score_file.h"

#include <algorithm>

#include "disk/health/drive_csv.h"
#include "disk/health/input_file.h"
#include "disk/health/smartctl_json.h"

namespace evac {
namespace {

constexpr std::string_view kByteOrderMark = "\uFEFF";

Result<std::vector<DriveScore>> score_smartctl_json(std::string_view text,
                                                    const std::string& path) {
  const SmartctlReport report = EVAC_TRY(parse_smartctl_json(text));
  if (!report.sample.has_telemetry()) {
    return make_error(ErrorCode::not_found, "no health data, so the drive's health is unknown: {}",
                      report.message.empty() ? "the report has no SMART counters" : report.message);
  }
  HealthHistory history;
  update_history(history, report.sample, {});
  DriveScore score{.drive = report.drive.empty() ? path : report.drive,
                   .assessment = assess_risk(history, {}),
                   .has_telemetry = true};
  if (score.assessment.is_flagged) score.days_since_first_flag = 0;
  return std::vector{score};
}

Result<std::vector<DriveScore>> read_scores(const std::string& path,
                                            const std::string& date_format) {
  InputFile file = EVAC_TRY(InputFile::open_file(path));
  std::string text = EVAC_TRY(file.read_bytes(kByteOrderMark.size() + kMaximumSmartctlBytes + 1));
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  if (text.contains('\0')) {
    return make_error(ErrorCode::invalid_argument,
                      "the file has NUL bytes, as in UTF-16, ZIP or XLSX; save it as UTF-8 text");
  }
  if (is_smartctl_json(text)) return score_smartctl_json(text, path);

  std::vector<DriveScore> scores = EVAC_TRY(score_drive_csv(text, file, date_format));
  if (std::ranges::none_of(scores, &DriveScore::has_telemetry)) {
    return make_error(ErrorCode::not_found,
                      "no health data: no record has a value in smart_{{5,187,197,198}}_raw");
  }
  return scores;
}

}  // namespace

Result<std::vector<DriveScore>> score_file(const std::string& path,
                                           const std::string& date_format) {
  auto scores = read_scores(path, date_format);
  if (!scores) return make_error(scores.error().code, "{}: {}", path, scores.error().message);
  return scores;
}

}  // namespace evac
