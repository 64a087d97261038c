#pragma once

#include <cstdint>
#include <functional>

namespace evac::store {

/// The session id of the journal pages that a migration writes.
inline constexpr uint64_t kMigrationSessionId = 0;

/// The end of a journal's durable pages.
struct CommitPosition {
  /// True if a journal that ends here has every page up to `earlier`.
  bool includes_position(const CommitPosition& earlier) const {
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
};

using CommitObserver = std::function<void(const CommitPosition&)>;

}  // namespace evac::store
