#pragma once

#include "client/replica_selector.h"
#include "protocol/replica_round.h"

namespace evac {

/// Cancels the queued requests of one read as soon as a replica starts it, and says when to queue
/// it on one more. It affects only latency; see "Tied reads" in docs/design/protocol.md.
class ReadTie {
 public:
  /// `round` is notified when the first member reports that the read is queued.
  ReadTie(ReplicaRound& round, const ReplicaSelector& selector, uint64_t id)
      : round_(round), selector_(selector), id_(id) {}

  /// Call it right after sending a request with this tie's id to `disk`.
  void add_member(DiskId disk);
  /// Returns TimePoint::max() once a member is known to have started, or after `close`.
  TimePoint get_next_member_time() const {
    return is_closed_ ? TimePoint::max() : next_member_time_;
  }
  void close() { is_closed_ = true; }

 private:
  Task<void> await_queue_timeout(DiskId disk);
  Task<void> await_start(DiskId disk);
  Task<void> cancel_member(DiskId disk);

  ReplicaRound& round_;
  const ReplicaSelector& selector_;
  uint64_t id_;
  TimePoint next_member_time_;
  DiskList members_;
  bool is_closed_ = false;
  TaskScope calls_;
};

}  // namespace evac
