#pragma once

#include <map>

#include "map/synchronization_quorum.h"
#include "protocol/replica_round.h"

namespace evac {

/// The version tables that the replicas of one extent returned in one round.
class TableSet {
 public:
  struct Table {
    /// Returns the state of a block, which is zeros at the floor if the table does not list it.
    BlockInfo get_block(uint32_t index) const;
    std::optional<BlockInfo> find_record(uint32_t index) const;

    GetTableRequest::Response response;
    /// Maps a block index to its position in `response.blocks`.
    boost::unordered_flat_map<uint32_t, uint32_t> positions;
  };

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
  /// Returns the answers about one block.
  SynchronizationQuorum get_quorum(const ExtentEntry& entry, uint32_t index = 0) const;
  /// Returns the answers about the blocks that are neither written nor promised. They have version
  /// 0, because a version floor only replaces saved zeros.
  Quorum get_hole_quorum(const ExtentEntry& entry) const;
  bool have_equal_digests() const;

 private:
  /// Returns the generation that every member of `current` knew when it made its table. A write of
  /// that generation can be acknowledged although a table lacks it.
  Generation get_common_generation(const ExtentEntry& entry) const;

  std::map<DiskId, Table> tables_;
};

}  // namespace evac
