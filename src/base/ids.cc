#include "base/ids.h"

#include <charconv>

namespace evac {

Result<DiskId> parse_disk_id(std::string_view text) {
  constexpr std::string_view kPrefix = "disk-";
  uint32_t number = 0;
  if (text.starts_with(kPrefix)) {
    const auto [end, error] = std::from_chars(text.begin() + kPrefix.size(), text.end(), number);
    if (error == std::errc() && end == text.end() && number != 0) return DiskId{number};
  }
  return make_error(ErrorCode::not_found,
                    "unknown disk id '{}': ids have the form disk-17; see `evac disk list`", text);
}

}  // namespace evac
