#include "controller/recovery/completion_plan.h"

#include "controller/moves/placement.h"
#include "controller/recovery/loss_event.h"
#include "controller/recovery/planner.h"
#include "controller/recovery/unassigned_extents.h"
#include "map/cluster_time.h"
#include "map/command_lineage.h"
#include "map/entry_lineage.h"
#include "map/ownership.h"
#include "map/purge_record.h"
#include "map/snapshot_lineage.h"
#include "map/volume_lineage.h"

namespace evac {
namespace {

/// Why a changed volume cannot take its name yet.
enum class NameWait : uint8_t {
  none,
  /// The name belongs to a volume that this plan or a repetition renames or deletes.
  chain,
  /// Volumes exchange their names, so each first gives up its own.
  cycle,
};

/// Derives its changes from the map and the disks alone, so it also completes an interrupted plan.
class CompletionPlanner {
 public:
  CompletionPlanner(const MapEvidence& evidence, const Fleet& fleet, const MapState& state,
                    const std::set<VolumeId>& accepted_volumes)
      : evidence_(evidence),
        state_(state),
        accepted_volumes_(accepted_volumes),
        plan_{.table = DiskTable(state, evidence.sources), .cluster = *state.get_cluster()},
        placement_(fleet, state) {}

  Result<MapPlan> build_plan() {
    for (const auto& [id, found] : evidence_.volumes) {
      const VolumeRecord* stored = state_.find_volume(id);
      std::optional<VolumeRecord> volume =
          stored != nullptr ? update_volume(*stored, found) : find_new_volume(id, found);
      if (volume) changed_volumes_.emplace(id, *std::move(volume));
    }
    for (const ExtentId extent : state_.get_unconfirmed_extents()) {
      const VolumeRecord* volume = state_.find_volume(extent.volume);
      if (volume == nullptr || volume->state == VolumeState::deleting) continue;
      // The entries precede the record. Their members can have reclaimed the versions of a snapshot
      // whose deletion that record takes in.
      const auto changed = changed_volumes_.find(extent.volume);
      if (changed != changed_volumes_.end() && changed->second.layers != volume->layers) {
        plan_.needs_repetition = true;
        continue;
      }
      ExtentEntry entry = EVAC_TRY(resolve_entry(extent, *volume));
      if (!entry.is_unconfirmed)
        get_page(extent)[extent.index % kEntriesPerPage] = std::move(entry);
    }
    for (const VolumeId id : std::views::keys(unmarked_losses_)) {
      changed_volumes_.try_emplace(id, *state_.find_volume(id));
    }
    for (const auto& [id, volume] : changed_volumes_) {
      const NameWait wait = find_name_wait(volume);
      if (wait == NameWait::none) {
        EVAC_TRY(add_volume(volume, state_.find_volume(id)));
        continue;
      }
      plan_.needs_repetition = true;
      if (wait == NameWait::cycle) {
        VolumeRecord renamed = *state_.find_volume(id);
        set_temporary_name(renamed, fmt::format("recovered-{}", id));
        plan_.volumes.push_back(encode_record(make_volume_key(id), renamed));
      }
    }
    for (const auto& [start, page] : pages_) {
      plan_.pages.push_back(encode_record(make_page_key(start), page));
    }
    if (!plan_.pages.empty() || !plan_.volumes.empty()) {
      planner_.add_records(state_.get_disks().size());
    }
    for (const auto& [key, copy] : evidence_.common_records) {
      if (key.starts_with(kRevocationPrefix) && state_.find_stored_value(key) == nullptr) {
        plan_.records.push_back({key, copy.value});
      }
    }
    Settings settings = state_.get_settings();
    if (merge_missed_commands(
            settings, evidence_.find_common_record<Settings>(kSettingsKey).value_or(settings))) {
      plan_.records.push_back(encode_record(kSettingsKey, settings));
    }
    if (!plan_.needs_repetition) reconcile_disks();
    return std::move(plan_);
  }

 private:
  void reconcile_disks() {
    for (DiskRecord record : std::views::values(state_.get_disks())) {
      const DiskRecord* copy = evidence_.disks.find_record(record.uuid);
      bool has_changed = copy != nullptr && merge_missed_commands(record, *copy);
      if (has_changed && copy->presence == DiskPresence::removed &&
          record.presence != DiskPresence::removed) {
        plan_.records.push_back(encode_event(
            kRecoveryNoteKind, record.id,
            fmt::format("{} drains, because a disk records its removal; repeat `evac disk remove`",
                        record.id)));
      }
      if (plan_.table.get_disk(record.id).is_present) {
        has_changed |= std::exchange(record.is_unreconciled, false);
      }
      if (has_changed) {
        plan_.reconciled_disks.push_back(encode_record(make_disk_key(record.id), record));
      }
    }
  }

  ExtentPage& get_page(ExtentId extent) {
    const auto [page, is_new] = pages_.try_emplace(get_page_start(extent));
    if (is_new) page->second = state_.decode_page(extent);
    return page->second;
  }

  bool has_recorded_layout(VolumeId id) const {
    const auto found = evidence_.volumes.find(id);
    return found != evidence_.volumes.end() && found->second.record &&
           !found->second.record->is_layout_unknown;
  }

  Result<ExtentEntry> resolve_entry(ExtentId extent, const VolumeRecord& volume) {
    const bool is_accepted = accepted_volumes_.contains(extent.volume);
    ExtentEntry entry =
        planner_.resolve_entry(extent, volume.is_layout_unknown, state_.find_entry(extent).get());
    if (!entry.is_unconfirmed || !is_accepted) return entry;
    for (const DiskRecord* disk : awaited_disks_) {
      if (disk->is_unreconciled || entry.has_member(disk->id)) return make_absent_disk_error(*disk);
    }
    // The entries precede the record, so the snapshots must show the loss first.
    if (VolumeLayers layers = volume.layers; layers.record_loss(extent.index)) {
      unmarked_losses_[extent.volume].push_back(extent.index);
      plan_.needs_repetition = true;
      return entry;
    }
    entry.is_unconfirmed = false;
    record_accepted_loss(entry);
    plan_.loss_events.push_back(encode_loss_event(plan_.cluster, volume, extent.index));
    const auto is_lost = [&](DiskId disk) { return plan_.table.get_disk(disk).record.is_lost(); };
    if (std::ranges::all_of(entry.current, is_lost)) {
      placement_.set_disk_class(volume.settings.disk_class);
      entry.current = EVAC_TRY(placement_.place_new_extent({.is_repair = true}));
    }
    return entry;
  }

  std::optional<VolumeRecord> find_new_volume(VolumeId id, const VolumeEvidence& found) {
    if (was_purged_since_rebuild(state_, id, found.latest_copy.revision)) return std::nullopt;
    std::optional<VolumeRecord> volume = planner_.resolve_volume(id, found);
    if (volume || !found.record) return volume;
    if (state_.get_extent_count(id) == 0) {
      plan_.volumes.push_back(encode_purge(state_, *found.record));
    } else {
      // The leader erases the entries that an interrupted completion has added.
      VolumeRecord purged = *found.record;
      purged.state = VolumeState::deleting;
      plan_.volumes.push_back(encode_record(make_volume_key(id), purged));
    }
    return std::nullopt;
  }

  /// Returns nothing if `stored` needs no change.
  std::optional<VolumeRecord> update_volume(const VolumeRecord& stored,
                                            const VolumeEvidence& found) {
    if (stored.state == VolumeState::deleting || stored.state == VolumeState::creating) {
      return std::nullopt;
    }
    if (stored.is_layout_unknown && has_recorded_layout(stored.id)) {
      return planner_.resolve_volume(stored.id, found);
    }
    if (found.record && stored.creation_id != Uuid() &&
        found.record->creation_id != stored.creation_id) {
      return std::nullopt;
    }
    VolumeRecord volume = stored;
    if (accepted_volumes_.contains(stored.id)) volume.is_layout_unknown = false;
    // The stored owner's connections were authorized for the former name.
    if (planner_.merge_missed_changes(volume, found) &&
        (!volume.has_owner() || (volume.name != stored.name && volume.owner == stored.owner))) {
      apply_ownership_event(volume, EvictEvent{}, state_.get_revision());
    } else if (volume.name != stored.name) {
      // The missed owner stays, but can have opened the volume by its former name.
      apply_ownership_event(volume, RebuildEvent{}, state_.get_revision());
    }
    if (found.record) volume.size_bytes = std::max(volume.size_bytes, found.record->size_bytes);
    planner_.extend_to_data(volume, found);
    // No sweep has compared the members of the added extents.
    if (volume.size_bytes != stored.size_bytes) volume.settled_generation = Generation::none;
    return encode_value(volume) != encode_value(stored) ? std::optional(volume) : std::nullopt;
  }

  NameWait find_name_wait(const VolumeRecord& volume) const {
    const VolumeRecord* claimant = &volume;
    for (size_t count = 0; count < changed_volumes_.size(); ++count) {
      const VolumeRecord* holder = state_.find_volume(claimant->name);
      if (!claimant->holds_name() || holder == nullptr) {
        return count > 0 ? NameWait::chain : NameWait::none;
      }
      if (holder->id == claimant->id || !changed_volumes_.contains(holder->id)) break;
      if (holder->id == volume.id) return NameWait::cycle;
      claimant = &changed_volumes_.at(holder->id);
    }
    return NameWait::none;
  }

  Result<void> add_volume(VolumeRecord volume, const VolumeRecord* stored) {
    const VolumeRecord* namesake = state_.find_volume(volume.name);
    if (volume.state == VolumeState::ready &&
        ((namesake != nullptr && namesake != stored) || !added_names_.insert(volume.name).second)) {
      planner_.rename_volume(volume, fmt::format("another volume is named '{}'", volume.name));
    }
    const uint32_t entry_count = state_.get_extent_count(volume.id);
    // The entries precede the record, and must not be served with the layout that it replaces.
    const VolumeRecord& served = stored != nullptr ? *stored : volume;
    plan_.needs_repetition |= stored != nullptr ? served.is_layout_unknown : entry_count > 0;
    for (ExtentId extent{volume.id, entry_count}; extent.index < planner_.count_extents(volume);
         ++extent.index) {
      get_page(extent).push_back(EVAC_TRY(resolve_entry(extent, served)));
    }
    for (const uint32_t index : unmarked_losses_[volume.id]) volume.layers.record_loss(index);
    prolong_retention(volume, {get_cluster_time(state_), get_wall_time()});
    plan_.volumes.push_back(encode_record(make_volume_key(volume.id), volume));
    return {};
  }

  const MapEvidence& evidence_;
  const MapState& state_;
  const std::set<VolumeId>& accepted_volumes_;
  MapPlan plan_;
  std::vector<const DiskRecord*> awaited_disks_ = plan_.table.list_awaited_disks();
  Planner planner_{evidence_, plan_, {}};
  Placement placement_;
  std::map<ExtentId, ExtentPage> pages_;
  std::map<VolumeId, VolumeRecord> changed_volumes_;
  /// By volume, the accepted extents that its snapshots do not show as lost yet.
  std::map<VolumeId, std::vector<uint32_t>> unmarked_losses_;
  std::set<std::string> added_names_;
};

}  // namespace

std::optional<ExtentId> find_unmerged_extent(const MapEvidence& evidence, const MapState& state) {
  std::optional<ExtentId> unmerged;
  for (const auto& [id, found] : evidence.volumes) {
    const VolumeRecord* volume = state.find_volume(id);
    if (volume == nullptr || volume->state == VolumeState::deleting) continue;
    for (const auto& [index, holdings] : found.extents) {
      const ExtentId extent{id, index};
      const FoundEntry entry = state.find_entry(extent);
      if (entry == nullptr || entry->is_unconfirmed) continue;
      holdings->visit_data_holders([&](uint32_t source_index, const ExtentEntry* stored) {
        const DiskRecord& disk = evidence.sources[source_index];
        if (entry->has_member(disk.id)) return;
        UnassignedExtent copy{.extent = extent, .has_data = true, .disk = disk.id};
        if (stored != nullptr) {
          copy.epoch = stored->epoch;
          copy.entry = *stored;
        }
        if (!is_accounted_for(state, copy, disk.is_unreconciled)) unmerged = extent;
      });
    }
  }
  return unmerged;
}

Result<MapPlan> plan_completion(const MapEvidence& evidence, const Fleet& fleet,
                                const MapState& state, const std::set<VolumeId>& accepted_volumes) {
  return CompletionPlanner(evidence, fleet, state, accepted_volumes).build_plan();
}

}  // namespace evac
