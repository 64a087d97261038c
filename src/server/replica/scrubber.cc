#include "server/replica/scrubber.h"

#include "base/log.h"

namespace evac {
namespace {

/// A paced batch is the work of about one second, and at least this.
constexpr size_t kPacedBatchBlocks = 16;
/// The checks of a disk take turns by batch, and each turn costs a seek.
constexpr size_t kUnpacedBatchBlocks = 128;
constexpr double kMinimumBytesPerSecond = 1 * kMiB;
/// The rate for fresh copies, and for a disk on which damage has been found.
constexpr double kUrgentBytesPerSecond = 8 * kMiB;
/// The scrubber leaves a disk to the copies until it has had none for this long.
constexpr Duration kDelayAfterCopy = 2s;
/// Copies delay each batch by at most this, so that no stream of them stops the scrubber.
constexpr Duration kMaximumCopyDelay = 10s;
constexpr Duration kIdleInterval = 1s;
/// A disk that takes less than this to scrub is scrubbed this often, whatever the scrub period.
constexpr Duration kMaximumPassInterval = 1h;
constexpr Duration kFirstPassDelay = 1min;
/// A pass is paced to end after this share of the period, which leaves time for interruptions.
constexpr double kPassShare = 0.9;
/// A late pass runs up to this much faster.
constexpr double kMaximumSpeedup = 2;
/// A restart repeats this fraction of a period: 10 minutes of 14 days.
constexpr int kSavesPerPeriod = 2048;
constexpr std::string_view kProgressKey = "scrub";

/// Stored on the disk. A jump of the clock changes only the pace.
struct ScrubProgress {
  static constexpr size_t kPositionalFieldCount = 3;

  /// Absent between passes.
  std::optional<ExtentId> next_extent;
  WallTime pass_start;
  std::optional<WallTime> last_completion;
  /// A block of this pass was neither verified nor found corrupt, because all reads failed.
  bool has_unchecked_block = false;
};

uint64_t count_damage(const HostedDisk& disk) {
  const ObservedFaults faults = disk.store->get_statistics().faults;
  return faults.checksum_errors + faults.read_errors;
}

class Scrubber {
 public:
  Scrubber(const ShardState& shard, HostedDisk& disk) : shard_(shard), disk_(disk) {}

  Task<void> run() {
    load_progress();
    while (!disk_.is_loaded) co_await sleep_for(kIdleInterval);
    while (!disk_.store->has_failed()) {
      if (!disk_.unscrubbed_copies.empty()) {
        const ExtentId extent = disk_.unscrubbed_copies.front();
        disk_.unscrubbed_copies.pop_front();
        co_await scrub_extent(shard_, disk_, extent, [] { return kUrgentBytesPerSecond; });
      } else if (progress_.next_extent) {
        co_await continue_pass();
      } else {
        co_await sleep_for(kIdleInterval);
        is_urgent_ = count_damage(disk_) > damage_before_pass_;
        if (is_urgent_ || is_pass_due()) co_await start_pass();
      }
      save_progress();
    }
  }

 private:
  struct PendingExtent {
    ExtentId extent;
    uint64_t size_bytes = 0;
  };

  void load_progress() {
    const RecordStore::Records& records = disk_.store->get_records().list_records();
    if (const auto record = records.find(kProgressKey); record != records.end()) {
      progress_ = decode_value<ScrubProgress>(record->second).value_or(ScrubProgress{});
    }
    disk_.last_scrub_time = progress_.last_completion;
    if (progress_.next_extent) list_pending_extents();
  }

  void save_progress() {
    if (get_now() < save_time_ + shard_.view.get_settings().scrub_period / kSavesPerPeriod ||
        progress_.pass_start == WallTime{})
      return;
    // After a failure, a restart only repeats more of the pass.
    std::ignore =
        disk_.store->get_records().put_record(std::string(kProgressKey), encode_value(progress_));
    save_time_ = get_now();
  }

  void list_pending_extents() {
    for (const ExtentId extent : disk_.store->list_extents()) {
      if (extent < progress_.next_extent) continue;
      pending_.push_back(
          {extent, disk_.store->get_summary(extent).count_stored_blocks() * kBlockSize});
      pending_bytes_ += pending_.back().size_bytes;
    }
  }

  bool is_pass_due() const {
    return get_now() >=
           start_time_ + std::min(shard_.view.get_settings().scrub_period, kMaximumPassInterval);
  }

  Task<void> start_pass() {
    start_time_ = get_now();
    progress_.pass_start = get_wall_time();
    progress_.has_unchecked_block = false;
    if (const Result<uint32_t> result = co_await scrub_metadata(*disk_.store); !result) {
      log_message(LogLevel::warning, "cannot repair metadata: disk={} cause={}", disk_.id,
                  result.error().message);
    }
    damage_before_pass_ = count_damage(disk_);
    progress_.next_extent = ExtentId{};
    list_pending_extents();
  }

  Task<void> continue_pass() {
    if (pending_.empty()) {
      progress_.next_extent.reset();
      if (progress_.has_unchecked_block) co_return;
      disk_.last_scrub_time = progress_.last_completion = get_wall_time();
      co_return;
    }
    const PendingExtent pending = pending_.front();
    const double rate = compute_pass_rate();
    const auto unreadable_blocks = co_await scrub_extent(shard_, disk_, pending.extent, [&] {
      is_urgent_ |= count_damage(disk_) > damage_before_pass_;
      return std::max(
          {is_urgent_ ? kUrgentBytesPerSecond : kMinimumBytesPerSecond, get_nominal_rate(), rate});
    });
    progress_.has_unchecked_block |=
        std::ranges::any_of(unreadable_blocks, [&](const BlockInfo& block) {
          return disk_.store->get_version_info(pending.extent, block.index, block.layer).state ==
                 BlockState::data;
        });
    pending_.pop_front();
    pending_bytes_ -= pending.size_bytes;
    progress_.next_extent = {pending.extent.volume, pending.extent.index + 1};
  }

  double get_pass_seconds() const {
    return kPassShare * to_seconds(shard_.view.get_settings().scrub_period);
  }
  double get_nominal_rate() const {
    return static_cast<double>(disk_.store->get_usage().used_bytes) / get_pass_seconds();
  }
  /// Returns the rate at which the pass ends in time, as far as kMaximumSpeedup allows.
  double compute_pass_rate() const {
    const double remaining_seconds =
        get_pass_seconds() - to_seconds(get_wall_time() - progress_.pass_start);
    return std::min(static_cast<double>(pending_bytes_) / std::max(remaining_seconds, 1e-3),
                    kMaximumSpeedup * get_nominal_rate());
  }

  const ShardState& shard_;
  HostedDisk& disk_;
  ScrubProgress progress_;
  TimePoint save_time_ = get_now();
  /// Of the latest pass.
  TimePoint start_time_ = get_now() - kMaximumPassInterval + kFirstPassDelay;
  std::deque<PendingExtent> pending_;
  uint64_t pending_bytes_ = 0;
  uint64_t damage_before_pass_ = 0;
  bool is_urgent_ = false;
};

}  // namespace

Task<std::vector<BlockInfo>> scrub_extent(const ShardState& shard, HostedDisk& disk,
                                          ExtentId extent,
                                          std::function<double()> get_bytes_per_second) {
  std::vector<BlockInfo> table =
      disk.store->get_record_table(extent, 0, shard.view.get_extent_blocks(extent.volume));
  std::erase_if(table, [](const BlockInfo& block) { return block.state == BlockState::zero; });
  std::vector<BlockInfo> unreadable_blocks;
  const size_t batch_blocks =
      get_bytes_per_second ? std::clamp(static_cast<size_t>(get_bytes_per_second() / kBlockSize),
                                        kPacedBatchBlocks, kUnpacedBatchBlocks)
                           : kUnpacedBatchBlocks;
  // The batches after a slow one make up for it.
  TimePoint end_time = get_now();
  for (size_t first = 0; first < table.size(); first += batch_blocks) {
    std::vector<VersionAddress> addresses;
    for (size_t index = first; index < std::min(first + batch_blocks, table.size()); ++index) {
      addresses.push_back({table[index].index, table[index].layer});
    }
    if (get_bytes_per_second) {
      const TimePoint deadline = get_now() + kMaximumCopyDelay;
      for (; get_now() < std::min(disk.last_copy_time + kDelayAfterCopy, deadline);
           end_time = get_now()) {
        co_await sleep_for(kIdleInterval);
      }
      const auto byte_count = static_cast<double>(addresses.size() * kBlockSize);
      end_time += from_seconds(byte_count / get_bytes_per_second());
    }
    size_t position = first;
    for (const std::optional<Block>& block :
         co_await disk.store->read_versions(extent, std::move(addresses), IoPriority::scrub)) {
      if (!block) {
        unreadable_blocks.push_back(table[position]);
        disk.degraded.notify_all();
      }
      ++position;
    }
    if (get_bytes_per_second) co_await sleep_until(end_time);
  }
  co_return unreadable_blocks;
}

Task<Result<uint32_t>> scrub_metadata(BlockStore& store) {
  const store::SuperblockRepair superblock = co_await store.scrub_superblock();
  const uint32_t damaged_count = EVAC_CO_TRY(co_await store.scrub_journal());
  if (superblock.unrepaired_count == 0) co_return superblock.damaged_count + damaged_count;
  co_return make_error(ErrorCode::io_error, "{} copies of the superblock cannot be rewritten",
                       superblock.unrepaired_count);
}

Task<void> run_scrubber(const ShardState& shard, HostedDisk& disk) {
  co_await Scrubber(shard, disk).run();
}

}  // namespace evac
