#include "fleet/fleet_setup.h"

#include <fstream>
#include <sstream>

namespace evac::fleet {
namespace {

constexpr uint32_t kDisksPerServer = 20;
constexpr uint32_t kServersPerRack = 15;
constexpr uint64_t kExtentsPerVolume = 1U << 14U;
/// Rebalancing has ended if it copies nothing for this long.
constexpr Duration kIdleTime = 20s;
constexpr double kUnlimitedRate = 1e15;

/// For each extent, indices into the result of list_disks_by_slot.
using StoredPlacement = std::vector<std::array<uint32_t, kReplicaCount>>;

/// Each server has disks of one batch, and each rack has servers of all batches.
void add_servers(ModelCluster& cluster, const FleetOptions& options, bool is_newest_batch) {
  for (uint32_t index = 0; index < options.server_count; ++index) {
    const std::string firmware = fmt::format("FW{}", index % options.firmware_count);
    if ((firmware == kNewestFirmware) != is_newest_batch) continue;
    cluster.add_shard({.server = fmt::format("server-{}", index),
                       .rack = fmt::format("rack-{}", index / kServersPerRack),
                       .firmwares = std::vector(kDisksPerServer, firmware),
                       .capacity_bytes = static_cast<uint64_t>(options.disk_terabytes * 1e12)});
  }
  cluster.wait_for_shards();
}

Result<void> create_volumes(ModelCluster& cluster, uint64_t extent_count) {
  for (uint64_t first = 0; first < extent_count; first += kExtentsPerVolume) {
    const uint64_t number = cluster.get_map().get_volumes().size() + 1;
    const DiskModel& model = cluster.get_model();
    EVAC_TRY(cluster.call_controller(CreateVolumeRequest{
        .name = fmt::format("volume-{}", number),
        .size_bytes = std::min(kExtentsPerVolume, extent_count - first) * model.get_extent_size(),
        .creation_id = Random(number).draw_uuid(),
        .extent_blocks = model.get_extent_blocks()}));
  }
  return {};
}

/// Disk ids depend on the order of registration, whereas this order is the same in every run.
std::vector<DiskId> list_disks_by_slot(const MapState& map) {
  std::vector<DiskId> disks;
  for (const auto& [id, record] : map.get_disks()) disks.push_back(id);
  std::ranges::sort(disks, {}, [&](DiskId id) {
    return std::tie(map.find_disk(id)->server, map.find_disk(id)->path);
  });
  return disks;
}

Result<void> save_placement(const ModelCluster& cluster, const std::string& path) {
  boost::unordered_flat_map<DiskId, uint32_t> slots;
  for (const DiskId disk : list_disks_by_slot(cluster.get_map())) slots.emplace(disk, slots.size());
  StoredPlacement placement;
  cluster.visit_extents([&](ExtentId, const ExtentEntry& entry) {
    std::ranges::transform(entry.current, placement.emplace_back().begin(),
                           [&](DiskId disk) { return slots[disk]; });
  });
  if (std::ofstream(path, std::ios::binary) << encode_value(placement) << std::flush) return {};
  return make_error(ErrorCode::io_error, "cannot write path={}", path);
}

Result<void> load_placement(ModelCluster& cluster, const std::string& path) {
  std::ostringstream text;
  if (!(text << std::ifstream(path, std::ios::binary).rdbuf())) {
    return make_error(ErrorCode::io_error, "cannot read path={}", path);
  }
  const auto placement = EVAC_TRY(decode_value<StoredPlacement>(text.view()));
  const std::vector<DiskId> disks = list_disks_by_slot(cluster.get_map());
  const uint64_t extent_size = cluster.get_model().get_extent_size();
  const VolumeRecord volume{.id = VolumeId{1},
                            .name = "volume",
                            .size_bytes = placement.size() * extent_size,
                            .state = VolumeState::ready,
                            .extent_size_shift = static_cast<uint8_t>(
                                std::countr_zero(extent_size / DiskModel::kExtentSize))};
  Transaction transaction{.changes = {encode_record(kVolumeCounterKey, volume.id),
                                      encode_record(make_volume_key(volume.id), volume)}};
  ExtentPage page;
  for (uint32_t index = 0; index < placement.size(); ++index) {
    if (std::ranges::max(placement[index]) >= disks.size()) {
      return make_error(ErrorCode::invalid_argument, "path={} is of a larger fleet", path);
    }
    ReplicaSet& members = page.emplace_back(Epoch::first).current;
    std::ranges::transform(placement[index], members.begin(),
                           [&](uint32_t slot) { return disks[slot]; });
    std::ranges::sort(members);
    const bool is_last = index + 1 == placement.size();
    if (page.size() < kEntriesPerPage && !is_last) continue;
    transaction.changes.push_back(
        encode_record(make_page_key({volume.id, index}), std::exchange(page, {})));
    if (transaction.changes.size() < Transaction::kMaximumSize && !is_last) continue;
    EVAC_TRY(cluster.commit_transaction(std::exchange(transaction, {})));
  }
  return {};
}

}  // namespace

Result<void> set_up_fleet(ModelCluster& cluster, const FleetOptions& options) {
  const uint64_t extent_size = options.extent_gibibytes * kGiB;
  cluster.get_model().set_extent_size(extent_size);
  const auto extent_count = static_cast<uint64_t>(options.data_petabytes * 1e15) / extent_size;
  add_servers(cluster, options, false);
  if (!options.load_path.empty()) {
    add_servers(cluster, options, true);
    return load_placement(cluster, options.load_path);
  }
  uint64_t late_count = options.growth == "none" ? extent_count : 0;
  if (options.growth == "volumes") late_count = extent_count / options.firmware_count;
  EVAC_TRY(create_volumes(cluster, extent_count - late_count));
  add_servers(cluster, options, true);
  EVAC_TRY(create_volumes(cluster, late_count));
  DiskModel& model = cluster.get_model();
  model.set_rates({kUnlimitedRate, kUnlimitedRate, kUnlimitedRate});
  for (double byte_count = -1;
       std::exchange(byte_count, model.get_copied_bytes()) < model.get_copied_bytes();) {
    cluster.run_for(kIdleTime);
  }
  return options.save_path.empty() ? Result<void>() : save_placement(cluster, options.save_path);
}

}  // namespace evac::fleet
