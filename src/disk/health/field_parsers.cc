#include "disk/health/field_parsers.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <chrono>
#include <cmath>
#include <ctime>
#include <regex>
#include <set>

namespace evac {
namespace {

/// Also bounds the recursion depth of std::regex.
constexpr size_t kMaximumNumberLength = 40;
/// The largest range in which a double holds every integer.
constexpr double kMaximumMagnitude = 0x1p53;

constexpr std::array kMissingMarkers = {"", "-", "na", "n/a", "#n/a", "nan", "null", "none", "\\n"};
constexpr std::array kDateFormats = {"%Y-%m-%d",  "%Y/%m/%d", "%Y.%m.%d", "%Y%m%d",   "%m/%d/%Y",
                                     "%d/%m/%Y",  "%m/%d/%y", "%d/%m/%y", "%m-%d-%Y", "%d-%m-%Y",
                                     "%d.%m.%Y",  "%d.%m.%y", "%d %b %Y", "%d-%b-%Y", "%d-%b-%y",
                                     "%b %d, %Y", "%b %d %Y"};

template <typename T>
std::optional<T> convert_number(std::string_view text) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

/// Removes digit grouping and replaces a decimal comma.
Result<std::string> normalize_number(std::string text) {
  static const std::regex grouped(R"(-?[1-9]\d{0,2}([,.' ])\d{3}(\1\d{3})*([.,]0{1,2})?)");
  static const std::regex ambiguous(R"(-?\d+\.000)");
  for (const char* space : {"\u00A0", "\u202F"}) boost::replace_all(text, space, " ");
  boost::replace_all(text, "\u2212", "-");
  boost::trim(text);
  if (text.starts_with('+')) text.erase(0, 1);
  if (std::smatch match; std::regex_match(text, match, grouped)) {
    if (std::regex_match(text, ambiguous)) {
      return make_error(ErrorCode::invalid_argument,
                        "'.' is either a decimal point or a thousands separator; remove it");
    }
    return boost::erase_all_copy(text.substr(0, text.size() - match.str(3).size()), match.str(1));
  }
  std::ranges::replace(text, ',', '.');
  return text;
}

std::optional<int64_t> convert_date(const std::string& text, const char* format) {
  std::tm fields{};
  const char* end = ::strptime(text.c_str(), format, &fields);
  if (end == nullptr || (*end != '\0' && *end != ' ' && *end != 'T')) return std::nullopt;
  const auto date = std::chrono::year(fields.tm_year + 1900) / (fields.tm_mon + 1) / fields.tm_mday;
  // %Y also matches a day or a two-digit year.
  if (!date.ok() || fields.tm_year < 70 || fields.tm_year > 300) return std::nullopt;
  return std::chrono::sys_days(date).time_since_epoch().count();
}

}  // namespace

Result<std::optional<int64_t>> parse_integer_field(std::string_view text) {
  if (text.empty()) return std::nullopt;
  if (const auto integer = convert_number<int64_t>(text)) return integer;
  if (text.size() <= kMaximumNumberLength) {
    const std::string normalized = EVAC_TRY(normalize_number(std::string(text)));
    const auto is_marker = [&](const char* marker) { return boost::iequals(normalized, marker); };
    if (std::ranges::any_of(kMissingMarkers, is_marker)) return std::nullopt;
    const auto number = convert_number<double>(normalized);
    if (number && std::abs(*number) <= kMaximumMagnitude && std::trunc(*number) == *number) {
      return static_cast<int64_t>(*number);
    }
  }
  return make_error(ErrorCode::invalid_argument, "expected an integer");
}

Result<int64_t> parse_date_field(const std::string& text, const std::string& date_format) {
  if (!date_format.empty()) {
    if (const auto day = convert_date(text, date_format.c_str())) return *day;
    return make_error(ErrorCode::invalid_argument, "expected a date in --date-format '{}'",
                      date_format);
  }
  std::set<int64_t> days;
  for (const char* format : kDateFormats) {
    if (const auto day = convert_date(text, format)) days.insert(*day);
  }
  if (days.size() == 1) return *days.begin();
  return make_error(ErrorCode::invalid_argument, "{}",
                    days.empty() ? "expected a date such as 2024-01-31, or pass --date-format"
                                 : "the order of day and month is ambiguous; pass --date-format, "
                                   "such as '%m/%d/%Y' or '%d/%m/%y'");
}

}  // namespace evac
