#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "disk/engine/layer_store.h"
#include "protocol/shard_messages.h"
#include "runtime/signal.h"

namespace evac {

/// The fields of a VolumeRecord that say who may write.
struct VolumeOwnership {
  bool is_shared = false;
  Generation generation = Generation::none;
  std::string owner;
  std::vector<std::string> fenced_owners;
  /// The client of an activation that has not claimed, or empty.
  std::string activated_client;
  bool is_partial = false;
  bool is_growing = false;
};

/// A shard's view of the part of the map that is not specific to a disk.
class ShardView {
 public:
  const ClusterRecord& get_cluster() const { return cluster_; }
  const Settings& get_settings() const { return settings_; }
  Revision get_revision() const { return position_.revision; }
  HistoryPosition get_position() const { return position_; }
  /// When a controller last answered with a revision above the view's.
  TimePoint get_advance_time() const { return advance_time_; }
  /// Covers the volumes of all present and former replicas, except those of offered entries.
  const std::string* find_volume_name(VolumeId volume) const;
  /// Covers the same volumes, but only the records of present replicas follow the map.
  const VolumeOwnership* find_ownership(VolumeId volume) const;
  Generation get_generation(VolumeId volume) const;
  /// Like `get_generation`, without what requests have raised it to.
  Generation get_recorded_generation(VolumeId volume) const;
  /// True if the map says that every version below `get_generation` is decided and saved.
  bool is_settled(VolumeId volume) const;
  /// 0 if `find_ownership` returns null.
  uint64_t get_volume_size(VolumeId volume) const;
  /// For the volume of an offered entry, these can be earlier ones, or those of a new volume.
  const VolumeLayers& get_layers(VolumeId volume) const { return layers_->get_layers(volume); }
  /// See ReplicaStatus::layers_revision.
  Revision get_layers_revision(VolumeId volume) const;
  /// Follows the view.
  std::shared_ptr<const LayerTable> get_layer_table() const { return layers_; }
  /// Returns kMaximumExtentBlocks if the volume's layout is unknown, so that no copy omits a block.
  uint32_t get_extent_blocks(VolumeId volume) const;

  /// Returns the encoded record behind `find_ownership`, or the empty string.
  std::string get_volume_record(VolumeId volume) const;

  /// Forgets the volume's record, which can be outdated, except its layers and highest generation.
  void erase_volume(VolumeId volume);
  /// Takes `volume`, encoded as `record`, from the map or from a member of an offered entry.
  void adopt_volume(const VolumeRecord& volume, std::string record);
  void join_cluster(ClusterRecord cluster) { cluster_ = std::move(cluster); }
  /// Applies all of `update` except its revision, which `advance_revision` applies once the disks
  /// have their entries.
  void apply_records(const HeartbeatRequest::Response& update);
  void advance_revision(const HeartbeatRequest::Response& update);
  /// Raises the known generation of `volume` to at least `generation`, and returns it.
  Generation raise_generation(VolumeId volume, Generation generation);

  /// Waits briefly for the view to reach `target`, and returns whether it has.
  Task<bool> wait_for_revision(Revision target);
  /// Likewise for the head layer of `volume` to reach `layer`.
  Task<bool> wait_for_layer(VolumeId volume, Layer layer);
  /// The revision that the heartbeats ask for.
  Revision get_awaited_revision() const { return awaited_revision_; }
  /// Notified by `advance_revision`.
  Signal& get_advance_signal() { return advanced_; }
  /// Notifying it restarts the open heartbeats, because their requests are outdated.
  Signal& get_report_signal() { return report_changed_; }

 private:
  struct Generations {
    Generation highest = Generation::none;
    Generation recorded = Generation::none;
    Generation settled = Generation::none;
  };

  struct Sizes {
    uint64_t volume_bytes = 0;
    uint32_t extent_blocks = 0;
  };

  Generations find_generations(VolumeId volume) const;

  ClusterRecord cluster_;
  Settings settings_;
  HistoryPosition position_;
  Revision awaited_revision_ = Revision::none;
  TimePoint advance_time_;
  Signal advanced_;
  Signal report_changed_;
  boost::unordered_flat_map<VolumeId, Generations> generations_;
  boost::unordered_flat_map<VolumeId, VolumeOwnership> ownerships_;
  boost::unordered_flat_map<VolumeId, std::string> volume_names_;
  std::shared_ptr<LayerTable> layers_ = std::make_shared<LayerTable>();
  boost::unordered_flat_map<VolumeId, Revision> layers_revisions_;
  boost::unordered_flat_map<VolumeId, std::string> volume_records_;
  boost::unordered_flat_map<VolumeId, Sizes> volume_sizes_;
};

}  // namespace evac
