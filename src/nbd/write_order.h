#pragma once

#include <boost/icl/interval_set.hpp>
#include <functional>
#include <memory>

#include "base/result.h"
#include "runtime/signal.h"

namespace evac::nbd {

/// Orders the writes of one connection against those of the other connections in its group, so that
/// an abandoned write never follows a later one; see "Abandoned requests" in docs/nbd.md.
class WriteOrder : public ListHook {
 public:
  /// The connections of one writer, which are on one thread.
  struct Group {
    IntrusiveList<WriteOrder> connections;
    uint64_t write_count = 0;
  };
  /// Returns true if the client still had the connection open at some time after the call.
  using PeerProbe = std::function<Task<bool>()>;

  explicit WriteOrder(std::shared_ptr<Group> group = std::make_shared<Group>(),
                      bool is_volume_shared = false);
  WriteOrder(const WriteOrder&) = delete;

  /// Runs `write` after the overlapping writes that other connections have begun. Fails instead if
  /// the client can have closed this connection before it sent one of those. Precondition: no call
  /// continues after another has been cancelled.
  Task<Result<void>> run_write(uint64_t offset, uint64_t length, PeerProbe probe_peer,
                               Task<Result<void>> write);

 private:
  using RangeSet = boost::icl::interval_set<uint64_t>;
  struct ActiveWrite : ListHook {
    RangeSet::interval_type range;
    uint64_t sequence_number = 0;
    Signal ended;
  };

  /// Returns an earlier write of another connection that overlaps `write`, or null.
  ActiveWrite* find_predecessor(const ActiveWrite& write) const;
  /// Returns false if the peer has closed the connection before `probe_count` probes succeeded.
  Task<bool> complete_probes(uint64_t probe_count, const PeerProbe& probe_peer);
  void record_foreign_write(RangeSet::interval_type range);

  std::shared_ptr<Group> group_;
  bool is_volume_shared_;
  IntrusiveList<ActiveWrite> active_writes_;
  /// What other connections have written since the latest probe started.
  RangeSet unprobed_ranges_;
  /// What they wrote before that, until this probe succeeds.
  RangeSet probed_ranges_;
  uint64_t started_probe_count_ = 0;
  uint64_t successful_probe_count_ = 0;
  bool is_peer_closed_ = false;
  Signal probe_ended_;
};

}  // namespace evac::nbd
