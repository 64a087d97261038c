#pragma once

#include <deque>

#include "disk/engine/log/ring_scan.h"
#include "disk/engine/log/write_log.h"

namespace evac::store {

class SlotAllocator;

/// A smaller ring holds less than a burst of writes. None waits for its batches or its space.
inline constexpr uint64_t kMinimumQueueingRingSize = 96;

/// Returns free slots for the ring of a store that has none, or nothing if it gets no ring.
std::optional<SlotRange> plan_ring(const Layout& layout, const SlotAllocator& allocator,
                                   bool is_rotational, const WriteLogOptions& options);

/// The ring of one host. Other stores call it through its RingHandle. Invariants:
///
/// - A request starts when the previous one is durable, and so is the mark of that one.
/// - A frame is overwritten only after its disk has released it, or its copy has been marked.
/// - An opening continues the ring with its retained frames, so no disk has to replay them first.
///   A lost ring stays unchanged while a disk needs one of its frames, and then starts anew.
class LogRing {
 public:
  /// `is_new` skips the scan of a ring that was never written.
  LogRing(const Layout& layout, IoScheduler& scheduler, WriteLog& log, bool is_new);
  LogRing(const LogRing&) = delete;
  ~LogRing();

  RingHandle& get_handle() const { return *handle_; }
  void add_statistics(LogStatistics& statistics) const;

  /// Succeeds once a durable header lists `stream`. It is listed while WriteLog::is_stream_needed.
  void open_stream(uint64_t stream, Promise<void> promise);
  /// Succeeds once `blocks` are marked. After an error, any of them can be stored.
  void append_blocks(uint64_t stream, std::vector<LoggedBlock> blocks, Promise<void> promise);
  /// The journal of the stream's disk no longer replays the frames below `end_number`.
  void release_frames(uint64_t stream, uint64_t end_number);
  /// Returns the unreleased frames of a stream whose disk is opening.
  void fetch_stream(uint64_t stream, Promise<RecoveredStream> promise);

 private:
  struct Entry {
    LoggedBlock logged;
    /// 0 until the frame is sent.
    uint64_t sequence = 0;
    /// The minimum for a frame that the opening has found.
    TimePoint arrival_time = TimePoint::min();
  };
  /// The entries by frame number.
  using Stream = std::map<uint64_t, Entry>;
  struct FrameId {
    uint64_t stream = 0;
    uint64_t number = 0;
  };
  struct QueuedFrame {
    FrameId id;
    TimePoint arrival_time;
    /// Only the last frame of a call has one.
    Promise<void> promise;
  };
  struct Request {
    uint64_t start = 0;
    bool is_relocation = false;
    std::vector<FrameIdentity> identities;
    /// Those of its frames, which succeed with the next request.
    std::vector<Promise<void>> promises;
    /// Those of open_stream, which succeed with this request.
    std::vector<Promise<void>> listing_promises;
  };

  Task<void> run_ring(bool is_new);
  Task<RingContents> read_contents(bool is_new);
  /// Enters the streams and frames of `contents`, as if they had just been appended.
  void restore_frames(const RingContents& contents);
  Task<void> resume_ring(RingContents contents);
  Task<void> restart_ring(RingContents contents);
  Task<void> write_mark();
  Task<void> format_frames(const std::vector<bool>& has_valid_header);
  Task<void> run_requests();
  Task<void> run_monitor();
  /// Returns the minimum time between two requests with frames. The host serves others meanwhile.
  Duration get_batch_interval() const;

  Entry* find_entry(FrameId id);
  bool has_frames() const { return !pins_.empty(); }
  uint64_t get_first_retained() const {
    return pins_.empty() ? next_sequence_ : pins_.begin()->first;
  }
  uint64_t get_free_count() const { return get_first_retained() + size_ - next_sequence_; }
  void publish_fill_level();
  /// True if the ring is full, and appending its oldest frames again would make room. So a disk
  /// that cannot destage delays no other disk. Overdue frames are moved from a half-full ring.
  bool can_relocate();
  /// True if frames wait although the marks of relocations have used up the spare frames. The
  /// oldest frame can belong to the waiting write, and then is never released.
  bool is_exhausted();
  bool has_work();
  /// Moves up to `frame_limit` frames into `current_`, and returns the pages of that request.
  std::vector<Buffer> start_request(uint64_t frame_limit);
  /// These retry until the write succeeds. Precondition: `stream` is acquired.
  Task<void> write_request(IoStream& stream, std::vector<Buffer> pages);
  Task<void> write_pages(IoStream& stream, uint64_t sequence, std::vector<Buffer> pages);
  void complete_request();
  void erase_unneeded_streams();
  /// Fails all waiting calls, and refuses further ones until the ring has rested.
  void stall_ring(TimePoint start_time);

  const Layout& layout_;
  IoScheduler& scheduler_;
  WriteLog& log_;
  const WriteLogOptions& options_ = log_.get_options();
  const uint64_t size_;
  /// The frames that only marks and relocations may take.
  const uint64_t spare_count_;
  const std::shared_ptr<RingHandle> handle_;
  RingState state_ = RingState::starting;

  /// Acknowledged frames of `streams_` can be missing.
  bool is_lost_ = false;
  std::map<uint64_t, Stream> streams_;
  /// The frames that must not be overwritten, by sequence.
  std::map<uint64_t, FrameId> pins_;
  std::deque<QueuedFrame> queue_;
  std::vector<Promise<void>> listing_promises_;
  uint64_t next_sequence_ = 0;
  Request current_;
  Request previous_;
  /// Set from the wait for the device until the request is durable.
  std::optional<TimePoint> request_time_;
  TimePoint stall_time_;
  TimePoint rest_end_time_;
  uint64_t written_bytes_ = 0;
  Signal changed_;
  Signal scanned_;
  TaskScope tasks_;
};

}  // namespace evac::store
