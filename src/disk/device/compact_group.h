#pragma once

#include <array>
#include <string>
#include <variant>

#include "base/result.h"
#include "base/sector_format.h"

namespace evac {

/// Consecutive sectors of a compact disk. A sector of benchmark data is held as its header, which
/// the encoding omits if it continues the previous one. Any other sector loses its trailing zeros.
class CompactGroup {
 public:
  static constexpr size_t kSectorCount = 64;
  using Sector = std::span<const std::byte, bench::kSectorSize>;

  static Result<CompactGroup> decode(std::string_view bytes);
  std::string encode() const;

  void set_sector(size_t index, Sector sector);
  void copy_sector(size_t index, std::span<std::byte, bench::kSectorSize> destination) const;

 private:
  std::array<std::variant<std::string, bench::SectorHeader>, kSectorCount> sectors_;
};

}  // namespace evac
