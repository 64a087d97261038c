#include "controller/recovery/map_plan.h"

#include "controller/admission.h"
#include "controller/moves/placement.h"
#include "map/volume_layout.h"

namespace evac {
namespace {

/// Clients and missing disks may know volumes that no present disk does.
constexpr uint32_t kSkippedVolumeIds = 65536;
/// Exceeds the commits of any period in which no disk stored the map's revision.
constexpr uint64_t kSkippedRevisions = uint64_t{1} << 32U;
constexpr size_t kExtentsPerRound = 8192;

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
  }

  uint32_t count_extents(const VolumeRecord& volume) const {
    return static_cast<uint32_t>(
        VolumeLayout(plan_.cluster, volume).count_extents(volume.size_bytes));
  }

  /// Returns nothing if the volume was purged or its creation was interrupted.
  std::optional<VolumeRecord> resolve_volume(VolumeId id, const VolumeEvidence& found) {
    // A shared volume orders its writes after any stored version, whichever kind the volume was.
    VolumeRecord volume = found.record.value_or(VolumeRecord{.id = id, .is_shared = true});
    uint32_t data_extent_count = 0;
    uint32_t intact_extent_count = 0;
    for (const auto& [index, extent] : found.extents) {
      if (extent->has_data()) data_extent_count = std::max(data_extent_count, index + 1);
      if (index < count_extents(volume) && extent->is_intact()) ++intact_extent_count;
    }
    const bool is_intact = found.record && intact_extent_count == count_extents(volume);
    // A purge that no member has acted on may be from a rolled-back map. Disks keep its record, so
    // it must not apply to a volume that has changed since.
    const auto purge = evidence_.purges.find(volume.creation_id);
    const bool is_purged = volume.creation_id != Uuid() && purge != evidence_.purges.end() &&
                           purge->second > found.latest_copy.revision && !is_intact;
    if (is_purged || volume.state == VolumeState::deleting) return std::nullopt;
    if (volume.state == VolumeState::creating) {
      if (!is_intact && data_extent_count == 0) return std::nullopt;
      volume.state = VolumeState::ready;
    }
    if (!found.record) rename_volume(volume, "nothing records its name or any stripes");
    if (data_extent_count > count_extents(volume)) {
      const VolumeLayout layout(plan_.cluster, volume);
      volume.size_bytes = divide_rounding_up(data_extent_count, layout.get_stripe_width()) *
                          layout.get_group_blocks() * kBlockSize;
      notes_.push_back(fmt::format("volume '{}' now ends with its last written extent, at {} bytes",
                                   volume.name, volume.size_bytes));
    }
    if (volume.reserved_bytes > 0) {
      volume.reserved_bytes = std::max(volume.reserved_bytes, volume.size_bytes);
    }
    // The latest writer may be unknown to the disks, so all of them are fenced.
    volume.generation = Generation{std::to_underlying(plan_.cluster.revision_base)};
    return volume;
  }

  void rename_volume(VolumeRecord& volume, std::string_view cause) {
    volume.name = fmt::format("recovered-{}", volume.id);
    notes_.push_back(
        fmt::format("volume id={} is now named '{}', because {}", volume.id, volume.name, cause));
  }

  ExtentEntry resolve_entry(ExtentId extent, bool has_copy_of_every_write,
                            const ExtentEntry* previous) {
    static const ExtentEvidence kNoEvidence;
    const ExtentEvidence* found = &kNoEvidence;
    if (const auto volume = evidence_.volumes.find(extent.volume);
        volume != evidence_.volumes.end() && volume->second.extents.contains(extent.index)) {
      found = volume->second.extents.at(extent.index).get();
    }
    ExtentEntry entry =
        found->resolve_entry({plan_.table, source_ids_, has_copy_of_every_write}, previous);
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
  const MapEvidence& evidence_;
  MapPlan& plan_;
  std::vector<std::string> notes_;
  std::vector<DiskId> source_ids_;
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
  cluster.revision_base = Revision{std::max(microseconds, highest_revision) + kSkippedRevisions};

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
    if (std::optional<VolumeRecord> volume = planner.resolve_volume(id, found)) {
      const auto purge = purge_records.find(make_purge_key(id));
      if (purge != purge_records.end() && decode_record<Uuid>(purge->second) == volume->creation_id)
        purge_records.erase(purge);
      volumes_by_revision.emplace(found.latest_copy.revision, *std::move(volume));
    } else if (found.record) {
      purge_records[make_purge_key(id)] = *encode_record("", found.record->creation_id).value;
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

}  // namespace

Task<MapPlan> plan_rebuild(const MapEvidence& evidence, ClusterRecord cluster) {
  std::vector<std::string> notes;
  MapPlan plan{.table = evidence.disks.build_table(evidence.last_member, notes),
               .cluster = resolve_cluster(evidence, cluster)};
  Planner planner(evidence, plan, std::move(notes));
  // Disks without records leave the list of disks incomplete.
  const bool has_copy_of_every_write =
      evidence.undescribed_disks.empty() && plan.table.count_missing_servers() < kReplicaCount;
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
        page.push_back(planner.resolve_entry({volume.id, index}, has_copy_of_every_write, nullptr));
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

Result<MapPlan> plan_completion(const MapEvidence& evidence, const Fleet& fleet,
                                const MapState& state, const std::set<VolumeId>& accepted_volumes) {
  MapPlan plan{.table = DiskTable(state, evidence.sources), .cluster = *state.get_cluster()};
  Planner planner(evidence, plan, {});
  std::map<ExtentId, ExtentPage> pages;
  const auto get_page = [&](ExtentId extent) -> ExtentPage& {
    const auto [page, is_new] = pages.try_emplace(get_page_start(extent));
    if (is_new && state.find_page(extent) != nullptr) page->second = *state.find_page(extent);
    return page->second;
  };
  Placement placement(fleet, state);
  const auto is_lost = [&](DiskId disk) { return plan.table.get_disk(disk).record.is_lost(); };
  // Repairs have since emptied the disks that were missing, so their number proves nothing.
  const auto resolve_entry = [&](ExtentId extent) -> Result<ExtentEntry> {
    ExtentEntry entry = planner.resolve_entry(extent, false, state.find_entry(extent));
    if (!entry.is_unconfirmed || !accepted_volumes.contains(extent.volume)) return entry;
    entry.is_unconfirmed = false;
    if (std::ranges::all_of(entry.current, is_lost)) {
      entry.current = EVAC_TRY(placement.place_new_extent());
    }
    return entry;
  };
  for (const ExtentId extent : state.get_unconfirmed_extents()) {
    ExtentEntry entry = EVAC_TRY(resolve_entry(extent));
    if (!entry.is_unconfirmed) get_page(extent)[extent.index % kEntriesPerPage] = std::move(entry);
  }

  std::set<std::string> added_names;
  for (const auto& [id, found] : evidence.volumes) {
    const VolumeRecord* stored = state.find_volume(id);
    const uint32_t entry_count = state.get_extent_count(id);
    const auto is_unknown = [&](const auto& extent) { return extent.first >= entry_count; };
    if (id > plan.cluster.last_recovered_volume ||
        std::ranges::none_of(found.extents, is_unknown) ||
        (stored != nullptr && stored->state == VolumeState::deleting)) {
      continue;
    }
    const std::optional<VolumeRecord> resolved = planner.resolve_volume(id, found);
    if (!resolved) {
      if (stored == nullptr && found.record) {
        plan.volumes.push_back(encode_record(make_purge_key(id), found.record->creation_id));
      }
      continue;
    }
    VolumeRecord volume = stored != nullptr ? *stored : *resolved;
    volume.size_bytes = std::max(volume.size_bytes, resolved->size_bytes);
    if (stored == nullptr && volume.state == VolumeState::ready &&
        (state.find_volume(volume.name) != nullptr || !added_names.insert(volume.name).second)) {
      planner.rename_volume(volume, fmt::format("another volume is named '{}'", volume.name));
    }
    for (ExtentId extent{id, entry_count}; extent.index < planner.count_extents(volume);
         ++extent.index) {
      get_page(extent).push_back(EVAC_TRY(resolve_entry(extent)));
    }
    plan.volumes.push_back(encode_record(make_volume_key(id), volume));
  }
  for (const auto& [start, page] : pages) {
    plan.pages.push_back(encode_record(make_page_key(start), page));
  }
  if (!plan.pages.empty()) planner.add_records(state.get_disks().size());
  return plan;
}

}  // namespace evac
