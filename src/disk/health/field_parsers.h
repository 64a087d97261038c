#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

/// Parses CSV fields as spreadsheets and data frame libraries write them. Error messages name the
/// cause but not the value, which the caller adds.
namespace evac {

/// Accepts "1234", "1234.0", "1234,0", "1.234E+03", "1,234" and "1 234". Returns nullopt for an
/// empty field or a marker such as "NA" or "null".
Result<std::optional<int64_t>> parse_integer_field(std::string_view text);

struct RecordTime {
  /// Days since 1970-01-01.
  int64_t day = 0;
  /// Within that day. Both are in UTC if the field has an offset.
  int32_t second = 0;
};

/// If `date_format` is empty, accepts every common spelling that has only one interpretation;
/// otherwise it is a strptime format.
Result<RecordTime> parse_date_field(const std::string& text, const std::string& date_format);

}  // namespace evac
