#pragma once

#include <cstddef>
#include <string_view>

/// A hold is named NAME or LABEL@NAME. A restricted certificate uses those with its own NAME.
namespace evac {

/// No NAME contains it, so a label cannot make a hold belong to another certificate.
inline constexpr char kHoldLabelSeparator = '@';
/// The holds that a restricted certificate can use on one volume.
inline constexpr size_t kRestrictedHoldNamesPerVolume = 4;

/// Returns the NAME of `hold`.
inline std::string_view remove_hold_label(std::string_view hold) {
  const size_t position = hold.find(kHoldLabelSeparator);
  return position == std::string_view::npos ? hold : hold.substr(position + 1);
}

}  // namespace evac
