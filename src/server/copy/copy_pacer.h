#pragma once

#include <limits>

#include "runtime/signal.h"

namespace evac {

/// Returns the blocks of one batch of an unthrottled copy to a disk.
size_t get_maximum_batch_size(bool is_rotational);

/// Spaces the throttled copy batches of one shard, whose disks share a thread and a network link.
/// Batches start in the order of their tickets.
class CopyPacer {
 public:
  /// The position of one batch in the queue.
  class Ticket : public ListHook {
   public:
    explicit Ticket(CopyPacer& pacer) : pacer_(pacer) {}
    Ticket(const Ticket&) = delete;
    ~Ticket();

    /// Returns true once the batch may start, and false at `deadline`. The position is kept for
    /// the next call.
    Task<bool> wait_for_turn(TimePoint deadline);

   private:
    friend CopyPacer;

    CopyPacer& pacer_;
    Signal advanced_;
  };

  /// Delays the next batch. Call it as soon as a ticket's turn has come.
  void record_batch(size_t byte_count);
  /// The shard may receive `disk_bytes_per_second` for each of its `disk_count` target disks.
  void set_rate(double disk_bytes_per_second, size_t disk_count);
  /// Returns the blocks of one throttled batch. Clients notice many small batches less than few
  /// large ones, so it shrinks with the rate.
  size_t get_batch_size(bool is_rotational) const;

 private:
  void repay_debt();
  void notify_first_ticket();

  double bytes_per_second_ = std::numeric_limits<double>::infinity();
  /// The latest rate for each disk, other than 0.
  double disk_bytes_per_second_ = std::numeric_limits<double>::infinity();
  /// Bytes that have been copied ahead of the rate, as of `debt_time_`.
  double debt_ = 0;
  TimePoint debt_time_;
  IntrusiveList<Ticket> tickets_;
};

}  // namespace evac
