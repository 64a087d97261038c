#include "config/units.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <cmath>
#include <optional>

#include "base/ids.h"

namespace evac {
namespace {

struct Unit {
  std::string_view symbol;
  uint64_t factor;
  std::string_view alias;
};

constexpr uint64_t kSecond = 1'000'000'000;
/// Sizes must fit off_t, and durations the signed count of Duration.
constexpr long double kMaximumQuantity = INT64_MAX;

constexpr auto kSizeUnits = std::to_array<Unit>({{"B", 1, ""},
                                                 {"KiB", kKiB, "K"},
                                                 {"MiB", kMiB, "M"},
                                                 {"GiB", kGiB, "G"},
                                                 {"TiB", kKiB* kGiB, "T"},
                                                 {"PiB", kMiB* kGiB, "P"}});
constexpr auto kDurationUnits = std::to_array<Unit>({{"ns", 1, "nsec"},
                                                     {"us", 1'000, "µs"},
                                                     {"ms", 1'000'000, "msec"},
                                                     {"s", kSecond, "sec"},
                                                     {"m", 60 * kSecond, "min"},
                                                     {"h", 3'600 * kSecond, "hr"},
                                                     {"d", 86'400 * kSecond, "days"}});

std::string trim_spaces(std::string_view text) { return boost::trim_copy(std::string(text)); }

template <typename T>
std::optional<T> parse_whole_text(std::string_view text) {
  const std::string trimmed = trim_spaces(text);
  T value{};
  const char* last = trimmed.data() + trimmed.size();
  const auto [end, error] = std::from_chars(trimmed.data(), last, value);
  if (error != std::errc() || end != last) return std::nullopt;
  return value;
}

/// long double represents every 64-bit integer exactly.
std::optional<long double> parse_quantity(std::string_view text, std::span<const Unit> units) {
  const size_t number_size = std::min(text.size(), text.find_first_not_of(" 0123456789."));
  const auto number = parse_whole_text<long double>(text.substr(0, number_size));
  const std::string symbol = trim_spaces(text.substr(number_size));
  if (!number) return std::nullopt;
  if (*number == 0 && symbol.empty()) return 0;
  for (const Unit& unit : units) {
    if (boost::iequals(symbol, unit.symbol) || boost::iequals(symbol, unit.alias)) {
      return *number * unit.factor;
    }
  }
  return std::nullopt;
}

std::string format_rounded(uint64_t value, std::span<const Unit> units) {
  const Unit* unit = &units.front();
  for (const Unit& candidate : units) {
    if (value >= candidate.factor) unit = &candidate;
  }
  const double scaled = static_cast<double>(value) / static_cast<double>(unit->factor);
  return scaled >= 100 ? fmt::format("{:.0f} {}", scaled, unit->symbol)
                       : fmt::format("{:.3g} {}", scaled, unit->symbol);
}

std::string format_exact(uint64_t value, std::span<const Unit> units) {
  if (value == 0) return "0";
  const Unit* unit = &units.front();
  for (const Unit& candidate : units) {
    if (value % candidate.factor == 0) unit = &candidate;
  }
  return fmt::format("{}{}", value / unit->factor, unit->symbol);
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  const auto size = parse_quantity(text, kSizeUnits);
  if (!size) {
    return make_error(ErrorCode::invalid_argument,
                      "'{}' is not a size: expected a number of bytes, or a number followed by "
                      "KiB, MiB, GiB or TiB",
                      text);
  }
  if (*size > kMaximumQuantity || *size != std::floor(*size)) {
    return make_error(ErrorCode::invalid_argument,
                      "size '{}' is not a whole number of bytes below 8192 PiB", text);
  }
  return static_cast<uint64_t>(*size);
}

Result<Duration> parse_duration(std::string_view text) {
  if (trim_spaces(text).ends_with('M')) {
    return make_error(ErrorCode::invalid_argument,
                      "'{}' is ambiguous: use m for minutes, and d for months, as in 180d", text);
  }
  const auto nanoseconds = parse_quantity(text, kDurationUnits);
  if (!nanoseconds) {
    return make_error(ErrorCode::invalid_argument,
                      "'{}' is not a duration: expected a number followed by us, ms, s, m, h or d",
                      text);
  }
  // Leaves room to add the duration to a time point.
  if (*nanoseconds > kMaximumQuantity / 4) {
    return make_error(ErrorCode::invalid_argument, "duration '{}' is above 73 years", text);
  }
  return Duration(std::llround(*nanoseconds));
}

Result<Duration> parse_positive_duration(std::string_view text) {
  const Duration duration = EVAC_TRY(parse_duration(text));
  if (duration > 0s) return duration;
  return make_error(ErrorCode::invalid_argument, "duration '{}' must be above zero", text);
}

Result<double> parse_number(std::string_view text, double minimum, double maximum) {
  const auto value = parse_whole_text<double>(text);
  if (value && *value >= minimum && *value <= maximum) return *value;
  return make_error(ErrorCode::invalid_argument, "'{}' is not a number in {:g}..{:g}", text,
                    minimum, maximum);
}

Result<double> parse_fraction(std::string_view text) { return parse_number(text, 0, 1); }

Result<uint64_t> parse_integer(std::string_view text, uint64_t minimum, uint64_t maximum) {
  const auto value = parse_whole_text<uint64_t>(text);
  if (value && *value >= minimum && *value <= maximum) return *value;
  return make_error(ErrorCode::invalid_argument, "'{}' is not an integer in {}..{}", text, minimum,
                    maximum);
}

Result<bool> parse_boolean(std::string_view text) {
  const auto matches = [word = trim_spaces(text)](std::string_view candidate) {
    return boost::iequals(word, candidate);
  };
  if (std::ranges::any_of(std::array{"true", "on", "yes"}, matches)) return true;
  if (std::ranges::any_of(std::array{"false", "off", "no"}, matches)) return false;
  return make_error(ErrorCode::invalid_argument, "'{}' is neither true nor false", text);
}

Result<size_t> parse_choice(std::string_view text, std::span<const std::string_view> names) {
  for (size_t index = 0; index < names.size(); ++index) {
    if (boost::iequals(trim_spaces(text), names[index])) return index;
  }
  return make_error(ErrorCode::invalid_argument, "'{}' is not one of {}", text,
                    fmt::join(names, ", "));
}

std::string format_size(uint64_t size_bytes) { return format_rounded(size_bytes, kSizeUnits); }

std::string format_duration(Duration duration) {
  return duration > 0s ? format_rounded(duration.count(), kDurationUnits) : "0 s";
}

std::string format_exact_size(uint64_t size_bytes) { return format_exact(size_bytes, kSizeUnits); }

std::string format_exact_duration(Duration duration) {
  return format_exact(duration.count(), kDurationUnits);
}

}  // namespace evac
