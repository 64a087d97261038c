#include "map/names.h"

#include <algorithm>

namespace evac {

Result<void> validate_name(std::string_view kind, std::string_view name, size_t maximum_length) {
  const auto is_allowed = [](char character) {
    return std::isalnum(static_cast<unsigned char>(character)) != 0 ||
           std::string_view("._-").contains(character);
  };
  if (!name.empty() && name.size() <= maximum_length && name[0] != '-' && name[0] != '.' &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "invalid {} name '{}': use 1 to {} letters, digits, '.', '_' and '-', not "
                    "starting with '.' or '-'",
                    kind, name, maximum_length);
}

}  // namespace evac
