#include "server/replica/trim_reclaimer.h"

#include "base/log.h"
#include "server/replica/floor_raiser.h"

namespace evac {
namespace {

/// A disk raises one floor in this time, so a fleet of 12,000 changes at most 1,200 entries a
/// second.
constexpr Duration kPassInterval = 10s;
/// It takes only extents of which this share is trimmed.
constexpr uint32_t kTrimmedShareDivisor = 16;
/// The limits of a disk with an excess of trim records, which takes any extent.
constexpr Duration kUrgentPassInterval = 250ms;
constexpr size_t kUrgentBlocksPerPass = 65536;
constexpr size_t kExtentsInParallel = 8;
constexpr Duration kMaximumRetryDelay = 10min;
constexpr Duration kRaiseTimeout = 15s;
/// The default io_timeout, after which most clients no longer send a write.
constexpr Duration kSharedWriteLifetime = 30s;

class TrimReclaimer {
 public:
  TrimReclaimer(ShardState& shard, HostedDisk& disk) : shard_(shard), disk_(disk) {}

  Task<void> run() {
    TimePoint pass_time = get_now();
    TrimPressure previous_pressure = TrimPressure::none;
    while (!disk_.store->has_failed()) {
      co_await sleep_for(kUrgentPassInterval);
      const TrimPressure pressure = disk_.store->get_trim_pressure();
      if (pressure > std::exchange(previous_pressure, pressure)) {
        for (auto& [extent, candidate] : candidates_) {
          candidate.retry_time = {};
          candidate.retry_delay = kUrgentPassInterval;
        }
      }
      const bool is_urgent = pressure != TrimPressure::none;
      if (!disk_.is_loaded || (!is_urgent && get_now() < pass_time + kPassInterval)) {
        continue;
      }
      const std::vector<Candidate*> selected = select_candidates(pressure);
      std::ignore =
          co_await run_concurrently(selected.size(), kExtentsInParallel,
                                    [&](size_t index) { return reclaim_extent(*selected[index]); });
      update_candidates(pressure);
      pass_time = get_now();
    }
  }

 private:
  struct Candidate {
    /// From the previous pass, so that the fence lies below the writes that are in flight.
    TrimmedExtent trimmed;
    /// Every version up to that of `trimmed` was reserved before this time.
    TimePoint observation_time;
    TimePoint retry_time;
    Duration retry_delay = kUrgentPassInterval;
  };

  /// A write to a shared volume can fail if a fence overtakes it, so only pressure justifies one.
  static bool permits_fence(const Candidate& candidate, TrimPressure pressure) {
    if (!candidate.trimmed.highest_version.is_shared()) return true;
    return pressure == TrimPressure::index_space ||
           (pressure == TrimPressure::memory &&
            get_now() >= candidate.observation_time + kSharedWriteLifetime);
  }

  /// A refused attempt would double the retry delay, which would then outlast the transition.
  bool is_moving(ExtentId extent) const {
    const auto found = disk_.replicas.find(extent);
    return found != disk_.replicas.end() && found->second->entry.is_moving();
  }

  void update_candidates(TrimPressure pressure) {
    std::map<ExtentId, Candidate> previous = std::exchange(candidates_, {});
    for (const TrimmedExtent& trimmed : disk_.store->list_trimmed_extents()) {
      candidates_.insert(previous.extract(trimmed.extent));
      Candidate& candidate = candidates_[trimmed.extent];
      const Version version = candidate.trimmed.highest_version;
      const bool is_aging = version.is_shared() && pressure == TrimPressure::memory &&
                            version > disk_.store->get_summary(trimmed.extent).version_floor;
      candidate.trimmed.record_count = trimmed.record_count;
      if (is_aging || version == trimmed.highest_version) continue;
      candidate.trimmed = trimmed;
      candidate.observation_time = get_now();
    }
  }

  std::vector<Candidate*> select_candidates(TrimPressure pressure) {
    const bool is_urgent = pressure != TrimPressure::none;
    std::vector<Candidate*> selected;
    for (auto& [extent, candidate] : candidates_) {
      const uint32_t minimum_count =
          is_urgent ? 0 : shard_.view.get_extent_blocks(extent.volume) / kTrimmedShareDivisor;
      if (candidate.trimmed.record_count >= minimum_count && candidate.retry_time <= get_now() &&
          permits_fence(candidate, pressure) && !is_moving(extent)) {
        selected.push_back(&candidate);
      }
    }
    // The members of an extent break ties differently, so that they rarely collide.
    std::ranges::sort(selected, std::greater(), [&](const Candidate* candidate) {
      return std::pair(
          candidate->trimmed.record_count,
          mix_bits(hash_value(candidate->trimmed.extent) ^ mix_bits(std::to_underlying(disk_.id))));
    });
    size_t count = 0;
    for (uint64_t block_count = 0;
         count < selected.size() && block_count < (is_urgent ? kUrgentBlocksPerPass : 1); ++count) {
      block_count += shard_.view.get_extent_blocks(selected[count]->trimmed.extent.volume);
    }
    selected.resize(count);
    return selected;
  }

  Task<Result<void>> reclaim_extent(Candidate& candidate) {
    const Result<void> result = co_await run_with_timeout(
        kRaiseTimeout, raise_extent_floor(shard_, disk_, candidate.trimmed.extent,
                                          candidate.trimmed.highest_version));
    if (result) {
      candidate.retry_delay = kUrgentPassInterval;
      co_return {};
    }
    log_message(LogLevel::debug, "cannot reclaim trim records: disk={} cause={}", disk_.id,
                result.error().message);
    candidate.retry_time = get_now() + candidate.retry_delay;
    candidate.retry_delay = std::min(2 * candidate.retry_delay, kMaximumRetryDelay);
    co_return {};
  }

  ShardState& shard_;
  HostedDisk& disk_;
  std::map<ExtentId, Candidate> candidates_;
};

}  // namespace

Task<void> reclaim_trim_records(ShardState& shard, HostedDisk& disk) {
  co_await TrimReclaimer(shard, disk).run();
}

}  // namespace evac
