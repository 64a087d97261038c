#pragma once

#include <map>

#include "protocol/shard_messages.h"
#include "runtime/runtime.h"

namespace evac {

/// The addresses of all disks, which heartbeats fetch in batches. With them, a shard reaches the
/// members of an extent that it learns of while no controller runs. Unlike DiskDirectory, it
/// notices a changed address only at its next refresh.
class AddressTable {
 public:
  DiskId get_cursor() const { return cursor_; }

  /// `batch` answers a heartbeat with `cursor`.
  void add_batch(DiskId cursor, const std::vector<HeartbeatRequest::DiskAddress>& batch) {
    if (cursor != cursor_) return;
    for (const auto& [disk, address] : batch) addresses_[disk] = address;
    if (!batch.empty()) {
      cursor_ = batch.back().disk;
      refresh_time_ = get_now() + kRefreshInterval;
    } else if (get_now() >= refresh_time_) {
      cursor_ = DiskId::none;
    }
  }

  /// Returns null if the address is unknown.
  const std::string* find_address(DiskId disk) const {
    const auto found = addresses_.find(disk);
    return found != addresses_.end() && !found->second.empty() ? &found->second : nullptr;
  }

 private:
  static constexpr Duration kRefreshInterval = 300s;

  std::map<DiskId, std::string> addresses_;
  DiskId cursor_ = DiskId::none;
  TimePoint refresh_time_;
};

}  // namespace evac
