#pragma once

#include "protocol/disk_directory.h"

namespace evac {

/// Cancels the queued requests of one read as soon as a replica starts it, and says when to queue
/// it on one more. It affects only latency; see "Tied reads" in docs/design/protocol.md.
class ReadTie {
 public:
  /// `stagger` is the time from one member to the next.
  ReadTie(DiskDirectory& directory, uint64_t id, Duration stagger)
      : directory_(directory), id_(id), stagger_(stagger) {}

  /// Call it right after sending a request with this tie's id to `disk`.
  void add_member(DiskId disk);
  /// Returns TimePoint::max() once a member has started, or after `close`.
  TimePoint get_next_member_time() const;
  void close() { is_closed_ = true; }

 private:
  Task<void> await_start(DiskId disk);
  Task<void> cancel_member(DiskId disk);

  DiskDirectory& directory_;
  uint64_t id_;
  Duration stagger_;
  TimePoint start_time_ = get_now();
  DiskList members_;
  bool is_closed_ = false;
  TaskScope calls_;
};

}  // namespace evac
