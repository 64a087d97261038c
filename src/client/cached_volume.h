#pragma once

#include "client/block_register.h"

namespace evac {

/// What one VolumeClient knows about a volume. It outlives the volume's sessions, so that a later
/// open needs no controller.
class CachedVolume {
 public:
  class Observer : public ListHook {
   public:
    virtual ~Observer() = default;
    virtual void observe_record(const VolumeRecord& record) = 0;
  };

  CachedVolume(ClientContext& context, const ClusterRecord& cluster, VolumeRecord record)
      : record_(std::move(record)), blocks_(context, record_.id, VolumeLayout(cluster, record_)) {}

  const VolumeRecord& get_record() const { return record_; }
  Revision get_revision() const { return revision_; }
  BlockRegister& get_blocks() { return blocks_; }

  void add_observer(Observer& observer) { observers_.push_back(observer); }
  /// Stores `record` unless a later one is known, and passes the latest to every observer.
  void update_record(const VolumeRecord& record, Revision revision) {
    if (revision >= revision_) {
      if (record.size_bytes != record_.size_bytes) blocks_.get_cache().require_revision(revision);
      record_ = record;
      revision_ = revision;
    }
    for (Observer& observer : observers_) observer.observe_record(record_);
  }
  void raise_size(uint64_t size_bytes) {
    record_.size_bytes = std::max(record_.size_bytes, size_bytes);
  }

  /// Records that a session of this client has ended, and that none of its writes is in progress or
  /// has an unknown outcome.
  void record_completed_activation(Uuid activation_id) { completed_activation_id_ = activation_id; }
  /// True if a write of the record's generation can still change a block.
  bool has_writer() const {
    return record_.sessions.writer && !has_activation(record_, completed_activation_id_);
  }

 private:
  VolumeRecord record_;
  Revision revision_ = Revision::none;
  BlockRegister blocks_;
  Uuid completed_activation_id_;
  IntrusiveList<Observer> observers_;
};

}  // namespace evac
