#pragma once

#include <string_view>

#include "base/result.h"

namespace evac {

inline constexpr size_t kMaximumVolumeNameLength = 128;

/// Accepts names that are safe in paths, URIs and command lines. `kind` labels the error.
Result<void> validate_name(std::string_view kind, std::string_view name, size_t maximum_length);

}  // namespace evac
