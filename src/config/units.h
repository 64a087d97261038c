#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/time.h"

/// Numbers as users type and read them. Parsers ignore letter case and surrounding spaces.
namespace evac {

/// Parses "4096", "64KiB", "1.5 GiB" or "4G". Decimal units such as "GB" are refused as ambiguous.
Result<uint64_t> parse_size(std::string_view text);
/// Parses a number with one of the units us, ms, s, m, h and d, or "0".
Result<Duration> parse_duration(std::string_view text);
Result<Duration> parse_positive_duration(std::string_view text);
/// Parses a finite decimal number in [minimum, maximum].
Result<double> parse_number(std::string_view text, double minimum, double maximum);
/// Parses a number in [0, 1].
Result<double> parse_fraction(std::string_view text);
/// Parses a decimal integer in [minimum, maximum].
Result<uint64_t> parse_integer(std::string_view text, uint64_t minimum, uint64_t maximum);
/// Returns a parser of the integers in [minimum, maximum].
inline auto make_integer_parser(uint64_t minimum, uint64_t maximum) {
  return [=](std::string_view text) { return parse_integer(text, minimum, maximum); };
}
/// Parses true/false, on/off or yes/no.
Result<bool> parse_boolean(std::string_view text);
/// Returns the index of `text` in `names`.
Result<size_t> parse_choice(std::string_view text, std::span<const std::string_view> names);
/// Returns a parser of the enumeration whose values are the indices of `names`.
template <typename Enumeration>
auto make_enumeration_parser(std::vector<std::string_view> names) {
  return [names = std::move(names)](std::string_view text) -> Result<Enumeration> {
    return static_cast<Enumeration>(EVAC_TRY(parse_choice(text, names)));
  };
}

/// Rounded for display: "1.5 GiB".
std::string format_size(uint64_t size_bytes);
/// Rounded for display: "2.5 ms".
std::string format_duration(Duration duration);
/// The inverse of parse_size: "1536MiB".
std::string format_exact_size(uint64_t size_bytes);
/// The inverse of parse_duration: "2500us".
std::string format_exact_duration(Duration duration);

}  // namespace evac
