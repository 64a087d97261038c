#pragma once

#include <list>

#include "disk/engine/log/logged_writes.h"
#include "disk/engine/log/write_log.h"
#include "disk/engine/metadata.h"

namespace evac::store {

/// The rings to which one disk is bound. A stream is listed by its ring before the journal names
/// it, takes frames only while that record is durable, and is named until its frames are destaged.
class LogBindings {
 public:
  enum class State : uint8_t {
    /// The ring has yet to list the stream.
    listing,
    /// The journal names it, durably from `position` on.
    bound,
    /// It takes no further frame.
    leaving,
    /// The journal omits it, durably from `position` on.
    unbound,
  };

  struct Binding {
    bool can_unbind() const { return state == State::leaving && sent_end <= first_frame; }

    std::shared_ptr<RingHandle> ring;
    uint64_t stream = 0;
    State state = State::listing;
    JournalPosition position = 0;
    /// The stream's replay position, as appended.
    uint64_t first_frame = 0;
    /// One more than the highest frame number that was sent, and that was acknowledged.
    uint64_t sent_end = 0;
    uint64_t acknowledged_end = 0;
  };

  /// Keeps the streams that the journal names needed, until the next change of the bindings.
  LogBindings(const Layout& layout, Metadata& metadata, const LoggedWrites& writes, WriteLog* log);
  LogBindings(const LogBindings&) = delete;
  ~LogBindings();

  /// Divides the journal's bindings into `missing` and the replayed ones, which stay until
  /// commit_positions. `positions` are the ends of their streams.
  void start_replay(std::vector<LogBinding> missing, std::vector<StreamPosition> positions);
  /// True until the journal has all replayed frames, and no longer names their streams.
  bool is_replaying() const { return !replayed_bindings_.empty(); }
  bool has_missing_ring() const { return !missing_bindings_.empty(); }
  std::vector<Uuid> list_missing_hosts() const;
  /// True if another opening could fetch a missing ring now.
  bool has_late_ring() const;
  /// Appends a position without the missing rings, so that no opening replays them.
  void abandon_missing_rings();

  size_t get_count() const { return bindings_.size(); }
  Binding* find_binding(uint64_t stream);
  /// Returns the binding for the next frames, or null.
  Binding* select_binding();
  /// Binds to the selected rings if `is_writing`, and leaves all others.
  void update_bindings(bool is_writing);
  /// True if a ring is filling, or if one with unreleased frames has failed.
  bool needs_destaging() const;
  bool has_full_ring() const;
  /// Commits replay positions that pass the resolved frames, and releases those frames
  /// in their rings. Returns the position of the disk. While is_replaying, all must be resolved.
  Task<Result<uint64_t>> commit_positions();
  /// Tells the rings which streams to list.
  void publish_streams() const;
  std::vector<StreamPosition> list_acknowledged_positions() const;

 private:
  /// Appends the replay position `first_frame` with the present bindings.
  JournalPosition append_position(uint64_t first_frame);
  /// Leaves the appended records to the commit of a destaging round, if one will follow.
  void schedule_commit();
  Task<Result<void>> end_replay();
  bool is_active(const Binding& binding) const;
  uint64_t get_first_frame() const { return metadata_.get_log_state().position.first_frame; }
  Task<void> bind_stream(std::shared_ptr<RingHandle> ring, uint64_t stream);
  void erase_binding(uint64_t stream);

  const Layout& layout_;
  Metadata& metadata_;
  const LoggedWrites& writes_;
  /// Null if the store has no write log.
  WriteLog* log_;
  std::list<Binding> bindings_;
  /// These are from before the opening. Until both kinds have ended, the disk binds to no ring.
  std::vector<LogBinding> missing_bindings_;
  std::vector<LogBinding> replayed_bindings_;
  std::vector<StreamPosition> replayed_positions_;
  /// The record that omits the replayed bindings, once it is appended.
  std::optional<JournalPosition> replay_end_position_;
  TaskScope tasks_;
};

}  // namespace evac::store
