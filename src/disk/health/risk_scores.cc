#include "disk/health/risk_scores.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <nlohmann/json.hpp>

#include "config/units.h"
#include "disk/health/csv_table.h"

namespace evac {
namespace {

using nlohmann::json;
using Scores = std::vector<ExternalRisk>;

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

Result<Scores> parse_csv_scores(std::string_view text) {
  const std::array<CsvColumn, 2> columns = {{{{"id"}}, {{"risk"}}}};
  Scores scores;
  const auto add_score = [&](std::span<const std::string> fields) -> Result<void> {
    const DiskId disk = EVAC_TRY(parse_disk_id(boost::to_lower_copy(fields[0])));
    std::string risk = fields[1];
    std::ranges::replace(risk, ',', '.');
    scores.push_back({disk, EVAC_TRY(parse_risk(risk))});
    return {};
  };
  if (EVAC_TRY(read_csv_table(text, columns, add_score))) return scores;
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
  text = remove_byte_order_mark(text);
  const size_t start = text.find_first_not_of(" \t\r\n");
  const bool is_json =
      start != std::string_view::npos && (text[start] == '[' || text[start] == '{');
  return is_json ? parse_json_scores(text) : parse_csv_scores(text);
}

}  // namespace evac
