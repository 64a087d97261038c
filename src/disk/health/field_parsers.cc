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
/// The first that matches applies.
constexpr std::array kTimeFormats = {"%I:%M:%S %p", "%I:%M %p", "%H:%M:%S", "%H:%M"};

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

/// Returns 0 for an unknown spelling.
int32_t convert_time(const char* text) {
  for (const char* format : kTimeFormats) {
    std::tm fields{};
    const char* end = ::strptime(text, format, &fields);
    if (end == nullptr) continue;
    ::strptime(end + std::strspn(end, ".,0123456789"), " %z", &fields);
    return get_second_of_day(fields);
  }
  return 0;
}

std::optional<RecordTime> convert_date(const std::string& text, const char* format) {
  std::tm fields{};
  const char* end = ::strptime(text.c_str(), format, &fields);
  if (end == nullptr || (*end != '\0' && *end != ' ' && *end != 'T')) return std::nullopt;
  const auto date = std::chrono::year(fields.tm_year + 1900) / (fields.tm_mon + 1) / fields.tm_mday;
  // %Y also matches a day or a two-digit year.
  if (!date.ok() || fields.tm_year < 70 || fields.tm_year > 300) return std::nullopt;
  return RecordTime{std::chrono::sys_days(date).time_since_epoch().count(),
                    get_second_of_day(fields) + (*end == '\0' ? 0 : convert_time(end + 1))};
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
  return make_error(ErrorCode::invalid_argument, "{}",
                    days.empty()
                        ? "expected a date such as 2024-01-31, or pass --date-format"
                        : "the order of day, month and year is ambiguous; pass --date-format, "
                          "such as '%m/%d/%Y' or '%d/%m/%y'");
}

}  // namespace evac
