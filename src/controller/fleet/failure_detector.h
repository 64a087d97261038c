#pragma once

#include <deque>

#include "base/time.h"

namespace evac {

class Fleet;
struct FleetDisk;

/// Compares each disk with the others of its model, and this controller's heartbeats with the map.
class FailureDetector {
 public:
  /// Updates the slow threshold, history and absence start of each of `disks`.
  void record_tick(const Fleet& fleet, std::deque<FleetDisk>& disks, Duration grace_period);

  /// True if the map records a disk as online whose shard this controller does not hear.
  bool has_unheard_disks() const { return unheard_count_ > 0; }
  /// True if that holds for most online disks, so that this controller is probably cut off, or if a
  /// shard has never contacted it, and probably lacks its address.
  bool is_isolated() const { return 2 * unheard_count_ > online_count_ || has_unknown_shard_; }
  /// True if this controller hears more disks than the leader has recorded as online.
  bool hears_more_than_leader() const { return heard_offline_count_ > unheard_count_; }
  /// Of the disks that the map records as online.
  size_t get_online_count() const { return online_count_; }

 private:
  size_t online_count_ = 0;
  size_t unheard_count_ = 0;
  size_t heard_offline_count_ = 0;
  bool has_unknown_shard_ = false;
};

}  // namespace evac
