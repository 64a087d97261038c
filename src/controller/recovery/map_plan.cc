#include "controller/recovery/map_plan.h"

#include "controller/admission.h"
#include "controller/recovery/planner.h"
#include "map/purge_record.h"
#include "map/snapshot_lineage.h"
#include "map/volume_id.h"

namespace evac {
namespace {

/// Clients and missing disks may know volumes that no present disk does.
constexpr uint32_t kSkippedCreationNumbers = 65536;
/// Exceeds the commits of any period in which no disk stored the map's revision.
constexpr uint64_t kSkippedRevisions = uint64_t{1} << 32U;
constexpr size_t kExtentsPerRound = 8192;

ClusterRecord resolve_cluster(const MapEvidence& evidence, const ClusterRecord& recovering) {
  ClusterRecord cluster =
      evidence.find_common_record<ClusterRecord>(kClusterKey).value_or(recovering);
  cluster.interim_ids = recovering.interim_ids;
  cluster.is_recovering = false;
  cluster.recovery_cause.clear();
  cluster.format_version = recovering.format_version;
  cluster.required_features = recovering.required_features;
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
  cluster.last_recovered_volume =
      make_volume_id(get_creation_number(last_id) + kSkippedCreationNumbers, UINT32_MAX);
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

}  // namespace

Task<MapPlan> plan_rebuild(const MapEvidence& evidence, ClusterRecord cluster) {
  std::vector<std::string> notes;
  MapPlan plan{.table = evidence.disks.build_table(evidence.last_member, notes),
               .cluster = resolve_cluster(evidence, cluster)};
  Planner planner(evidence, plan, std::move(notes));
  ExtentEvidence::Context& context = planner.get_context();
  const size_t missing_server_count = plan.table.count_missing_servers();
  // A disk that was emptied while it was offline still has its former copies.
  context.has_missing_disk = plan.table.count_absent_servers() > 0;
  context.has_copy_of_every_write =
      evidence.undescribed_disks.empty() && missing_server_count < kReplicaCount;
  const bool may_miss_writes = !context.has_copy_of_every_write && missing_server_count > 0;
  if (may_miss_writes) plan.table.mark_missing_disks();
  std::map<std::string, std::string> common_records;
  for (const auto& [key, copy] : evidence.common_records) common_records[key] = copy.value;
  common_records.erase(std::string(kClusterKey));
  common_records[std::string(kVolumeCounterKey)] =
      *encode_record("", plan.cluster.last_recovered_volume).value;
  // A changed value makes every present disk store it with a revision of this history.
  const Duration cluster_time =
      evidence.find_common_record<Duration>(kClusterTimeKey).value_or(0s) + 1ms;
  common_records[std::string(kClusterTimeKey)] = *encode_record("", cluster_time).value;

  const auto is_present = [&](DiskId disk) { return plan.table.get_disk(disk).is_present; };
  LoopSlicer slicer(kExtentsPerRound);
  for (VolumeRecord& volume : resolve_volumes(planner, evidence, common_records)) {
    const uint32_t extent_count = planner.count_extents(volume);
    bool has_present_majority = false;
    for (uint32_t first = 0; first < extent_count; first += kEntriesPerPage) {
      ExtentPage page;
      for (uint32_t index = first; index < std::min(first + kEntriesPerPage, extent_count);
           ++index) {
        page.push_back(
            planner.resolve_entry({volume.id, index}, volume.is_layout_unknown, nullptr));
        const size_t present_count = std::ranges::count_if(page.back().current, is_present);
        has_present_majority |= present_count >= kMajority;
      }
      plan.pages.push_back(encode_record(make_page_key({volume.id, first}), page));
      if (slicer.add_steps(page.size())) co_await yield_round();
    }
    const bool is_unconfirmed = !has_present_majority && missing_server_count >= kMajority;
    if (is_unconfirmed) ++plan.unconfirmed_volume_count;
    if ((may_miss_writes || is_unconfirmed) && !volume.is_shared) {
      volume.layers.keep_unknown_limits(Layer{std::to_underlying(plan.cluster.revision_base)});
    }
    prolong_retention(volume, {cluster_time, get_wall_time()});
    plan.volumes.push_back(encode_record(make_volume_key(volume.id), volume));
  }
  // The unknown limits stay until these disks are reconciled or removed.
  if (plan.unconfirmed_volume_count > 0) plan.table.mark_missing_disks();
  planner.add_records(0);
  for (auto& [key, value] : common_records) plan.records.push_back({key, std::move(value)});
  co_return plan;
}

}  // namespace evac
