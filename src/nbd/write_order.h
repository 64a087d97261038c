#pragma once

#include <algorithm>
#include <boost/icl/interval_map.hpp>
#include <boost/icl/interval_set.hpp>
#include <memory>

#include "client/volume.h"
#include "nbd/peer_probe.h"
#include "protocol/ownership_messages.h"
#include "runtime/task_scope.h"

namespace evac::nbd {

/// Orders the writes of one connection against those of the other connections in its group, so that
/// an abandoned write never follows a later request; see "Abandoned requests" in docs/guide/nbd.md.
class WriteOrder : public ListHook {
 public:
  /// The connections of one writer, which are on one thread.
  struct Group {
    IntrusiveList<WriteOrder> connections;
    uint64_t request_count = 0;
  };

  explicit WriteOrder(std::shared_ptr<Group> group = std::make_shared<Group>(),
                      ClientIdentity client = {});
  WriteOrder(const WriteOrder&) = delete;
  ~WriteOrder() { complete_writes({}); }

  void set_shutdown_check(std::function<bool()> check) { has_peer_shut_down_ = std::move(check); }
  PeerProbe& get_peer_probe() { return peer_probe_; }

  /// True if a write to an ordinary volume has all its proofs, and has not ended.
  bool has_proven_write() const {
    return std::ranges::any_of(active_writes_, &ActiveWrite::is_proven);
  }

  /// Runs `write` to `volume` after the overlapping writes that other connections have begun. Fails
  /// instead if the client can have closed this connection before it sent one of those. A shared
  /// volume orders its writes itself, with `WriteGate::probe_peer`.
  Task<Result<void>> run_write(Volume& volume, uint64_t offset, uint64_t length,
                               Task<Result<void>> write);
  /// Precedes a read. On an ordinary volume, waits for each overlapping write of the client's other
  /// connections until it ends, or its socket is known to have been open after the call. Their
  /// later writes to the range first probe their socket.
  Task<void> order_read(const Volume& volume, uint64_t offset, uint64_t length);
  /// Takes note of a write that the peer sent before it shut down, and that waits for memory.
  void record_deferred_write(uint64_t offset, uint64_t length) {
    deferred_writes_.add(Range::right_open(offset, offset + length));
  }
  /// Takes note that every write of the connection has begun or is deferred.
  void record_input_end();
  /// True if a closed connection of the client can still write to the range. Precondition:
  /// `order_read` has completed.
  bool has_closed_writer(uint64_t offset, uint64_t length) const {
    return !list_closed_siblings(Range::right_open(offset, offset + length)).empty();
  }
  /// Waits for the writes of those connections.
  Task<void> wait_for_closed_writers(uint64_t offset, uint64_t length) {
    return wait_for_closed_siblings(Range::right_open(offset, offset + length));
  }
  /// Takes note that the connection's last write has ended. A closed socket receives no reply, so
  /// this passes `undelivered_error` to the client's other connections.
  void complete_writes(const Result<void>& undelivered_error);
  /// Returns such an error of another connection, once. It first waits for the writes of the
  /// client's connections whose peer has shut down, unless this connection is one of them.
  Task<Result<void>> take_reported_error();

 private:
  using MarkMap = boost::icl::interval_map<uint64_t, PeerProbe::Mark, boost::icl::partial_absorber,
                                           std::less, boost::icl::inplace_max>;
  using Range = MarkMap::interval_type;
  struct ActiveWrite : ListHook {
    Range range;
    uint64_t sequence_number = 0;
    /// It is past the point at which it looks for the reads of other connections.
    bool precedes_reads = false;
    bool is_proven = false;
    /// Also notified when `confirmed_read_number_` rises.
    Signal ended;
  };
  /// Shared with its waiters, which can outlive the connection.
  struct Completion {
    bool has_input_ended = false;
    bool is_complete = false;
    Signal changed;
  };

  bool is_sibling(const WriteOrder& other) const {
    return &other != this && other.client_ == client_;
  }
  /// With `range`, only those that have a write to it. Empty if this connection is closed too.
  std::vector<std::shared_ptr<Completion>> list_closed_siblings(std::optional<Range> range) const;
  Task<void> wait_for_closed_siblings(std::optional<Range> range);
  bool has_write(Range range) const;
  /// Returns an earlier write of another connection that overlaps `write`, or null.
  ActiveWrite* find_predecessor(const ActiveWrite& write) const;
  /// Returns a write for which a sibling's read of `range` with `sequence_number` waits, or null.
  ActiveWrite* find_unconfirmed_write(Range range, uint64_t sequence_number);
  Task<void> confirm_open_for_read(uint64_t sequence_number);
  void record_foreign_request(MarkMap& marks, Range range);
  static PeerProbe::Mark find_latest_mark(const MarkMap& marks, Range range);

  std::shared_ptr<Group> group_;
  ClientIdentity client_;
  PeerProbe peer_probe_;
  IntrusiveList<ActiveWrite> active_writes_;
  boost::icl::interval_set<uint64_t> deferred_writes_;
  /// When another connection last began to write each range.
  MarkMap foreign_writes_;
  /// When a sibling last began to read each range, since the first write.
  MarkMap foreign_reads_;
  /// The socket was open after the siblings' reads up to this sequence number had begun.
  uint64_t confirmed_read_number_ = 0;
  /// When the first write was ready to start.
  PeerProbe::Mark start_mark_ = 0;
  Result<void> reported_error_;
  std::function<bool()> has_peer_shut_down_ = [] { return false; };
  std::shared_ptr<Completion> completion_ = std::make_shared<Completion>();
  TaskScope read_probes_;
};

}  // namespace evac::nbd
