#pragma once

#include <map>
#include <string>

#include "runtime/runtime.h"

namespace evac {

/// Compares the connections of one pool, to tell the failure of a peer from the congestion of the
/// local link. A failed peer stays silent; under congestion, several peers answer late.
///
/// A busy server sends keepalives, so slow disks do not make a connection late.
class LinkMonitor {
 public:
  /// What the connections to one machine have observed.
  struct Peer {
    /// When a connection last waited for an answer.
    TimePoint active_time = TimePoint::min();
    /// When a late connection last received its answer.
    TimePoint late_answer_time = TimePoint::min();
    /// When a connection was last found waiting for an overdue answer.
    TimePoint late_time = TimePoint::min();
  };

  struct Condition {
    /// Several peers have recently answered late.
    bool has_delays = false;
    /// There are delays, or most peers are late now. Silence is then weak evidence against a peer.
    bool is_suspect = false;
    /// The delays affect so many peers that the sender should reduce its load.
    bool is_congested = false;
  };

  /// The reference stays valid. Each loopback port counts as a machine.
  Peer& get_peer(const std::string& address);
  /// The result can be a few milliseconds old.
  Condition get_condition();

 private:
  Condition assess_peers() const;

  std::map<std::string, Peer> peers_;
  Condition condition_;
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace evac
