#pragma once

#include "client/cached_volume.h"

namespace evac {

/// Assigns the layers of one session's writes, and reports to the controllers when a pending
/// snapshot has all of its writes; see docs/design/snapshot-creation.md.
class LayerTracker {
 public:
  /// Succeeds once the cached record has a generation above its argument.
  using BarrierFunction = std::function<Task<Result<void>>(Generation)>;

  LayerTracker(ControllerClient& controllers, CachedVolume& volume, BarrierFunction end_generation)
      : controllers_(controllers), volume_(volume), end_generation_(std::move(end_generation)) {}

  /// Call it after each change of the cached record.
  void observe_record(Uuid activation_id);

  /// True while the session holds new writes, because the other writers of its group may still
  /// send in their former layers.
  bool is_paused() const { return attempt_ && attempt_->awaits_group && !attempt_->has_expired; }
  /// Completes once `is_paused` is false, at the latest after the attempt's pause timeout.
  Task<void> wait_until_resumed();

  /// Returns the layer of a write that the session sends for the first time in its generation.
  /// Preconditions: the session is writing, and not paused.
  Layer start_write();
  /// `unknown_generation` is that of the write if its outcome is unknown, and otherwise none.
  void end_write(Layer layer, Generation unknown_generation = Generation::none);
  /// True if a write of the record's generation has ended with an unknown outcome, even if a later
  /// one has replaced it.
  bool has_unknown_write() const { return unknown_generation_ >= volume_.get_record().generation; }

 private:
  /// The creation of a snapshot that waits for this session.
  struct Attempt {
    Uuid activation_id;
    Generation generation = Generation::none;
    Layer layer = Layer::base;
    bool awaits_group = false;
    /// Set when the first write is held.
    std::optional<TimePoint> pause_end_time;
    bool has_expired = false;
  };

  WriterProgress get_progress() const;
  Task<void> report_progress();

  ControllerClient& controllers_;
  CachedVolume& volume_;
  BarrierFunction end_generation_;
  std::optional<Attempt> attempt_;
  /// The number of writes in progress in each layer, in ascending order. Only the last can be 0.
  std::vector<std::pair<Layer, size_t>> write_counts_;
  Generation unknown_generation_ = Generation::none;
  Signal changed_;
  TaskScope reporter_;
};

}  // namespace evac
