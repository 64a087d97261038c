#pragma once

#include <string_view>

#include "base/result.h"

namespace evac {

inline constexpr int kMaximumJsonDepth = 32;

/// Fails if the arrays and objects of `text` nest deeper than kMaximumJsonDepth. Call it before
/// parsing, because copying, comparing and printing a parsed document are recursive.
inline Result<void> check_json_depth(std::string_view text) {
  int depth = 0;
  bool is_in_string = false;
  for (size_t index = 0; index < text.size() && depth >= 0; ++index) {
    const char character = text[index];
    if (character == '"') {
      is_in_string = !is_in_string;
    } else if (is_in_string) {
      if (character == '\\') ++index;
    } else if (character == ']' || character == '}') {
      --depth;
    } else if ((character == '[' || character == '{') && ++depth > kMaximumJsonDepth) {
      return make_error(ErrorCode::invalid_argument, "the JSON nests deeper than maximum_depth={}",
                        kMaximumJsonDepth);
    }
  }
  return {};
}

}  // namespace evac
