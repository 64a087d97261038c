#include "server/replica/scrubber.h"

namespace evac {
namespace {

constexpr size_t kPacedBatchBlocks = 16;
/// The checks of a disk take turns by batch, and each turn costs a seek.
constexpr size_t kUnpacedBatchBlocks = 128;
constexpr double kMinimumBytesPerSecond = 1 * kMiB;
/// The rate for fresh copies, and for a disk on which damage has been found.
constexpr double kUrgentBytesPerSecond = 8 * kMiB;
/// The scrubber leaves a disk to the copies until it has had none for this long.
constexpr Duration kDelayAfterCopy = 2s;
constexpr Duration kIdleInterval = 1s;
/// A disk that takes less than this to scrub is scrubbed this often, whatever the scrub period.
constexpr Duration kMaximumPassInterval = 1h;
constexpr Duration kFirstPassDelay = 1min;

uint64_t count_damage(const HostedDisk& disk) {
  const ObservedFaults faults = disk.store->get_statistics().faults;
  return faults.checksum_errors + faults.read_errors;
}

/// Returns the disk's extents from a random one, so that frequent restarts still cover them all.
std::deque<ExtentId> list_pass_extents(const HostedDisk& disk) {
  std::vector<ExtentId> extents = disk.store->list_extents();
  const auto start = static_cast<ptrdiff_t>(get_random().draw_below(extents.size()));
  std::ranges::rotate(extents, extents.begin() + start);
  return {extents.begin(), extents.end()};
}

}  // namespace

Task<std::vector<uint32_t>> scrub_extent(const ShardState& shard, HostedDisk& disk, ExtentId extent,
                                         std::function<double()> get_bytes_per_second) {
  std::vector<BlockInfo> table = disk.store->get_table(extent, 0, shard.cluster.extent_blocks);
  std::erase_if(table, [](const BlockInfo& block) { return block.state == BlockState::zero; });
  std::vector<uint32_t> corrupt_indices;
  const size_t batch_blocks = get_bytes_per_second ? kPacedBatchBlocks : kUnpacedBatchBlocks;
  for (size_t first = 0; first < table.size(); first += batch_blocks) {
    std::vector<uint32_t> indices;
    for (size_t index = first; index < std::min(first + batch_blocks, table.size()); ++index) {
      indices.push_back(table[index].index);
    }
    if (get_bytes_per_second) {
      const auto byte_count = static_cast<double>(indices.size() * kBlockSize);
      co_await sleep_for(from_seconds(byte_count / get_bytes_per_second()));
      while (get_now() < disk.last_copy_time + kDelayAfterCopy) co_await sleep_for(kIdleInterval);
    }
    for (const Block& block :
         co_await disk.store->read_blocks(extent, indices, IoPriority::scrub)) {
      std::erase(indices, block.index);
    }
    if (!indices.empty()) disk.degraded.notify_all();
    corrupt_indices.insert(corrupt_indices.end(), indices.begin(), indices.end());
  }
  co_return corrupt_indices;
}

Task<void> run_scrubber(const ShardState& shard, HostedDisk& disk) {
  std::deque<ExtentId> pass;
  TimePoint pass_start = get_now() - kMaximumPassInterval + kFirstPassDelay;
  uint64_t damage_before_pass = 0;
  bool is_pass_urgent = false;
  const auto get_pass_rate = [&] {
    is_pass_urgent |= count_damage(disk) > damage_before_pass;
    return std::max(is_pass_urgent ? kUrgentBytesPerSecond : kMinimumBytesPerSecond,
                    static_cast<double>(disk.store->get_usage().used_bytes) /
                        to_seconds(shard.settings.scrub_period));
  };
  while (!disk.store->has_failed()) {
    if (!disk.unscrubbed_copies.empty()) {
      const ExtentId extent = disk.unscrubbed_copies.front();
      disk.unscrubbed_copies.pop_front();
      co_await scrub_extent(shard, disk, extent, [] { return kUrgentBytesPerSecond; });
    } else if (!pass.empty()) {
      co_await scrub_extent(shard, disk, pass.front(), get_pass_rate);
      pass.pop_front();
    } else {
      co_await sleep_for(kIdleInterval);
      is_pass_urgent = count_damage(disk) > damage_before_pass;
      const Duration interval = std::min(shard.settings.scrub_period, kMaximumPassInterval);
      if (!disk.is_loaded || (!is_pass_urgent && get_now() < pass_start + interval)) continue;
      pass = list_pass_extents(disk);
      pass_start = get_now();
      damage_before_pass = count_damage(disk);
    }
  }
}

}  // namespace evac
