#pragma once

#include <map>

#include "net/rpc/peer_monitor.h"
#include "runtime/signal.h"

namespace evac {

/// Limits the blocks that a client has in flight. Further attempts wait here instead of in the
/// network, where they would delay keepalives and the traffic of other clients.
///
/// The limit grows while attempts are fast, returns to kBaseLimit while they are slow, and falls
/// below that only while the link is congested or disks refuse attempts. See
/// journal/client-overload.md.
///
/// Volumes are served in turn. One alone can use the whole limit, and several a quarter more. Each
/// may hold at most four times what is left of that, so a volume with few requests finds room.
class AttemptLimiter {
 public:
  static constexpr size_t kMinimumLimit = 8;
  static constexpr size_t kBaseLimit = 64;
  /// Ranges on hard disks need it. Single blocks gained no throughput above 256.
  static constexpr size_t kMaximumLimit = 512;

  class Share;
  struct Releaser {
    void operator()(Share* share) const;
    size_t block_count;
  };
  using Permit = std::unique_ptr<Share, Releaser>;

  /// The attempts of one volume. It must outlive their permits.
  class Share : public ListHook {
   public:
    explicit Share(AttemptLimiter& limiter) : limiter_(limiter) {}
    Share(const Share&) = delete;

    /// Serves the lowest `sequence_number` first, so that a retry does not wait for a backlog
    /// again.
    Task<Permit> acquire_permit(size_t block_count, uint64_t sequence_number);
    bool must_wait(size_t block_count) const {
      return has_waiting_attempts() || !can_grant(block_count);
    }
    bool has_waiting_attempts() const { return !requests_.empty(); }
    /// Call it for a successful attempt, before its permit is released.
    void record_latency(size_t block_count, Duration latency) {
      limiter_.record_latency(block_count, latency);
    }
    /// Call it for an attempt that a disk has refused with ErrorCode::overloaded.
    void record_overload(TimePoint start_time) { limiter_.decrease_limit(start_time); }

   private:
    friend AttemptLimiter;
    struct Request {
      /// 0 once the request is granted.
      size_t block_count = 0;
      Permit permit;
      Signal granted;
    };

    bool can_grant(size_t block_count) const;
    Permit grant_permit(size_t block_count);

    AttemptLimiter& limiter_;
    size_t used_count_ = 0;
    std::multimap<uint64_t, Request*> requests_;
  };

  explicit AttemptLimiter(PeerMonitor& peers) : peers_(peers) {}

  /// Returns the recent peak of the mean latency, counted only while many attempts are in flight.
  Duration get_saturated_latency() const { return saturation_.get_peak_delay().value_or(0s); }
  size_t get_limit() const { return static_cast<size_t>(limit_); }

 private:
  void record_latency(size_t block_count, Duration latency);
  /// Halves the limit because of an attempt that began at `start_time`.
  void decrease_limit(TimePoint start_time);
  bool has_capacity() const;
  void grant_waiting_requests();

  PeerMonitor& peers_;
  size_t used_count_ = 0;
  /// The shares that have requests, least recently served first.
  IntrusiveList<Share> waiting_shares_;
  Duration saturated_latency_{};
  /// A connection that stalls takes all permits, which makes the last other attempts fast.
  PeerMonitor::Peer saturation_;
  double limit_ = kBaseLimit;
  TimePoint decrease_time_ = TimePoint::min();
};

}  // namespace evac
