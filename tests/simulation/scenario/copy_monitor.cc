#include "simulation/scenario/copy_monitor.h"

#include <fmt/ranges.h>

#include "map/ballot.h"

namespace evac::simulation {
namespace {

std::string format_block(BlockAddress address) {
  return fmt::format("extent={} index={}", address.extent, address.index);
}

std::optional<BlockValue> parse_block(const Block& block) {
  return block.data.empty() ? BlockValue{} : parse_segments(block.data.get_span(), {});
}

Version find_version(const std::map<BlockAddress, Version>& versions, BlockAddress address) {
  const auto found = versions.find(address);
  return found == versions.end() ? Version{} : found->second;
}

BlockValue find_value(const std::map<Layer, BlockValue>& values, Layer limit) {
  const auto next = values.upper_bound(limit);
  return next == values.begin() ? BlockValue{} : std::prev(next)->second;
}

}  // namespace

void CopyMonitor::record_acknowledgement(BlockAddress address, WriteId id, Duration start) {
  if (deleted_volumes_.contains(address.extent.volume)) return;
  BlockRecord& block = blocks_[address];
  const std::optional<Version> version = find_write_version(block, id, start);
  if (!version) {
    return simulator_.report_failure(
        fmt::format("an acknowledged write reached no disk: {} id={}", format_block(address), id));
  }
  for (auto& [older_version, written] : block.versions) {
    if (older_version >= *version) break;
    written.superseded_time = std::min(written.superseded_time, simulator_.get_elapsed());
  }
  block.acknowledged_version = std::max(block.acknowledged_version, *version);
  check_block(address, block);
}

std::optional<Version> CopyMonitor::find_write_version(const BlockRecord& block, WriteId id,
                                                       Duration start) {
  for (const auto& [version, written] : block.versions) {
    if (id != 0 && std::ranges::count(written.value, id) > 0) return version;
  }
  // Zeros, and a write that its client merged into a later one, are not recognizable, so the result
  // is a lower bound. A client need not zero a block that is a hole already.
  for (const auto& [version, written] : block.versions) {
    const bool is_hole = written.value == BlockValue{} && written.superseded_time >= start;
    if (written.time >= start || (id == 0 && is_hole)) return version;
  }
  return std::nullopt;
}

std::optional<Version> CopyMonitor::find_first_version(BlockAddress address, WriteId id) const {
  const auto block = blocks_.find(address);
  if (id == 0 || block == blocks_.end()) return std::nullopt;
  return find_write_version(block->second, id, Duration::max());
}

void CopyMonitor::record_snapshot_block(BlockAddress address, Layer limit,
                                        const BlockValue& value) {
  BlockRecord& block = blocks_[address];
  block.snapshot_values[limit] = value;
  check_block(address, block);
}

void CopyMonitor::remove_snapshot(VolumeId volume, Layer limit) {
  for (auto& [address, block] : blocks_) {
    if (address.extent.volume == volume) block.snapshot_values.erase(limit);
  }
}

void CopyMonitor::remove_volume(VolumeId volume) {
  deleted_volumes_.insert(volume);
  std::erase_if(blocks_, [&](const auto& block) { return block.first.extent.volume == volume; });
}

void CopyMonitor::check_all_blocks() {
  for (auto& [address, block] : blocks_) check_block(address, block);
}

Task<BlockAddress> CopyMonitor::wait_for_new_write() {
  co_await write_received_.wait();
  co_return last_written_address_;
}

void CopyMonitor::exempt_disk(Uuid disk) {
  DiskContents& contents = disks_.at(disk);
  if (!contents.exempt_versions) contents.exempt_versions.emplace();
  update_exempt_versions(contents);
}

void CopyMonitor::record_data_loss(Uuid disk) {
  exempt_disk(disk);
  disks_.at(disk).is_lost = true;
}

bool CopyMonitor::is_fully_replicated() {
  for (const auto& [address, block] : blocks_) {
    if (count_copies(address, block.acknowledged_version, false) < kReplicaCount) return false;
    for (const auto& [limit, value] : block.snapshot_values) {
      if (count_snapshot_copies(address, limit, false) < kReplicaCount) return false;
    }
  }
  return true;
}

std::vector<BlockAddress> CopyMonitor::list_diverged_blocks(ExtentId extent) const {
  std::vector<BlockAddress> addresses;
  for (const auto& [address, block] : blocks_) {
    if (address.extent != extent) continue;
    Version lost_version;
    Version surviving_version;
    for (const DiskId id : map_.find_entry(extent)->get_members()) {
      const DiskContents& disk = disks_.at(map_.get_disks().at(id).uuid);
      Version& version = disk.is_lost ? lost_version : surviving_version;
      version = std::max(version, get_durable_version(disk, address));
    }
    if (lost_version != surviving_version) addresses.push_back(address);
  }
  return addresses;
}

void CopyMonitor::clear_exemptions() {
  for (auto& [uuid, disk] : disks_) {
    disk.exempt_versions.reset();
    disk.exempt_values.clear();
  }
  faulty_log_hosts_.clear();
}

Result<void> CopyMonitor::check_space() const {
  if (reservation_count_ != 0) {
    return make_error(ErrorCode::no_space, "reservation_count={} remain", reservation_count_);
  }
  for (const auto& [id, record] : map_.get_disks()) {
    const BlockStore* store = disks_.at(record.uuid).store;
    if (store == nullptr || record.is_lost()) continue;
    uint64_t expected_bytes = 0;
    for (const ExtentId extent : store->list_extents()) {
      const FoundEntry entry = map_.find_entry(extent);
      if (entry == nullptr || !entry->has_member(id)) {
        return make_error(ErrorCode::no_space, "{} holds extent={} outside the map", id, extent);
      }
      EVAC_TRY(check_retained_versions(id, *store, extent));
      expected_bytes += store->get_summary(extent).count_stored_blocks() * kBlockSize;
    }
    if (store->get_usage().used_bytes != expected_bytes) {
      return make_error(ErrorCode::no_space, "{} has used_bytes={}, expected={}", id,
                        store->get_usage().used_bytes, expected_bytes);
    }
  }
  return {};
}

Result<void> CopyMonitor::check_retained_versions(DiskId id, const BlockStore& store,
                                                  ExtentId extent) const {
  const VolumeRecord* const volume = map_.find_volume(extent.volume);
  if (volume == nullptr) return {};
  for (const BlockInfo& record : store.get_record_table(extent, 0, UINT32_MAX)) {
    const auto reads_record = [&](Layer limit) {
      return store.get_version_info(extent, record.index, limit).version == record.version;
    };
    if (!reads_record(kHeadLimit) &&
        std::ranges::none_of(volume->layers.boundaries, reads_record, &Boundary::limit)) {
      return make_error(ErrorCode::no_space, "no snapshot reads version={} of {} on {}",
                        record.version, format_block({extent, record.index}), id);
    }
  }
  return {};
}

std::vector<BlockStore*> CopyMonitor::list_open_stores() const {
  std::vector<BlockStore*> stores;
  for (const auto& [uuid, disk] : disks_) {
    if (disk.store != nullptr) stores.push_back(disk.store);
  }
  return stores;
}

void CopyMonitor::observe_open(BlockStore& store) {
  DiskContents& disk = disks_[store.get_uuid()];
  log_message(LogLevel::debug, "opened store: uuid={}", store.get_uuid());
  std::vector<Uuid> hosts = std::exchange(disk.possible_hosts, {});
  std::ranges::copy(store.get_log_statistics().opening_hosts, std::back_inserter(hosts));
  for (const Uuid host : hosts) {
    const auto fault = faulty_log_hosts_.find(host);
    const bool is_faulty = fault != faulty_log_hosts_.end();
    if ((is_faulty && fault->second) ||
        (store.is_salvaged() && (is_faulty || faulty_log_hosts_.contains(store.get_uuid())))) {
      exempt_disk(store.get_uuid());
    }
  }
  disk.store = &store;
  disk.is_lost = store.get_device().is_dead();
  check_all_blocks();
}

void CopyMonitor::observe_close(BlockStore& store) {
  DiskContents& disk = disks_.at(store.get_uuid());
  update_exempt_versions(disk);
  for (const auto& [address, block] : blocks_) {
    disk.closed_versions[address] = get_durable_version(disk, address);
    disk.closed_values[address] = get_layer_values(disk, address);
  }
  disk.store = nullptr;
}

Result<void> CopyMonitor::check_write_order(BlockAddress address,
                                            const std::deque<Operation>& history) const {
  const auto block = blocks_.find(address);
  if (block == blocks_.end()) return {};
  std::map<WriteId, const Operation*> writes;
  for (const Operation& operation : history) {
    if (operation.is_write && operation.value[0] != 0) writes[operation.value[0]] = &operation;
  }
  // Among the writes with lower versions.
  const Operation* latest = nullptr;
  for (const auto& [version, written] : block->second.versions) {
    const auto write = writes.find(written.value[0]);
    const Duration send_time =
        write != writes.end() ? std::min(written.time, write->second->end) : written.time;
    if (latest != nullptr && send_time < latest->start) {
      return make_error(ErrorCode::corrupt, "write_order: version={} outranks the later {}",
                        version, format_operation(*latest));
    }
    if (write != writes.end() && (latest == nullptr || write->second->start > latest->start)) {
      latest = write->second;
    }
  }
  return {};
}

void CopyMonitor::observe_write(ExtentId extent, const Block& block) {
  const BlockAddress address{extent, block.index};
  if (deleted_volumes_.contains(extent.volume) || is_floor(extent, block)) return;
  record_version(address, block.version, parse_block(block));
}

void CopyMonitor::observe_version_change(ExtentId extent, uint32_t index, Version stored_version,
                                         Version new_version) {
  if (deleted_volumes_.contains(extent.volume)) return;
  const std::map<Version, WrittenVersion>& versions = blocks_[{extent, index}].versions;
  const auto stored = versions.find(stored_version);
  // Any other version is a floor.
  record_version({extent, index}, new_version,
                 stored != versions.end() ? stored->second.value : BlockValue{});
}

void CopyMonitor::record_version(BlockAddress address, Version version,
                                 const std::optional<BlockValue>& value) {
  log_message(LogLevel::debug, "writing block: {} version={} value={}", format_block(address),
              version, value.value_or(BlockValue{}));
  const auto [written, is_new] = blocks_[address].versions.try_emplace(
      version, simulator_.get_elapsed(), value.value_or(BlockValue{}), Duration::max());
  const VolumeRecord* const volume = map_.find_volume(address.extent.volume);
  if (is_new && value != BlockValue{} && !is_ballot(version) && volume != nullptr &&
      !volume->is_shared) {
    last_written_address_ = address;
    write_received_.notify_all();
  }
  if (written->second.value != value) {
    simulator_.report_failure(
        fmt::format("one version has two contents: {} version={}", format_block(address), version));
  }
}

void CopyMonitor::observe_read(ExtentId extent, const Block& block) {
  const BlockAddress address{extent, block.index};
  if (deleted_volumes_.contains(extent.volume) || is_floor(extent, block)) return;
  const std::map<Version, WrittenVersion>& versions = blocks_[address].versions;
  const auto written = versions.find(block.version);
  if (written == versions.end() || written->second.value != parse_block(block)) {
    simulator_.report_failure(fmt::format("a store returned wrong bytes: {} version={}",
                                          format_block(address), block.version));
  }
}

void CopyMonitor::observe_floor(ExtentId extent, Version floor) {
  if (floor == Version{}) return;
  log_message(LogLevel::debug, "raising floor: extent={} floor={}", extent, floor);
  floors_.emplace(extent, floor);
}

void CopyMonitor::observe_change(BlockStore& store, ExtentId extent) {
  update_exempt_versions(disks_.at(store.get_uuid()));
  for (auto block = blocks_.lower_bound({extent, 0});
       block != blocks_.end() && block->first.extent == extent; ++block) {
    check_block(block->first, block->second);
  }
}

Version CopyMonitor::get_durable_version(const DiskContents& disk, BlockAddress address) const {
  if (disk.store == nullptr) return find_version(disk.closed_versions, address);
  const BlockInfo info = disk.store->get_block_info(address.extent, address.index);
  if (info.state == BlockState::zero && floors_.contains({address.extent, info.version})) {
    // A floor is a copy only of the latest trim below it.
    auto written = blocks_.at(address).versions.upper_bound(info.version);
    while ((--written)->second.value != BlockValue{}) {
    }
    return written->first;
  }
  return info.state == BlockState::corrupt && !disk.exempt_versions ? Version{} : info.version;
}

void CopyMonitor::update_exempt_versions(DiskContents& disk) {
  if (!disk.exempt_versions) return;
  for (const auto& [address, block] : blocks_) {
    Version& version = (*disk.exempt_versions)[address];
    version = std::max(version, get_durable_version(disk, address));
    disk.exempt_values[address].insert(get_layer_values(disk, address));
  }
}

CopyMonitor::LayerValues CopyMonitor::get_layer_values(const DiskContents& disk,
                                                       BlockAddress address) const {
  if (disk.store == nullptr) {
    const auto values = disk.closed_values.find(address);
    return values == disk.closed_values.end() ? LayerValues() : values->second;
  }
  const std::map<Version, WrittenVersion>& versions = blocks_.at(address).versions;
  LayerValues values;
  for (const BlockInfo& record : disk.store->get_record_table(address.extent, address.index, 1)) {
    const BlockInfo stored =
        disk.store->get_version_info(address.extent, address.index, record.layer);
    const auto written = versions.find(stored.version);
    const bool has_data = stored.state != BlockState::zero && written != versions.end();
    values[record.layer] = has_data ? written->second.value : BlockValue{};
  }
  return values;
}

size_t CopyMonitor::count_copies(BlockAddress address, Version version, bool counts_exempt) {
  if (version == Version{}) return kReplicaCount;
  const FoundEntry entry = map_.find_entry(address.extent);
  if (entry == nullptr) return 0;
  size_t copy_count = 0;
  for (const DiskId id : entry->get_members()) {
    const DiskContents& disk = disks_.at(map_.get_disks().at(id).uuid);
    if (disk.is_lost || (disk.exempt_versions && counts_exempt)) continue;
    const bool is_corrupt =
        disk.store != nullptr &&
        disk.store->get_block_info(address.extent, address.index).state == BlockState::corrupt;
    if (!is_corrupt && get_durable_version(disk, address) >= version) ++copy_count;
  }
  for (const auto& [uuid, disk] : disks_) {
    if (!disk.exempt_versions || !counts_exempt) continue;
    if (std::max(find_version(*disk.exempt_versions, address),
                 get_durable_version(disk, address)) >= version) {
      ++copy_count;
    }
  }
  return copy_count;
}

size_t CopyMonitor::count_snapshot_copies(BlockAddress address, Layer limit,
                                          bool counts_exempt) const {
  const BlockRecord& block = blocks_.at(address);
  const FoundEntry entry = map_.find_entry(address.extent);
  if (entry == nullptr) return 0;
  const auto has_contents = [&](const LayerValues& values) {
    return find_value(values, limit) == block.snapshot_values.at(limit);
  };
  size_t copy_count = 0;
  for (const auto& [uuid, disk] : disks_) {
    if (!counts_exempt || !disk.exempt_versions) continue;
    const auto history = disk.exempt_values.find(address);
    if ((history != disk.exempt_values.end() &&
         std::ranges::any_of(history->second, has_contents)) ||
        has_contents(get_layer_values(disk, address))) {
      ++copy_count;
    }
  }
  for (const DiskId id : entry->get_members()) {
    const DiskContents& disk = disks_.at(map_.get_disks().at(id).uuid);
    if (disk.is_lost || (disk.exempt_versions && counts_exempt)) continue;
    if (disk.store == nullptr) {
      if (has_contents(get_layer_values(disk, address))) ++copy_count;
      continue;
    }
    const BlockInfo stored = disk.store->get_version_info(address.extent, address.index, limit);
    if (stored.state == BlockState::corrupt) continue;
    const BlockValue value =
        stored.state == BlockState::zero ? BlockValue{} : block.versions.at(stored.version).value;
    if (value == block.snapshot_values.at(limit)) ++copy_count;
  }
  return copy_count;
}

void CopyMonitor::check_block(BlockAddress address, BlockRecord& block) {
  for (const auto& [limit, value] : block.snapshot_values) {
    if (const size_t count = count_snapshot_copies(address, limit, true); count < kReplicaCount) {
      simulator_.report_failure(
          fmt::format("a snapshot's block has copy_count={}, expected=3: {} limit={} value={}",
                      count, format_block(address), limit, value));
    }
  }
  const size_t copy_count = count_copies(address, block.acknowledged_version, true);
  if (copy_count >= kReplicaCount) return;
  simulator_.report_failure(
      fmt::format("an acknowledged write has copy_count={}, expected=3: {} version={}", copy_count,
                  format_block(address), block.acknowledged_version));
}

}  // namespace evac::simulation
