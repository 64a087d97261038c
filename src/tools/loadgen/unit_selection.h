#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "base/result.h"

namespace evac::bench {

/// The requests that start at `offset`, `offset + stride` and so on, below `offset + length`.
struct OffsetRange {
  uint64_t offset = 0;
  uint64_t length = 0;
  /// 0 for the request size.
  uint64_t stride = 0;
};

/// By volume name.
using VolumeRanges = std::map<std::string, std::vector<OffsetRange>>;

/// Reads the file of `--ranges`; see docs/reference/bench.md.
Result<VolumeRanges> load_ranges(const std::filesystem::path& path);

/// Numbers the request-sized units of a volume that a workload accesses.
class UnitSelection {
 public:
  /// Selects the whole volume if `ranges` is empty. Precondition: validate_ranges accepts them.
  UnitSelection(std::vector<OffsetRange> ranges, uint64_t volume_size, uint64_t request_size);

  uint64_t get_unit_count() const { return end_units_.back(); }
  uint64_t get_offset(uint64_t unit) const;

 private:
  std::vector<OffsetRange> ranges_;
  /// The number of units in each range and all earlier ones.
  std::vector<uint64_t> end_units_;
};

Result<void> validate_ranges(const std::vector<OffsetRange>& ranges, uint64_t volume_size,
                             uint64_t request_size);

}  // namespace evac::bench
