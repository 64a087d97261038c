#pragma once

#include <deque>
#include <map>
#include <set>

#include "map/map_state.h"
#include "simulation/environment/simulator.h"
#include "simulation/scenario/block_content.h"
#include "simulation/scenario/linearizability.h"
#include "simulation/scenario/observed_store.h"

namespace evac::simulation {

struct BlockAddress {
  ExtentId extent;
  uint32_t index = 0;

  auto operator<=>(const BlockAddress&) const = default;
};

/// Checks, at every acknowledgement and after every step of a store or of the map, that the latest
/// acknowledged write of each block is durable on three disks that the map records.
///
/// A disk whose data the test itself destroys is *exempt*: it counts as a copy of whatever it has
/// ever held, even outside the map. With one exempt disk, two real copies thus remain.
class CopyMonitor : public StoreObserver {
 public:
  CopyMonitor(Simulator& simulator, const MapState& map) : simulator_(simulator), map_(map) {}

  /// The write `id`, which a client started at `start`, has just been acknowledged.
  void record_acknowledgement(BlockAddress address, WriteId id, Duration start);
  /// Returns the lowest version that a store has received with bytes of the write `id`.
  std::optional<Version> find_first_version(BlockAddress address, WriteId id) const;
  /// Checks that each write in `history`, of a shared volume, has a higher version than every write
  /// that had ended or reached a store before it started.
  Result<void> check_write_order(BlockAddress address, const std::deque<Operation>& history) const;
  /// From now on, three disks must hold `value` at `limit`, until remove_snapshot.
  void record_snapshot_block(BlockAddress address, Layer limit, const BlockValue& value);
  void remove_snapshot(VolumeId volume, Layer limit);
  void remove_volume(VolumeId volume);
  void check_all_blocks();
  /// Returns at the instant at which the first store receives a write to an ordinary volume.
  Task<BlockAddress> wait_for_new_write();
  Version get_durable_version(Uuid disk, BlockAddress address) const {
    return blocks_.contains(address) ? get_durable_version(disks_.at(disk), address) : Version{};
  }

  void exempt_disk(Uuid disk);
  /// Exempts a disk that opens as salvaged while it is bound to the ring of `host`, or is `host`.
  /// Only a rollback or damage, which `is_altered` names, can change its blocks without a salvage.
  void record_log_fault(Uuid host, bool is_altered) { faulty_log_hosts_[host] |= is_altered; }
  /// The next opening of `disk` counts as bound to `host`.
  void record_possible_replay(Uuid disk, Uuid host) { disks_[disk].possible_hosts.push_back(host); }
  /// From now on the disk holds nothing, unless a store opens it again.
  void record_data_loss(Uuid disk);
  /// True if every block has three copies without the exemptions.
  bool is_fully_replicated();
  /// Returns the blocks of `extent` whose highest version differs between its remaining members
  /// and its lost ones.
  std::vector<BlockAddress> list_diverged_blocks(ExtentId extent) const;
  void clear_exemptions();
  void force_reclamation(bool is_forced) { is_reclamation_forced_ = is_forced; }
  size_t get_floor_count() const { return floors_.size(); }
  std::vector<BlockStore*> list_open_stores() const;
  /// Returns an error if an open store holds space that the map does not account for.
  Result<void> check_space() const;

  void observe_open(BlockStore& store) override;
  void observe_close(BlockStore& store) override;
  void observe_write(ExtentId extent, const Block& block) override;
  void observe_version_change(ExtentId extent, uint32_t index, Version stored_version,
                              Version new_version) override;
  void observe_read(ExtentId extent, const Block& block) override;
  void observe_floor(ExtentId extent, Version floor) override;
  bool is_reclamation_forced() const override { return is_reclamation_forced_; }
  void observe_change(BlockStore& store, ExtentId extent) override;
  void observe_reservations(int count_change) override { reservation_count_ += count_change; }

 private:
  struct WrittenVersion {
    /// When a store first received the version.
    Duration time;
    BlockValue value{};
    /// When a higher version was first acknowledged.
    Duration superseded_time;
  };
  struct BlockRecord {
    std::map<Version, WrittenVersion> versions = {{Version{}, {0s, {}, Duration::max()}}};
    Version acknowledged_version;
    /// By limit.
    std::map<Layer, BlockValue> snapshot_values;
  };
  /// The contents of one block on one disk, by the lowest limit that reads them.
  using LayerValues = std::map<Layer, BlockValue>;
  struct DiskContents {
    /// Null while the disk is closed.
    BlockStore* store = nullptr;
    bool is_lost = false;
    std::vector<Uuid> possible_hosts;
    /// What the store reported when it was closed.
    std::map<BlockAddress, Version> closed_versions;
    std::map<BlockAddress, LayerValues> closed_values;
    /// Present while the disk is exempt: the highest versions that it has reported.
    std::optional<std::map<BlockAddress, Version>> exempt_versions;
    /// All contents that it has had while exempt.
    std::map<BlockAddress, std::set<LayerValues>> exempt_values;
  };

  static std::optional<Version> find_write_version(const BlockRecord& block, WriteId id,
                                                   Duration start);
  Version get_durable_version(const DiskContents& disk, BlockAddress address) const;
  LayerValues get_layer_values(const DiskContents& disk, BlockAddress address) const;
  bool is_floor(ExtentId extent, const Block& block) const {
    return block.data.empty() && floors_.contains({extent, block.version});
  }
  void record_version(BlockAddress address, Version version,
                      const std::optional<BlockValue>& value);
  void update_exempt_versions(DiskContents& disk);
  size_t count_copies(BlockAddress address, Version version, bool counts_exempt);
  /// An exempt disk that has held the contents counts as a copy if `counts_exempt` is set.
  size_t count_snapshot_copies(BlockAddress address, Layer limit, bool counts_exempt) const;
  Result<void> check_retained_versions(DiskId id, const BlockStore& store, ExtentId extent) const;
  void check_block(BlockAddress address, BlockRecord& block);

  Simulator& simulator_;
  const MapState& map_;
  std::map<BlockAddress, BlockRecord> blocks_;
  std::map<Uuid, DiskContents> disks_;
  /// The value is `is_altered`.
  std::map<Uuid, bool> faulty_log_hosts_;
  std::set<VolumeId> deleted_volumes_;
  std::set<std::pair<ExtentId, Version>> floors_;
  ProcessSignal write_received_;
  BlockAddress last_written_address_;
  bool is_reclamation_forced_ = false;
  int reservation_count_ = 0;
};

}  // namespace evac::simulation
