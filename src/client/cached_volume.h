#pragma once

#include "client/block_register.h"
#include "client/volume_limiter.h"

namespace evac {

/// What one VolumeClient knows about a volume. It outlives the volume's sessions, so that a later
/// open can read without a controller.
class CachedVolume {
 public:
  class Observer : public ListHook {
   public:
    virtual ~Observer() = default;
    virtual void observe_record(const VolumeRecord& record) = 0;
  };

  CachedVolume(ClientContext& context, const ClusterRecord& cluster, VolumeRecord record)
      : record_(std::move(record)),
        blocks_(context, record_.id, VolumeLayout(cluster, record_)),
        limiter_(context.controllers.get_connections().size(),
                 [this, &context, id = record_.id](
                     size_t index, LimitFractions demand) -> Task<Result<LimitFractions>> {
                   const ShareLimitsRequest request{id, demand, limiter_.is_background()};
                   co_return co_await context.controllers.get_connections()[index]->call(request);
                 }) {
    limiter_.set_limits(record_.settings.limits);
    blocks_.get_retrier().follow_layers(record_.layers);
  }

  const VolumeRecord& get_record() const { return record_; }
  Revision get_revision() const { return revision_; }
  BlockRegister& get_blocks() { return blocks_; }
  VolumeLimiter& get_limiter() { return limiter_; }

  void add_observer(Observer& observer) { observers_.push_back(observer); }
  /// Stores `record` unless a later one is known, and passes the latest to every observer.
  void update_record(const VolumeRecord& record, Revision revision) {
    if (revision >= revision_) {
      if (record.size_bytes != record_.size_bytes) blocks_.get_cache().require_revision(revision);
      record_ = record;
      revision_ = revision;
      limiter_.set_limits(record_.settings.limits);
    }
    for (Observer& observer : observers_) observer.observe_record(record_);
  }
  void raise_size(uint64_t size_bytes) {
    record_.size_bytes = std::max(record_.size_bytes, size_bytes);
  }

 private:
  VolumeRecord record_;
  Revision revision_ = Revision::none;
  BlockRegister blocks_;
  VolumeLimiter limiter_;
  IntrusiveList<Observer> observers_;
};

}  // namespace evac
