#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/ids.h"
#include "config/json_depth.h"
#include "config/text_file.h"

namespace evac::bench {

using Json = nlohmann::ordered_json;

/// Returns `decode(document)` for the document in `path`, whose "format" must be `format`.
/// `decode` reports missing or mistyped fields with the exceptions of the JSON library.
template <typename Decode>
auto read_json_file(const std::filesystem::path& path, const std::string& format, Decode decode)
    -> Result<std::invoke_result_t<Decode, Json>> {
  const std::string text = EVAC_TRY(read_text_file(path, 4 * kGiB));
  const auto make_format_error = [&](std::string_view cause) {
    return make_error(ErrorCode::invalid_argument, "{} is not a valid {} file: {}", path.string(),
                      format, cause);
  };
  if (const Result<void> depth = check_json_depth(text); !depth) {
    return make_format_error(depth.error().message);
  }
  try {
    const Json document = Json::parse(text);
    if (document.at("format") == format) return decode(document);
    return make_error(ErrorCode::invalid_argument, "{} has format={}, expected \"{}\"",
                      path.string(), document.at("format").dump(), format);
  } catch (const std::exception& exception) {
    return make_format_error(exception.what());
  }
}

}  // namespace evac::bench
