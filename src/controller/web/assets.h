#pragma once

#include <array>
#include <string_view>

namespace evac {

struct Asset {
  std::string_view path;
  std::string_view media_type;
  std::string_view content;
};

/// The files of src/controller/web/assets.
extern const std::array<Asset, 3> kAssets;

}  // namespace evac
