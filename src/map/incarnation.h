#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

/// See "Incarnations" in docs/design/synchronization.md.
namespace evac {

/// Each key holds the IncarnationPage of kDisksPerIncarnationPage consecutive disk ids.
inline constexpr std::string_view kIncarnationPrefix = "incarnations/";
inline constexpr uint32_t kDisksPerIncarnationPage = 32;

/// Names a period in which a disk has lowered no version. A disk that does not know the map's
/// incarnation is an earlier image.
struct Incarnation {
  bool operator==(const Incarnation&) const = default;

  /// Zero if the map records no incarnation.
  uint64_t number = 0;
  /// Random, because two images of a disk can propose the same number.
  uint64_t id = 0;
};

struct RecordedIncarnation {
  /// A rebuild of the map can give the id to another disk.
  Uuid disk;
  Incarnation incarnation;
};

/// Indexed by the disk id modulo kDisksPerIncarnationPage.
using IncarnationPage = std::vector<RecordedIncarnation>;

constexpr uint32_t get_incarnation_page_number(DiskId disk) {
  return std::to_underlying(disk) / kDisksPerIncarnationPage;
}

}  // namespace evac
