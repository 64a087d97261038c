#include "disk/health/risk_scores.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <nlohmann/json.hpp>

#include "config/units.h"
#include "disk/health/csv_parser.h"

namespace evac {
namespace {

using nlohmann::json;
using Scores = std::vector<ExternalRisk>;
using Fields = std::span<const std::string>;

constexpr std::string_view kByteOrderMark = "\uFEFF";
/// Bounds the nesting and the memory of a parsed document.
constexpr ptrdiff_t kMaximumBracketCount = 200'000;

Result<json> parse_json(std::string_view text) {
  if (std::ranges::count(text, '[') + std::ranges::count(text, '{') > kMaximumBracketCount) {
    return make_error(ErrorCode::invalid_argument, "the JSON has more than {} arrays and objects",
                      kMaximumBracketCount);
  }
  try {
    return json::parse(text);
  } catch (const json::exception& error) {
    return make_error(ErrorCode::invalid_argument, "invalid JSON: {:.300}", error.what());
  }
}

Result<std::optional<double>> read_risk_field(const json& object) {
  const auto risk = object.find("risk");
  if (risk != object.end() && risk->is_null()) return std::nullopt;
  if (risk != object.end() && risk->is_number()) return parse_risk(risk->dump());
  return make_error(ErrorCode::invalid_argument,
                    "expected an object whose field 'risk' is a number in 0..1 or null");
}

Result<ExternalRisk> read_json_score(const json& object) {
  const auto id = object.find("id");
  if (id == object.end() || !id->is_string()) {
    return make_error(ErrorCode::invalid_argument,
                      "expected an object whose field 'id' is a string such as \"disk-17\"");
  }
  const DiskId disk = EVAC_TRY(parse_disk_id(id->get<std::string>()));
  return ExternalRisk{disk, EVAC_TRY(read_risk_field(object))};
}

Result<Scores> parse_json_scores(std::string_view text) {
  const json document = EVAC_TRY(parse_json(text));
  if (!document.is_array()) {
    return make_error(ErrorCode::invalid_argument,
                      R"(expected a JSON array such as [{{"id": "disk-17", "risk": 0.9}}])");
  }
  Scores scores;
  for (const json& element : document) {
    const Result<ExternalRisk> score = read_json_score(element);
    if (!score) {
      return make_error(ErrorCode::invalid_argument, "index {}: {}", scores.size(),
                        score.error().message);
    }
    scores.push_back(*score);
  }
  return scores;
}

/// Collects the rows below the first one that names both columns.
struct CsvScoreCollector {
  Result<void> add_row(Fields fields) {
    if (column_count == 0) {
      id_index = find_column(fields, "id");
      risk_index = find_column(fields, "risk");
      if (std::max(id_index, risk_index) < fields.size()) column_count = fields.size();
      return {};
    }
    // An unquoted decimal comma adds a field, and would otherwise turn 0,9 into 0.
    if (fields.size() != column_count) {
      return make_error(ErrorCode::invalid_argument, "found {} fields, but the header has {}",
                        fields.size(), column_count);
    }
    const DiskId disk = EVAC_TRY(parse_disk_id(boost::to_lower_copy(fields[id_index])));
    std::string risk = fields[risk_index];
    std::ranges::replace(risk, ',', '.');
    scores.push_back({disk, EVAC_TRY(parse_risk(risk))});
    return {};
  }

  static size_t find_column(Fields fields, std::string_view name) {
    const auto is_match = [&](const std::string& field) { return boost::iequals(field, name); };
    return std::ranges::find_if(fields, is_match) - fields.begin();
  }

  /// Zero until the header has been found.
  size_t column_count = 0;
  size_t id_index = 0;
  size_t risk_index = 0;
  Scores scores;
};

Result<Scores> parse_csv_scores(std::string_view text) {
  for (const char delimiter : {',', ';', '\t', '|'}) {
    CsvScoreCollector collector;
    CsvParser parser(delimiter, [&](Fields fields) { return collector.add_row(fields); });
    Result<void> status = parser.parse_chunk(text);
    if (status) status = parser.finish_input();
    if (collector.column_count == 0) continue;
    if (!status) return make_error(ErrorCode::invalid_argument, "{}", status.error().message);
    return std::move(collector.scores);
  }
  return make_error(ErrorCode::invalid_argument,
                    "expected a JSON array, or UTF-8 CSV with the columns 'id' and 'risk'");
}

}  // namespace

Result<std::optional<double>> parse_risk(std::string_view text) {
  if (boost::iequals(text, "none")) return std::nullopt;
  return EVAC_TRY(parse_fraction(text));
}

Result<std::optional<double>> parse_risk_document(std::string_view text) {
  return read_risk_field(EVAC_TRY(parse_json(text)));
}

Result<std::vector<ExternalRisk>> parse_risk_scores(std::string_view text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  const size_t start = text.find_first_not_of(" \t\r\n");
  const bool is_json =
      start != std::string_view::npos && (text[start] == '[' || text[start] == '{');
  return is_json ? parse_json_scores(text) : parse_csv_scores(text);
}

}  // namespace evac
