#pragma once

#include <fmt/format.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <string>

namespace evac {

/// Returns `text` as one word of a POSIX shell, with quotes only if it needs them.
inline std::string quote_for_shell(const std::string& text) {
  if (!text.empty() && boost::all(text, boost::is_alnum() || boost::is_any_of("%+,-./:=@_"))) {
    return text;
  }
  return fmt::format("'{}'", boost::replace_all_copy(text, "'", R"('\'')"));
}

}  // namespace evac
