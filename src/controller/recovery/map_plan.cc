#include "controller/recovery/map_plan.h"

#include "controller/admission.h"
#include "controller/moves/placement.h"
#include "controller/recovery/unassigned_extents.h"
#include "map/ownership.h"
#include "map/purge_record.h"
#include "map/volume_layout.h"
#include "map/volume_lineage.h"

namespace evac {
namespace {

/// Clients and missing disks may know volumes that no present disk does.
constexpr uint32_t kSkippedVolumeIds = 65536;
/// Two incomplete rebuilds from different disks must not issue the same ids.
constexpr uint32_t kRandomVolumeIds = 1U << 22U;
/// Exceeds the commits of any period in which no disk stored the map's revision.
constexpr uint64_t kSkippedRevisions = uint64_t{1} << 32U;
constexpr size_t kExtentsPerRound = 8192;

/// Returns the number of extents up to the last one with data.
uint32_t count_data_extents(const VolumeEvidence& found) {
  uint32_t extent_count = 0;
  for (const auto& [index, extent] : found.extents) {
    if (extent->has_data()) extent_count = std::max(extent_count, index + 1);
  }
  return extent_count;
}

/// Applies the changes that an earlier rebuild has missed, and returns whether there were any.
bool merge_missed_changes(VolumeRecord& volume, const VolumeEvidence& found) {
  std::map<Revision, VolumeRecord> copies = found.earlier_records;
  if (found.record) copies[found.latest_copy.revision] = *found.record;
  for (const auto& [revision, copy] : std::views::reverse(copies)) {
    if (!has_missed_change(volume, copy, revision)) continue;
    merge_missed_change(volume, copy, revision);
    return true;
  }
  return false;
}

/// The steps that a rebuild and a completion share.
class Planner {
 public:
  Planner(const MapEvidence& evidence, MapPlan& plan, std::vector<std::string> notes)
      : evidence_(evidence), plan_(plan), notes_(std::move(notes)) {
    std::map<Uuid, DiskId> ids;
    for (const DiskTable::Disk& disk : plan.table.get_disks()) {
      ids[disk.record.uuid] = disk.record.id;
    }
    for (const DiskRecord& source : evidence.sources) source_ids_.push_back(ids.at(source.uuid));
    context_.source_ids = source_ids_;
    // Disks without records leave the list of disks incomplete.
    context_.has_copy_of_unconfirmed_writes =
        evidence.undescribed_disks.empty() && plan.table.count_absent_servers() < kReplicaCount;
  }

  ExtentEvidence::Context& get_context() { return context_; }

  uint32_t count_extents(const VolumeRecord& volume) const {
    return static_cast<uint32_t>(
        VolumeLayout(plan_.cluster, volume).count_extents(volume.size_bytes));
  }

  /// Returns nothing if the volume was purged or its creation was interrupted.
  std::optional<VolumeRecord> resolve_volume(VolumeId id, const VolumeEvidence& found) {
    // A shared volume orders its writes after any stored version, whichever kind the volume was.
    VolumeRecord volume = found.record.value_or(VolumeRecord{.id = id, .is_shared = true});
    uint32_t intact_extent_count = 0;
    for (const auto& [index, extent] : found.extents) {
      if (index < count_extents(volume) && extent->is_intact()) ++intact_extent_count;
    }
    const bool is_intact = found.record && intact_extent_count == count_extents(volume);
    // A purge that no member has acted on may be from a rolled-back map. Disks keep its record, so
    // it must not apply to a volume that has changed since.
    const bool is_purged =
        found.record && find_purge(volume) > found.latest_copy.revision && !is_intact;
    if (is_purged || volume.state == VolumeState::deleting) return std::nullopt;
    if (volume.state == VolumeState::creating) {
      if (!is_intact && count_data_extents(found) == 0) return std::nullopt;
      volume.state = VolumeState::ready;
    }
    if (!found.record) {
      rename_volume(volume, "nothing records its name or any stripes");
      volume.is_layout_unknown = found.has_described_holder;
    }
    merge_missed_changes(volume, found);
    volume.origin = {};
    if (context_.has_missing_disk) {
      volume.origin = {found.latest_copy.revision, plan_.cluster.revision_base,
                       compute_access_digest(volume)};
    }
    extend_to_data(volume, found);
    // The latest writer may be unknown to the disks, so all of them are fenced.
    volume.generation = Generation{std::to_underlying(plan_.cluster.revision_base)};
    return volume;
  }

  /// Makes the size and any reservation cover the volume's last written extent.
  void extend_to_data(VolumeRecord& volume, const VolumeEvidence& found) {
    if (const uint32_t data_extent_count = count_data_extents(found);
        data_extent_count > count_extents(volume)) {
      const VolumeLayout layout(plan_.cluster, volume);
      volume.size_bytes = divide_rounding_up(data_extent_count, layout.get_stripe_width()) *
                          layout.get_group_blocks() * kBlockSize;
      notes_.push_back(fmt::format("volume '{}' now ends with its last written extent, at {} bytes",
                                   volume.name, volume.size_bytes));
    }
    if (volume.reserved_bytes > 0) {
      volume.reserved_bytes = std::max(volume.reserved_bytes, volume.size_bytes);
    }
  }

  void rename_volume(VolumeRecord& volume, std::string_view cause) {
    volume.name = fmt::format("recovered-{}", volume.id);
    notes_.push_back(
        fmt::format("volume id={} is now named '{}', because {}", volume.id, volume.name, cause));
  }

  ExtentEntry resolve_entry(ExtentId extent, bool is_layout_unknown, const ExtentEntry* previous) {
    static const ExtentEvidence kNoEvidence;
    const ExtentEvidence* found = &kNoEvidence;
    if (const auto volume = evidence_.volumes.find(extent.volume);
        volume != evidence_.volumes.end() && volume->second.extents.contains(extent.index)) {
      found = volume->second.extents.at(extent.index).get();
    }
    context_.is_layout_unknown = is_layout_unknown;
    ExtentEntry entry = found->resolve_entry(context_, previous);
    // Clients may remember epochs of the former map, all of which are below the base.
    entry.epoch = Epoch{previous != nullptr ? std::to_underlying(previous->epoch) + 1
                                            : std::to_underlying(plan_.cluster.revision_base)};
    return entry;
  }

  /// Adds the disks from index `first_index` on, and the notes.
  void add_records(size_t first_index) {
    const std::deque<DiskTable::Disk>& disks = plan_.table.get_disks();
    for (size_t index = first_index; index < disks.size(); ++index) {
      DiskRecord record = disks[index].record;
      // Any shard answers that it does not serve the disk.
      if (record.address.empty() && !evidence_.sources.empty()) {
        record.address = evidence_.sources.front().address;
        record.rack = evidence_.sources.front().rack;
      }
      plan_.records.push_back(encode_record(make_disk_key(record.id), record));
    }
    for (const std::string& note : notes_) {
      plan_.records.push_back(encode_event(kRecoveryNoteKind, DiskId::none, note));
    }
  }

 private:
  /// Returns the revision of a record of the volume's purge, or Revision::none.
  Revision find_purge(const VolumeRecord& volume) const {
    const auto purge = evidence_.purges.find(volume.creation_id);
    if (volume.creation_id != Uuid() && purge != evidence_.purges.end()) return purge->second;
    const auto copy = evidence_.common_records.find(make_purge_key(volume.id));
    return copy != evidence_.common_records.end() &&
                   PurgeRecord::parse_value(&copy->second.value).has_id(volume.id)
               ? copy->second.revision
               : Revision::none;
  }

  const MapEvidence& evidence_;
  MapPlan& plan_;
  std::vector<std::string> notes_;
  std::vector<DiskId> source_ids_;
  ExtentEvidence::Context context_{plan_.table};
};

ClusterRecord resolve_cluster(const MapEvidence& evidence, const ClusterRecord& recovering) {
  ClusterRecord cluster =
      evidence.find_common_record<ClusterRecord>(kClusterKey).value_or(recovering);
  cluster.interim_ids = recovering.interim_ids;
  cluster.is_recovering = false;
  cluster.recovery_cause.clear();
  cluster.set_format_version(std::max(cluster.format_version, kTaggedMapFormatVersion));
  // No map takes a million commits a second, so the time in microseconds also exceeds the
  // revisions that only missing disks have seen.
  const auto microseconds = static_cast<uint64_t>(get_wall_time().time_since_epoch() / 1us);
  const uint64_t highest_revision =
      std::to_underlying(std::max(evidence.highest_revision, recovering.revision_base));
  // The time also separates the bases of two rebuilds that start from the same map.
  cluster.revision_base =
      Revision{std::max(microseconds, highest_revision + microseconds % kSkippedRevisions) +
               kSkippedRevisions};

  VolumeId last_id =
      evidence.find_common_record<VolumeId>(kVolumeCounterKey).value_or(VolumeId::none);
  if (!evidence.volumes.empty()) last_id = std::max(last_id, evidence.volumes.rbegin()->first);
  cluster.last_recovered_volume = VolumeId{std::to_underlying(last_id) + kSkippedVolumeIds};
  return cluster;
}

/// Returns the volumes, the most recently changed one first, which thus keeps a reused name.
std::vector<VolumeRecord> resolve_volumes(Planner& planner, const MapEvidence& evidence,
                                          std::map<std::string, std::string>& purge_records) {
  std::multimap<Revision, VolumeRecord, std::greater<>> volumes_by_revision;
  for (const auto& [id, found] : evidence.volumes) {
    const std::string key = make_purge_key(id);
    const bool has_purge = purge_records.contains(key);
    PurgeRecord purge = PurgeRecord::parse_value(has_purge ? &purge_records[key] : nullptr);
    if (std::optional<VolumeRecord> volume = planner.resolve_volume(id, found)) {
      purge.remove_volume(*volume);
      if (has_purge) purge_records[key] = *encode_record(key, purge).value;
      volumes_by_revision.emplace(found.latest_copy.revision, *std::move(volume));
    } else if (found.record) {
      purge.add_volume(*found.record);
      purge_records[key] = *encode_record(key, purge).value;
    }
  }
  std::vector<VolumeRecord> volumes;
  std::set<std::string> names;
  for (auto& [revision, volume] : volumes_by_revision) {
    if (volume.state == VolumeState::ready && !names.insert(volume.name).second) {
      planner.rename_volume(volume, fmt::format("a later volume is named '{}'", volume.name));
    }
    volumes.push_back(std::move(volume));
  }
  return volumes;
}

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
    for (const ExtentId extent : state_.get_unconfirmed_extents()) {
      const VolumeRecord* volume = state_.find_volume(extent.volume);
      if (volume == nullptr || volume->state == VolumeState::deleting) continue;
      ExtentEntry entry = EVAC_TRY(resolve_entry(extent, volume->is_layout_unknown));
      if (!entry.is_unconfirmed)
        get_page(extent)[extent.index % kEntriesPerPage] = std::move(entry);
    }
    for (const auto& [id, found] : evidence_.volumes) {
      const VolumeRecord* stored = state_.find_volume(id);
      std::optional<VolumeRecord> volume =
          stored != nullptr ? update_volume(*stored, found) : find_new_volume(id, found);
      if (volume) EVAC_TRY(add_volume(*std::move(volume), stored));
    }
    for (const auto& [start, page] : pages_) {
      plan_.pages.push_back(encode_record(make_page_key(start), page));
    }
    if (!plan_.pages.empty() || !plan_.volumes.empty()) {
      planner_.add_records(state_.get_disks().size());
    }
    for (const DiskRecord& source : evidence_.sources) {
      DiskRecord record = *state_.find_disk(source.id);
      if (plan_.needs_repetition || !std::exchange(record.is_unreconciled, false)) continue;
      plan_.reconciled_disks.push_back(encode_record(make_disk_key(record.id), record));
    }
    return std::move(plan_);
  }

 private:
  ExtentPage& get_page(ExtentId extent) {
    const auto [page, is_new] = pages_.try_emplace(get_page_start(extent));
    if (is_new && state_.find_page(extent) != nullptr) page->second = *state_.find_page(extent);
    return page->second;
  }

  bool has_recorded_layout(VolumeId id) const {
    const auto found = evidence_.volumes.find(id);
    return found != evidence_.volumes.end() && found->second.record &&
           !found->second.record->is_layout_unknown;
  }

  Result<ExtentEntry> resolve_entry(ExtentId extent, bool is_layout_unknown) {
    const bool is_accepted = accepted_volumes_.contains(extent.volume);
    ExtentEntry entry =
        planner_.resolve_entry(extent, is_layout_unknown, state_.find_entry(extent));
    if (!entry.is_unconfirmed || !is_accepted) return entry;
    entry.is_unconfirmed = false;
    // A disk that returns after all keeps its copy, but does not stop the cluster.
    for (EntryOrigin& origin : entry.origins) origin.holders.clear();
    const auto is_lost = [&](DiskId disk) { return plan_.table.get_disk(disk).record.is_lost(); };
    if (std::ranges::all_of(entry.current, is_lost)) {
      entry.current = EVAC_TRY(placement_.place_new_extent());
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
    if (merge_missed_changes(volume, found) && !volume.has_owner()) {
      evict_owner(volume, state_.get_revision());
    }
    if (found.record) volume.size_bytes = std::max(volume.size_bytes, found.record->size_bytes);
    planner_.extend_to_data(volume, found);
    return encode_value(volume) != encode_value(stored) ? std::optional(volume) : std::nullopt;
  }

  Result<void> add_volume(VolumeRecord volume, const VolumeRecord* stored) {
    const VolumeRecord* namesake = state_.find_volume(volume.name);
    if (volume.state == VolumeState::ready &&
        ((namesake != nullptr && namesake != stored) || !added_names_.insert(volume.name).second)) {
      planner_.rename_volume(volume, fmt::format("another volume is named '{}'", volume.name));
    }
    const uint32_t entry_count = state_.get_extent_count(volume.id);
    // The entries precede the record, and must not be served with the layout that it replaces.
    const bool is_layout_unknown = (stored != nullptr ? *stored : volume).is_layout_unknown;
    plan_.needs_repetition |= stored != nullptr ? is_layout_unknown : entry_count > 0;
    for (ExtentId extent{volume.id, entry_count}; extent.index < planner_.count_extents(volume);
         ++extent.index) {
      get_page(extent).push_back(EVAC_TRY(resolve_entry(extent, is_layout_unknown)));
    }
    plan_.volumes.push_back(encode_record(make_volume_key(volume.id), volume));
    return {};
  }

  const MapEvidence& evidence_;
  const MapState& state_;
  const std::set<VolumeId>& accepted_volumes_;
  MapPlan plan_;
  Planner planner_{evidence_, plan_, {}};
  Placement placement_;
  std::map<ExtentId, ExtentPage> pages_;
  std::set<std::string> added_names_;
};

}  // namespace

Task<MapPlan> plan_rebuild(const MapEvidence& evidence, ClusterRecord cluster) {
  std::vector<std::string> notes;
  MapPlan plan{.table = evidence.disks.build_table(evidence.last_member, notes),
               .cluster = resolve_cluster(evidence, cluster)};
  Planner planner(evidence, plan, std::move(notes));
  ExtentEvidence::Context& context = planner.get_context();
  const size_t missing_server_count = plan.table.count_missing_servers();
  context.has_missing_disk = missing_server_count > 0;
  context.has_copy_of_every_write =
      evidence.undescribed_disks.empty() && missing_server_count < kReplicaCount;
  if (!context.has_copy_of_every_write && context.has_missing_disk) {
    plan.table.mark_missing_disks();
    VolumeId& last_id = plan.cluster.last_recovered_volume;
    last_id = VolumeId{std::to_underlying(last_id) +
                       static_cast<uint32_t>(get_random().draw_below(kRandomVolumeIds))};
  }
  std::map<std::string, std::string> common_records;
  for (const auto& [key, copy] : evidence.common_records) common_records[key] = copy.value;
  common_records.erase(std::string(kClusterKey));
  common_records[std::string(kVolumeCounterKey)] =
      *encode_record("", plan.cluster.last_recovered_volume).value;

  LoopSlicer slicer(kExtentsPerRound);
  for (const VolumeRecord& volume : resolve_volumes(planner, evidence, common_records)) {
    plan.volumes.push_back(encode_record(make_volume_key(volume.id), volume));
    const uint32_t extent_count = planner.count_extents(volume);
    for (uint32_t first = 0; first < extent_count; first += kEntriesPerPage) {
      ExtentPage page;
      for (uint32_t index = first; index < std::min(first + kEntriesPerPage, extent_count);
           ++index) {
        page.push_back(
            planner.resolve_entry({volume.id, index}, volume.is_layout_unknown, nullptr));
        plan.unconfirmed_extent_count += page.back().is_unconfirmed ? 1 : 0;
      }
      plan.pages.push_back(encode_record(make_page_key({volume.id, first}), page));
      if (slicer.add_steps(page.size())) co_await yield_round();
    }
  }
  planner.add_records(0);
  for (auto& [key, value] : common_records) plan.records.push_back({key, std::move(value)});
  co_return plan;
}

std::optional<ExtentId> find_unmerged_extent(const MapEvidence& evidence, const MapState& state) {
  std::optional<ExtentId> unmerged;
  for (const auto& [id, found] : evidence.volumes) {
    const VolumeRecord* volume = state.find_volume(id);
    if (volume == nullptr || volume->state == VolumeState::deleting) continue;
    for (const auto& [index, holdings] : found.extents) {
      const ExtentId extent{id, index};
      const ExtentEntry* entry = state.find_entry(extent);
      if (entry == nullptr || entry->is_unconfirmed) continue;
      holdings->visit_data_holders([&](uint32_t source_index, const ExtentEntry* stored) {
        const DiskRecord& disk = evidence.sources[source_index];
        if (entry->has_member(disk.id)) return;
        UnassignedExtent copy{.extent = extent, .has_data = true};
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
