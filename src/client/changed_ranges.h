#pragma once

#include "client/volume.h"

namespace evac {

struct ChangedRange {
  bool operator==(const ChangedRange&) const = default;

  uint64_t offset = 0;
  uint64_t length = 0;
  /// The range is known to read as zeros.
  bool is_zero = false;
};
/// Ascending and disjoint. Each range starts at a block, and ends at one or with its volume.
using ChangedRanges = std::vector<ChangedRange>;

/// Extends the last of `ranges` if `range` continues it.
void append_changed_range(ChangedRanges& ranges, ChangedRange range);

/// Returns the ranges of `volume` that can differ from its snapshot `base`. If that is zero,
/// returns those that can hold data.
Task<Result<ChangedRanges>> list_changed_ranges(Volume& volume, Uuid base = {});

/// Returns the ranges that make a target equal to a source of `source_size`, given the changes of
/// both since their common state. The target reads as zeros after that size.
ChangedRanges merge_changed_ranges(const ChangedRanges& source_changes,
                                   const ChangedRanges& target_changes, uint64_t source_size);

/// Returns the parts of `ranges` that are outside of `excluded`.
ChangedRanges subtract_ranges(const ChangedRanges& ranges, const ChangedRanges& excluded);

/// Returns the length of the ranges that are not known to be zeros.
uint64_t count_data_bytes(const ChangedRanges& ranges);

}  // namespace evac
