#pragma once

#include <deque>

#include "disk/engine/layout.h"

namespace evac::store {

/// Tracks the writes that the cache of a hard disk can still hold. O_DIRECT does not bypass that
/// cache, so a read reaches the medium only after the cache's size of other transfers.
class DriveCache {
 public:
  explicit DriveCache(const DeviceProperties& properties);

  /// The bytes that the drive has transferred so far.
  uint64_t get_position() const { return position_; }
  void record_read(uint64_t size);
  void record_write(uint64_t offset, uint64_t size);

  /// True if the cache holds nothing that was written before `position`.
  bool is_evicted(uint64_t position) const { return position_ - position >= capacity_; }
  /// True if the cache can hold a write before `position` that overlaps the byte range.
  bool has_write(uint64_t offset, uint64_t size, uint64_t position) const;

 private:
  struct Write {
    uint64_t offset = 0;
    uint64_t size = 0;
    uint64_t end_position = 0;
  };

  uint64_t capacity_;
  uint64_t position_ = 0;
  /// Oldest first.
  std::deque<Write> writes_;
};

}  // namespace evac::store
