#include "disk/health/field_parsers.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <chrono>
#include <cmath>
#include <cstring>
#include <ctime>
#include <map>
#include <regex>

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
                                     "%b %d, %Y", "%b %d %Y", "%y/%m/%d", "%y.%m.%d"};
constexpr int32_t kDayLengthSeconds = 86400;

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

int32_t get_second_of_day(const std::tm& fields) {
  return static_cast<int32_t>((fields.tm_hour * 60 + fields.tm_min) * 60 + fields.tm_sec -
                              fields.tm_gmtoff);
}

std::optional<int32_t> convert_time(std::string text) {
  static const std::regex pattern(
      R"((\d\d?)(?:[:.]?(\d\d)(?:[:.]?(\d\d)(?:[.,]\d+)?)?)? *(?:([ap])\.? ?m\.?)? *)"
      R"((?:z|[a-z]{2,3}t|utc)? *(?:([+-])(\d\d?):?(\d\d)?(?: [a-z]{3,5})?)?)",
      std::regex::icase);
  for (const char* space : {"\u00A0", "\u202F"}) boost::replace_all(text, space, " ");
  boost::trim(text);
  if (std::ranges::none_of(text, boost::is_digit())) return 0;
  std::smatch match;
  if (text.size() > kMaximumNumberLength || !std::regex_match(text, match, pattern))
    return std::nullopt;
  const auto get_number = [&](size_t index) {
    return convert_number<int>(match.str(index)).value_or(0);
  };
  std::tm fields{.tm_sec = get_number(3), .tm_min = get_number(2), .tm_hour = get_number(1)};
  if (match[4].matched)
    fields.tm_hour = fields.tm_hour % 12 + (boost::iequals(match.str(4), "p") ? 12 : 0);
  fields.tm_gmtoff = (match[5] == "-" ? -60L : 60L) * (get_number(6) * 60 + get_number(7));
  return get_second_of_day(fields);
}

std::optional<RecordTime> convert_date(const std::string& text, const char* format) {
  std::tm fields{};
  const char* end = ::strptime(text.c_str(), format, &fields);
  if (end == nullptr || (*end != '\0' && *end != ' ' && *end != 'T')) return std::nullopt;
  const auto date = std::chrono::year(fields.tm_year + 1900) / (fields.tm_mon + 1) / fields.tm_mday;
  // %Y also matches a day or a two-digit year.
  if (!date.ok() || fields.tm_year < 70 || fields.tm_year > 300) return std::nullopt;
  const std::optional<int32_t> time = *end == '\0' ? 0 : convert_time(end + 1);
  if (!time) return std::nullopt;
  const int64_t seconds =
      std::chrono::sys_days(date).time_since_epoch().count() * kDayLengthSeconds +
      get_second_of_day(fields) + *time;
  return RecordTime{seconds / kDayLengthSeconds, static_cast<int32_t>(seconds % kDayLengthSeconds)};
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

Result<RecordTime> parse_date_field(const std::string& text, const std::string& date_format) {
  if (!date_format.empty()) {
    if (const auto time = convert_date(text, date_format.c_str())) return *time;
    return make_error(ErrorCode::invalid_argument, "expected a date in --date-format '{}'",
                      date_format);
  }
  std::map<int64_t, RecordTime> days;
  for (const char* format : kDateFormats) {
    if (const auto time = convert_date(text, format)) days.emplace(time->day, *time);
  }
  if (days.size() == 1) return days.begin()->second;
  return make_error(
      ErrorCode::invalid_argument, "{}",
      days.empty()
          ? "expected a date such as 2024-01-31 or 2024-01-31 13:00:00, or pass --date-format"
          : "the order of day, month and year is ambiguous; pass --date-format, "
            "such as '%m/%d/%Y' or '%d/%m/%y'");
}

}  // namespace evac
