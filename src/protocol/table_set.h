#pragma once

#include <map>

#include "map/synchronization_quorum.h"
#include "protocol/replica_round.h"

namespace evac {

/// The version tables that the replicas of one extent returned in one round.
class TableSet {
 public:
  struct Table {
    /// Returns the state of a block in the layers up to `limit`, which is zeros at the floor if the
    /// table does not list it.
    BlockInfo get_block(uint32_t index, Layer limit = kHeadLimit) const;
    std::optional<BlockInfo> find_record(uint32_t index, Layer limit = kHeadLimit) const;
    /// Returns the position of that record in `response.blocks`, or kNoPosition.
    uint32_t find_position(uint32_t index, Layer limit) const;

    GetTableRequest::Response response;
    /// Maps a block index to the position of its head in `response.blocks`.
    boost::unordered_flat_map<uint32_t, uint32_t> positions;
    /// By position, that of the block's previous record. Empty if no block has several.
    std::vector<uint32_t> previous_positions;
  };
  using LimitList = boost::container::small_vector<Layer, 4>;

  static constexpr uint32_t kNoPosition = UINT32_MAX;

  /// Sends `request` to each of `disks`. This object must outlive the round's requests.
  void request_tables(ReplicaRound& round, const DiskList& disks, const GetTableRequest& request);
  void add_table(DiskId disk, GetTableRequest::Response response);

  /// Makes the tables report no fenced version that is disproved
  /// (SynchronizationQuorum::is_disproved). Returns those blocks of `disk`. Precondition: the
  /// responses suffice for a synchronization.
  std::vector<BlockInfo> erase_disproved_blocks(const ExtentEntry& entry, DiskId disk);
  /// Returns a member with a fenced version that is ambiguous
  /// (SynchronizationQuorum::is_ambiguous), or DiskId::none.
  DiskId find_ambiguous_member(const ExtentEntry& entry) const;

  const std::map<DiskId, Table>& get_tables() const { return tables_; }
  /// Returns, in ascending order, the indices that any table lists.
  std::vector<uint32_t> get_written_indices() const;
  /// Likewise those for which a table has a promise.
  std::vector<uint32_t> get_promised_indices() const;
  std::vector<uint32_t> get_written_or_promised_indices() const;
  Version get_highest_floor() const;
  /// Returns the latest layers that a table with retained records has reported.
  const VolumeLayers& get_layers() const { return layers_; }
  /// A view at this revision has the layers of every member that has responded, or later ones.
  Revision get_layers_revision() const { return layers_revision_; }
  /// Returns, in ascending order, the limits at which the members must agree about a block: the
  /// lowest one that a snapshot can have for each layer in which a table has a record.
  LimitList list_limits(uint32_t index) const;
  /// True if a table has a record of the block outside Layer::base.
  bool has_layers(uint32_t index) const;
  /// Returns the answers about one block.
  SynchronizationQuorum get_quorum(const ExtentEntry& entry, uint32_t index = 0,
                                   Layer limit = kHeadLimit) const;
  /// Returns the answers about the blocks that are neither written nor promised. They have version
  /// 0, because a version floor only replaces saved zeros.
  Quorum get_hole_quorum(const ExtentEntry& entry) const;
  /// Returns the request for the blocks in which the replicas can differ, have a promise or are
  /// corrupt, or nothing if there are none. Every other block has one version on all of them, and
  /// with `includes_retained` the same records. Precondition: the tables have their range digests.
  std::optional<GetTableRequest> make_comparison_request(bool includes_retained) const;

 private:
  /// Returns the generation that every member of `current` knew when it made its table. A write of
  /// that generation can be acknowledged although a table lacks it.
  Generation get_common_generation(const ExtentEntry& entry) const;
  /// Returns the answers at the lowest limit that can select `record`, which `table` lists. Returns
  /// nothing if its version is not fenced by `generation`, or if no limit selects it.
  std::optional<SynchronizationQuorum> find_fenced_quorum(const ExtentEntry& entry,
                                                          const Table& table,
                                                          const BlockInfo& record,
                                                          Generation generation) const;

  std::map<DiskId, Table> tables_;
  VolumeLayers layers_;
  Revision layers_revision_ = Revision::none;
  bool has_layered_record_ = false;
};

}  // namespace evac
