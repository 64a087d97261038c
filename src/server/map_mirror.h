#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "disk/engine/block_store.h"
#include "map/entry_lineage.h"
#include "protocol/shard_messages.h"
#include "runtime/task_scope.h"
#include "server/freeing_proof.h"

namespace evac {

struct DiskInventory;

/// Keeps on one disk the records from which the map can be rebuilt, and the position in the map's
/// history that they stem from; see docs/reference/map-format.md.
class MapMirror {
 public:
  MapMirror(DiskId id, BlockStore& store);

  void detect_conflict(const HeartbeatRequest::Response& update, bool is_snapshot);
  /// True if the disk would serve the data of one volume as that of another, and so counts as
  /// failed.
  bool has_conflict() const { return has_conflict_; }
  /// Stores the records of `update`. Call it before the replicas act on the update, so that the
  /// position is durable before anything is freed. Returns a proof for each extent that the update
  /// takes from the disk. The `kept_extents` become unassigned instead.
  std::vector<FreeingProof> apply_update(const HeartbeatRequest::Response& update, bool is_snapshot,
                                         const std::set<ExtentId>& kept_extents);
  /// `update`, of the map at `revision`, adds the disk to an extent again. Returns nothing unless
  /// its entry includes the writes of the former membership.
  std::optional<FreeingProof> prove_rejoin(const ExtentUpdate& update, Revision revision) const;
  /// Records that an entry of the map at `revision` has made the disk a member of `extent`.
  void record_offer(ExtentId extent, Revision revision) { offer_revisions_[extent] = revision; }
  std::optional<ExtentEntry> find_stored_entry(ExtentId extent) const;
  /// Returns the epoch of the entry that the disk stores for `extent`, or Epoch::none.
  Epoch get_stored_epoch(ExtentId extent) const;
  /// True if the disk stores a record of `volume` that lists a snapshot.
  bool has_stored_snapshots(VolumeId volume) const;
  /// Completes when the entries of all transitions are durable.
  Task<Result<void>> commit_entries();
  /// Relates the entry of `update` to the data that the disk holds of the extent.
  Lineage find_lineage(const ExtentUpdate& update) const;
  const std::set<ExtentId>& get_extents() const { return extents_; }
  /// True if the disk keeps a copy of `extent` that it neither serves nor may free.
  bool is_unassigned(ExtentId extent) const { return unassigned_extents_.contains(extent); }
  /// Adds the disk's state to a heartbeat.
  void extend_heartbeat(HeartbeatRequest& request);
  /// Returns DiskReport::uncommitted_revision.
  Revision get_uncommitted_revision() const;
  UnstoredRecords list_unstored_records();

 private:
  /// Call it before the stored records of the volumes are replaced.
  void mark_unconfirmed_entries(std::span<const ExtentUpdate> updates);
  /// Returns true if `update` takes its extent from the disk.
  bool apply_extent(const ExtentUpdate& update);
  void apply_records(const RecordUpdate& update);
  bool keeps_volume_copy(const RecordCopy& copy);
  bool has_volume(VolumeId volume) const;
  /// Returns false if the disk does not store `value`.
  bool put_record(const std::string& key, const std::string& value);
  bool put_with_eviction(const std::string& key, const std::string& value);
  void store_position();
  Task<void> commit_urgent_records();

  DiskId id_;
  BlockStore& store_;
  /// Blocks without a record may have been freed before the journal was lost.
  bool was_salvaged_ = store_.is_salvaged();
  /// Those that the disk has a record or data of, or is a member of.
  std::set<ExtentId> extents_;
  /// The offered extents, which enter `extents_` with the first update of that revision.
  std::map<ExtentId, Revision> offer_revisions_;
  /// The part of `extents_` that no update has assigned to the disk.
  std::set<ExtentId> unassigned_extents_;
  /// The volumes whose stored record has a change that the map's rebuild has missed.
  std::set<VolumeId> missed_volumes_;
  /// The map keys of the stored revocations that the map lacks, and of the stored settings and disk
  /// records with a command that it lacks.
  std::set<std::string> missed_keys_;
  /// The map keys whose latest value the record space has refused.
  std::set<std::string> refused_keys_;
  /// The free record space at which `is_space_low_` was computed, unless a record was put since.
  std::optional<uint64_t> assessed_free_bytes_;
  bool is_space_low_ = false;
  /// The free record space after the latest such refusal.
  uint64_t refusal_free_bytes_ = 0;
  /// The revisions of the volumes' records that the disk is known to store. Each change of an
  /// extent repeats its volume's record for all disks of the shard.
  boost::unordered_flat_map<VolumeId, Revision> stored_volume_revisions_;
  /// The next update erases their records, so that data is never durable without its volume's.
  std::vector<VolumeId> emptied_volumes_;
  /// Where the next heartbeat continues in `unassigned_extents_`.
  ExtentId report_cursor_;
  /// The position of the update in progress, until it is stored.
  std::optional<HistoryPosition> unstored_position_;
  bool has_conflict_ = false;
  bool is_enabled_ = false;
  /// Every record of the view has been stored.
  bool is_complete_ = false;
  TimePoint next_snapshot_time_;
  std::optional<DiskGrouping> grouping_;
  /// A record has changed that an operator or owner may rely on at once.
  bool is_commit_urgent_ = false;
  /// The first updates with such a record in the running commit, and in the next one.
  Revision committing_revision_ = Revision::none;
  Revision queued_revision_ = Revision::none;
  /// The entries of transitions that have been stored, and those of them known to be durable.
  uint64_t stored_transition_count_ = 0;
  uint64_t durable_transition_count_ = 0;
  TaskScope committer_;
};

/// Sets the fields of `registration` that come from the records of `store`.
void describe_history(const BlockStore& store, DiskRegistration& registration);
Result<DiskInventory> read_inventory(const BlockStore& store);

}  // namespace evac
