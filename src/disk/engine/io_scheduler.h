#pragma once

#include <array>

#include "disk/engine/block_store.h"
#include "runtime/signal.h"

namespace evac::store {

class IoScheduler;
struct JournalCommitTag {};

/// A sequence of device requests at one priority. It holds one of the device's queue entries from
/// acquire() until release() or destruction. A stream that is preempted between two requests
/// resumes before the other streams of its priority, so sequential transfers do not interleave.
class IoStream : public ListHook {
 public:
  IoStream(IoScheduler& scheduler, IoPriority priority)
      : scheduler_(scheduler), priority_(priority) {}
  /// A journal commit has the priority of a client. It does not count as client activity, because
  /// copies cause commits too.
  IoStream(IoScheduler& scheduler, JournalCommitTag /*tag*/)
      : scheduler_(scheduler), priority_(IoPriority::client), is_journal_commit_(true) {}
  IoStream(const IoStream&) = delete;
  ~IoStream() { release(); }

  /// Waits until the stream may send one request.
  Task<void> acquire();
  /// The next acquire() queues behind the waiting streams.
  void release();

  Task<Result<void>> read(uint64_t offset, Buffer destination);
  Task<Result<void>> write(uint64_t offset, std::vector<Buffer> buffers);

 private:
  friend IoScheduler;
  enum class State : uint8_t { idle, queued, granted };

  bool is_background() const { return priority_ != IoPriority::client; }

  IoScheduler& scheduler_;
  IoPriority priority_;
  bool is_journal_commit_ = false;
  State state_ = State::idle;
  /// Further requests for which a starved stream keeps its grant.
  uint32_t quantum_ = 0;
  /// The quantum also holds against clients.
  bool is_quantum_forced_ = false;
  Signal granted_;
};

/// Orders the requests to one device: strictly by IoPriority, with a floor share for starved
/// classes. See journal/io-scheduling.md for the measurements behind the constants.
class IoScheduler {
 public:
  explicit IoScheduler(Device& device);

  Device& get_device() const { return device_; }
  bool is_rotational() const { return device_.get_properties().is_rotational; }
  /// The number of slots that one request of a batch transfers.
  uint32_t get_piece_slots(IoPriority priority) const;
  /// The end of the last request.
  uint64_t get_head_offset() const { return head_offset_; }
  StoreStatistics get_statistics() const;
  void count_checksum_error() { ++faults_.checksum_errors; }

 private:
  friend IoStream;
  static constexpr size_t kPriorityCount = std::to_underlying(IoPriority::scrub) + 1;

  struct Queue {
    IntrusiveList<IoStream> streams;
    /// The later of the last grant and the time at which the queue became non-empty.
    TimePoint waiting_since;
  };

  /// A request that the device is executing.
  class Request : public ListHook {
   public:
    Request(IoScheduler& scheduler, IoPriority priority, uint64_t offset, uint64_t size);
    void record_completion() const;

    const TimePoint start_time = get_now();

   private:
    IoScheduler& scheduler_;
    uint64_t size_;
    bool is_sequential_;
  };

  bool has_waiting_client() const { return !queues_[0].streams.empty(); }
  /// True if background requests are small and sent one at a time, to bound the wait of clients.
  bool is_background_limited() const;
  void enqueue_stream(IoStream& stream);
  void remove_stream(IoStream& stream);
  void dispatch_streams();
  IoStream* select_stream();

  Device& device_;
  TimePoint client_activity_end_;
  std::array<Queue, kPriorityCount> queues_;
  uint32_t granted_count_ = 0;
  uint32_t granted_background_count_ = 0;
  uint32_t client_stream_count_ = 0;
  TimePoint last_background_grant_time_;

  IntrusiveList<Request> requests_;
  uint64_t head_offset_ = 0;
  bool was_last_request_from_client_ = false;
  Duration service_time_{};
  TimePoint last_completion_time_;
  ObservedFaults faults_;
};

}  // namespace evac::store
