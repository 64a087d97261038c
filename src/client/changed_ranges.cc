#include "client/changed_ranges.h"

namespace evac {
namespace {

/// Visits ascending offsets of a list of ranges.
class RangeCursor {
 public:
  explicit RangeCursor(const ChangedRanges& ranges) : rest_(ranges) {}

  /// Returns the range that contains `offset`, or null, and lowers `end` to where that changes.
  const ChangedRange* find_range(uint64_t offset, uint64_t& end) {
    while (!rest_.empty() && rest_.front().offset + rest_.front().length <= offset) {
      rest_ = rest_.subspan(1);
    }
    if (rest_.empty()) return nullptr;
    const ChangedRange& range = rest_.front();
    end = std::min(end, range.offset > offset ? range.offset : range.offset + range.length);
    return range.offset > offset ? nullptr : &range;
  }

 private:
  std::span<const ChangedRange> rest_;
};

}  // namespace

void append_changed_range(ChangedRanges& ranges, ChangedRange range) {
  if (!ranges.empty() && ranges.back().offset + ranges.back().length == range.offset &&
      ranges.back().is_zero == range.is_zero) {
    ranges.back().length += range.length;
  } else {
    ranges.push_back(range);
  }
}

Task<Result<ChangedRanges>> list_changed_ranges(Volume& volume, Uuid base) {
  ChangedRanges ranges;
  for (uint64_t offset = 0; offset < volume.get_size();) {
    const uint64_t length = volume.get_size() - offset;
    std::vector<ChangeRun> runs;
    if (base == Uuid()) {
      for (const AllocationRange& run :
           EVAC_CO_TRY(co_await volume.get_allocation(offset, length))) {
        runs.push_back({run.length, run.is_hole ? BlockChange::none : BlockChange::data});
      }
    } else {
      runs = EVAC_CO_TRY(co_await volume.get_changes(base, offset, length));
    }
    for (const ChangeRun& run : runs) {
      if (run.change != BlockChange::none) {
        append_changed_range(ranges, {offset, run.length, run.change == BlockChange::zeros});
      }
      offset += run.length;
    }
  }
  co_return ranges;
}

ChangedRanges merge_changed_ranges(const ChangedRanges& source_changes,
                                   const ChangedRanges& target_changes, uint64_t source_size) {
  ChangedRanges ranges;
  RangeCursor source_cursor(source_changes);
  RangeCursor target_cursor(target_changes);
  for (uint64_t offset = 0, end = 0; offset < UINT64_MAX; offset = end) {
    end = offset < source_size ? source_size : UINT64_MAX;
    const ChangedRange* source = source_cursor.find_range(offset, end);
    const ChangedRange* target = target_cursor.find_range(offset, end);
    if (source == nullptr && target == nullptr) continue;
    append_changed_range(ranges, {offset, end - offset,
                                  source != nullptr ? source->is_zero : offset >= source_size});
  }
  return ranges;
}

ChangedRanges subtract_ranges(const ChangedRanges& ranges, const ChangedRanges& excluded) {
  ChangedRanges remainder;
  RangeCursor cursor(excluded);
  for (const ChangedRange& range : ranges) {
    const uint64_t range_end = range.offset + range.length;
    for (uint64_t offset = range.offset, end = 0; offset < range_end; offset = end) {
      end = range_end;
      if (cursor.find_range(offset, end) == nullptr)
        remainder.push_back({offset, end - offset, range.is_zero});
    }
  }
  return remainder;
}

uint64_t count_data_bytes(const ChangedRanges& ranges) {
  uint64_t byte_count = 0;
  for (const ChangedRange& range : ranges) byte_count += range.is_zero ? 0 : range.length;
  return byte_count;
}

}  // namespace evac
