#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <vector>

namespace evac::store {

/// The session id of the journal pages that a migration writes.
inline constexpr uint64_t kMigrationSessionId = 0;

/// One more than the highest frame number in a stream of the write log.
struct StreamPosition {
  uint64_t stream = 0;
  uint64_t end_number = 0;
};

/// The end of a journal's durable pages, and of the streams that it names.
struct CommitPosition {
  static constexpr size_t kPositionalFieldCount = 3;

  /// True if a journal that ends here has every page up to `earlier`.
  bool includes_position(const CommitPosition& earlier) const {
    // A stream that the journal no longer names is destaged.
    for (const StreamPosition& position : earlier.streams) {
      const auto own = std::ranges::find(streams, position.stream, &StreamPosition::stream);
      if (own != streams.end() && own->end_number < position.end_number) return false;
    }
    // Only the pages of one session are certain to be of one history.
    return sequence == earlier.sequence
               ? checksum == earlier.checksum
               : sequence > earlier.sequence && session_id == earlier.session_id;
  }

  /// Identifies one opening of the disk.
  uint64_t session_id = 0;
  /// The sequence of the next page, and the checksum of the last one.
  uint64_t sequence = 0;
  uint32_t checksum = 0;
  std::vector<StreamPosition> streams;
};

using CommitObserver = std::function<void(const CommitPosition&)>;

}  // namespace evac::store
