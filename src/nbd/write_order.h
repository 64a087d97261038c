#pragma once

#include <boost/icl/interval_map.hpp>
#include <boost/icl/interval_set.hpp>
#include <memory>

#include "client/volume.h"
#include "nbd/peer_probe.h"
#include "protocol/ownership_messages.h"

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

  explicit WriteOrder(std::shared_ptr<Group> group = std::make_shared<Group>(),
                      ClientIdentity client = {});
  WriteOrder(const WriteOrder&) = delete;
  ~WriteOrder() { mark_requests_complete(); }

  void set_shutdown_check(std::function<bool()> check) { has_peer_shut_down_ = std::move(check); }
  PeerProbe& get_peer_probe() { return peer_probe_; }

  /// Runs `write` to `volume` after the overlapping writes that other connections have begun. Fails
  /// instead if the client can have closed this connection before it sent one of those.
  Task<Result<void>> run_write(Volume& volume, uint64_t offset, uint64_t length,
                               Task<Result<void>> write);
  /// Takes note of a write that the peer sent before it shut down, and that waits for memory.
  void record_deferred_write(uint64_t offset, uint64_t length) {
    deferred_writes_.add(Range::right_open(offset, offset + length));
  }
  /// True if a closed connection of the client can still write to the range.
  bool has_closed_writer(uint64_t offset, uint64_t length) const {
    return !list_closed_siblings(Range::right_open(offset, offset + length)).empty();
  }
  /// Waits for the requests of those connections.
  Task<void> wait_for_closed_writers(uint64_t offset, uint64_t length) {
    return wait_for_closed_siblings(Range::right_open(offset, offset + length));
  }
  /// A closed socket receives no reply, so this passes the error of a dropped write to the client's
  /// other connections. Precondition: all requests of this connection have completed.
  void report_dropped_write();
  /// Returns such an error of another connection, once. It first waits for the requests of the
  /// client's connections whose peer has shut down, unless this connection is one of them.
  Task<Result<void>> take_reported_error();

 private:
  using MarkMap = boost::icl::interval_map<uint64_t, PeerProbe::Mark, boost::icl::partial_absorber,
                                           std::less, boost::icl::inplace_max>;
  using Range = MarkMap::interval_type;
  struct ActiveWrite : ListHook {
    Range range;
    uint64_t sequence_number = 0;
    Signal ended;
  };
  /// Shared with its waiters, which can outlive the connection.
  struct Completion {
    bool is_complete = false;
    Signal completed;
  };

  bool is_sibling(const WriteOrder& other) const {
    return &other != this && other.client_ == client_;
  }
  /// With `range`, only those that have a write to it. Empty if this connection is closed too.
  std::vector<std::shared_ptr<Completion>> list_closed_siblings(std::optional<Range> range) const;
  Task<void> wait_for_closed_siblings(std::optional<Range> range);
  bool has_write(Range range) const;
  void mark_requests_complete();
  /// Returns an earlier write of another connection that overlaps `write`, or null.
  ActiveWrite* find_predecessor(const ActiveWrite& write) const;
  void record_foreign_write(Range range);
  PeerProbe::Mark find_latest_foreign_write(Range range) const;

  std::shared_ptr<Group> group_;
  ClientIdentity client_;
  PeerProbe peer_probe_;
  IntrusiveList<ActiveWrite> active_writes_;
  boost::icl::interval_set<uint64_t> deferred_writes_;
  /// When another connection last began to write each range.
  MarkMap foreign_writes_;
  /// When the first write was ready to start; for a shared volume, the latest.
  PeerProbe::Mark start_mark_ = 0;
  Result<void> dropped_write_error_;
  Result<void> reported_error_;
  std::function<bool()> has_peer_shut_down_ = [] { return false; };
  std::shared_ptr<Completion> completion_ = std::make_shared<Completion>();
};

}  // namespace evac::nbd
