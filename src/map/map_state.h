#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <map>
#include <memory>
#include <ranges>
#include <set>

#include "map/extent_numbers.h"
#include "map/maintenance.h"
#include "map/packed_page.h"
#include "map/page_table.h"
#include "map/volume_change_log.h"

namespace evac {

using ExtentSet = boost::unordered_flat_set<ExtentId>;
using VolumeSet = boost::unordered_flat_set<VolumeId>;

/// The decoded map at one revision, with the indexes that a controller needs. Pointers and
/// references into it are valid until the next change.
class MapState {
 public:
  /// What changed since the last call of `take_changes`.
  struct Changes {
    /// The state was loaded, so everything in it counts as changed.
    bool is_complete = false;
    /// The former state of each changed page, or null, by its first extent. Empty after a load.
    boost::unordered_flat_map<ExtentId, SharedPage> pages;
    std::set<VolumeId> volumes;
    std::set<DiskId> disk_records;
    /// The keys for which is_copied_to_all_disks holds.
    std::set<std::string> copied_keys;
    /// Disks that are, or were, members of a changed extent.
    boost::unordered_flat_set<DiskId> disk_extents;
    /// The members of `volumes`.
    DiskBitset volume_members;
    bool affects_all_shards = false;
    bool has_maintenance_changed = false;
  };

  MapState() = default;
  MapState(MapState&&) = default;
  MapState& operator=(MapState&&) = default;

  /// Makes the first advance_revision build the disks' indexes, which is several times faster than
  /// one entry at a time. They are empty until then.
  void defer_indexes() { are_indexes_deferred_ = true; }
  /// Applies the state of one key. While the state is being loaded, no change log is kept.
  Result<void> apply(const KeyValue& change, Revision revision);
  /// Declares that all changes up to `revision` have been applied; the first call ends loading.
  void advance_revision(Revision revision);
  Changes take_changes() { return std::exchange(changes_, {}); }

  Revision get_revision() const { return revision_; }
  /// The change log starts at this revision.
  Revision get_load_revision() const { return load_revision_; }
  /// Returns the condition that `key` has not changed since this state.
  Transaction::Condition make_condition(std::string_view key) const;
  std::vector<std::string> list_keys() const;
  /// Returns the stored value of a key that is copied to all disks, or has kBackupPrefix,
  /// kMonitoringPrefix, kReleasedNamePrefix or kIncarnationPrefix.
  const std::string* find_stored_value(std::string_view key) const;
  /// Returns the keys with `prefix` and their values, in the order of the keys. See
  /// find_stored_value.
  auto list_stored_values(const std::string& prefix) const {
    return std::ranges::subrange(stored_values_.lower_bound(prefix),
                                 stored_values_.lower_bound(prefix + '\xff'));
  }
  /// Returns the timeline that `revision` belongs to, or the zero Uuid before the first one.
  Uuid find_timeline(Revision revision) const;

  const std::optional<ClusterRecord>& get_cluster() const { return cluster_; }
  bool is_upgrade_pending() const { return cluster_ && cluster_->is_upgrade_pending(); }
  const Settings& get_settings() const { return settings_; }
  const MaintenanceRecord& get_maintenance() const { return maintenance_; }
  const std::optional<LeaderRecord>& get_leader() const { return leader_; }
  const std::vector<Uuid>& get_deleted_creations() const { return deleted_creations_; }
  VolumeId get_last_volume_id() const { return last_volume_id_; }
  const std::map<std::string, MoveTotals>& get_totals() const { return totals_; }
  /// By key, which is in the order of time.
  const std::map<std::string, EventRecord>& get_events() const { return events_; }

  const std::map<DiskId, DiskRecord>& get_disks() const { return disks_; }
  const DiskRecord* find_disk(DiskId id) const;
  const DiskRecord* find_disk(Uuid uuid) const;
  /// In the order of their ids.
  std::vector<const DiskRecord*> list_server_disks(const std::string& server) const;

  const std::map<VolumeId, VolumeRecord>& get_volumes() const { return volumes_; }
  const VolumeRecord* find_volume(VolumeId id) const;
  /// Ignores volumes that are being deleted.
  const VolumeRecord* find_volume(const std::string& name) const;
  /// Returns the pairs of `creation_id` and the id of a volume that has it; none for the zero Uuid.
  auto list_created_volumes(Uuid creation_id) const {
    return std::ranges::subrange(
        volumes_by_creation_.lower_bound({creation_id, VolumeId::none}),
        volumes_by_creation_.upper_bound({creation_id, VolumeId{UINT64_MAX}}));
  }
  /// In the order of their ids; none if the group does not exist.
  std::vector<VolumeId> list_group_members(const std::string& group) const;
  /// Returns the volumes that were renamed, deleted or restored after `revision`, and some that
  /// were before.
  auto list_renamed_volumes(Revision revision) const {
    return std::ranges::subrange(renamed_volumes_.upper_bound({revision, VolumeId{UINT64_MAX}}),
                                 renamed_volumes_.end()) |
           std::views::values;
  }
  /// Returns the disks that hold an extent of `volume`.
  DiskBitset collect_members(VolumeId volume) const;
  /// Adds the volumes with an extent on any of `disks` that changed after `revision`, and possibly
  /// others.
  void collect_changed_volumes(std::span<const DiskId> disks, Revision revision,
                               VolumeSet& volumes) const;
  bool has_changed_volumes(std::span<const DiskId> disks, Revision revision) const;

  /// Returns the entries of the page that holds `extent`; none if it does not exist.
  ExtentPage decode_page(ExtentId extent) const;
  /// Returns null if the page does not exist.
  SharedPage share_page(ExtentId extent) const;
  /// Calls `visitor(start, page)` for each page.
  void visit_pages(auto visitor) const {
    pages_.visit_slots([&](ExtentId start, const Page& page) { visitor(start, page.entries); });
  }
  FoundEntry find_entry(ExtentId extent) const;
  /// Calls `visitor(extent, find_entry(extent).get())` for each of `extents`, and overlaps their
  /// cache misses.
  void visit_entries(const auto& extents, auto visitor) const {
    std::vector<std::pair<ExtentId, const PackedPage*>> pages;
    pages.reserve(extents.size());
    for (const ExtentId extent : extents) {
      const Page* page = pages_.find_slot(extent);
      pages.emplace_back(extent, page != nullptr ? page->entries.get() : nullptr);
      __builtin_prefetch(pages.back().second);
    }
    for (const auto& [extent, page] : pages) {
      const FoundEntry entry =
          page != nullptr ? page->find_entry(extent.index % kEntriesPerPage) : FoundEntry();
      visitor(extent, entry.get());
    }
  }
  uint64_t get_extent_count() const { return extent_count_; }
  /// The entries of a volume have consecutive indices from 0.
  uint32_t get_extent_count(VolumeId volume) const;
  /// Returns the cluster's extent size if `volume` has no record.
  uint64_t get_extent_size(VolumeId volume) const;
  /// Returns the size that all extents, or those of `disk`, have when they are full.
  uint64_t get_assigned_bytes() const { return unit_count_ * cluster_->get_extent_size(); }
  uint64_t get_assigned_bytes(DiskId disk) const;
  const ExtentSet& get_moving_extents() const { return moving_extents_; }
  const ExtentSet& get_unconfirmed_extents() const { return unconfirmed_extents_; }
  const ExtentSet& get_extents_with_former_holders() const { return extents_with_former_holders_; }
  DiskExtents get_disk_extents(DiskId disk) const;
  /// Adds the extents of `disk` that changed after `revision`; false if the log is too short.
  bool collect_changed_extents(DiskId disk, Revision revision, ExtentSet& extents) const;
  bool has_changed_extents(DiskId disk, Revision revision) const;

 private:
  struct Page {
    explicit operator bool() const { return entries != nullptr; }

    SharedPage entries;
    Revision revision = Revision::none;
    /// Of its first extent, in `extent_numbers_`.
    uint32_t first_number = 0;
  };

  struct DiskIndex {
    ExtentNumbers::Set extents;
    /// The sum of get_unit_count over `extents`.
    uint64_t unit_count = 0;
    /// Oldest first; complete for the revisions after `log_start`.
    std::deque<std::pair<Revision, ExtentId>> log;
    Revision log_start = Revision::none;
    Revision last_change = Revision::none;
  };

  Result<void> apply_page(const KeyValue& change, Revision revision);
  Result<void> apply_volume(VolumeId id, const KeyValue& change, Revision revision);
  void store_disk(DiskRecord record);
  Result<void> apply_record(const KeyValue& change);
  /// Returns the extent size of `volume` as a multiple of the cluster's.
  uint64_t get_unit_count(VolumeId volume) const;
  /// Calls `visit(disk)` for each member of each extent of `volume`.
  void visit_members(VolumeId volume, auto visit) const;
  /// Revision::none erases the volume from `renamed_volumes_`.
  void set_rename_revision(VolumeId volume, Revision revision);
  /// Adds `difference`, modulo 2^64, to the unit count of each extent of `volume`.
  void change_unit_counts(VolumeId volume, uint64_t difference);
  void index_entry(uint32_t number, uint64_t unit_count, const ExtentEntry* before,
                   const ExtentEntry* after, Revision revision);
  void build_disk_indexes();
  void log_change(DiskId disk, ExtentId extent, Revision revision);

  Revision revision_ = Revision::none;
  Revision load_revision_ = Revision::none;
  bool are_indexes_deferred_ = false;
  Changes changes_;
  /// For every key that is not a page.
  std::map<std::string, Revision, std::less<>> key_revisions_;
  std::map<std::string, std::string, std::less<>> stored_values_;
  /// By first revision.
  std::map<Revision, Uuid> timelines_;

  std::optional<ClusterRecord> cluster_;
  Settings settings_;
  MaintenanceRecord maintenance_;
  std::optional<LeaderRecord> leader_;
  VolumeId last_volume_id_ = VolumeId::none;
  std::vector<Uuid> deleted_creations_;
  std::map<std::string, MoveTotals> totals_;
  std::map<std::string, EventRecord> events_;
  std::map<DiskId, DiskRecord> disks_;
  /// Indexes of `disks_`, whose elements are never erased.
  boost::unordered_flat_map<DiskId, const DiskRecord*> disks_by_id_;
  std::map<Uuid, DiskId> disks_by_uuid_;
  std::set<std::pair<std::string, DiskId>> disks_by_server_;
  std::map<VolumeId, VolumeRecord> volumes_;
  std::map<std::string, VolumeId> volume_ids_;
  /// By the revision of the latest change of the name, which `rename_revisions_` has too.
  std::set<std::pair<Revision, VolumeId>> renamed_volumes_;
  boost::unordered_flat_map<VolumeId, Revision> rename_revisions_;
  VolumeChangeLog volume_log_;
  /// Those that advance_revision has yet to add to the log.
  std::vector<VolumeId> unlogged_volumes_;
  std::set<std::pair<Uuid, VolumeId>> volumes_by_creation_;
  std::set<std::pair<std::string, VolumeId>> volumes_by_group_;

  PageTable<Page> pages_;
  ExtentNumbers extent_numbers_;
  boost::unordered_flat_map<VolumeId, uint32_t> volume_extent_counts_;
  uint64_t extent_count_ = 0;
  uint64_t unit_count_ = 0;
  ExtentSet moving_extents_;
  ExtentSet unconfirmed_extents_;
  ExtentSet extents_with_former_holders_;
  boost::unordered_flat_map<DiskId, DiskIndex> disk_indexes_;
};

}  // namespace evac
