#include "storage/synchronizer.h"

#include "base/log.h"
#include "storage/copy_plan.h"

namespace evac {
namespace {

/// How long sufficient answers wait for the other members, which may be better sources.
constexpr Duration kStragglerTimeout = 100ms;
constexpr Duration kAbandonTimeout = 2s;
/// Up to this extent size, a table costs no more than the round trip that a digest could save.
constexpr uint32_t kSmallExtentBlocks = 64;
constexpr Duration kThrottleRecheckInterval = 50ms;
constexpr size_t kBatchesPerJob = 2;
constexpr size_t kBatchesPerDisk = 4;
constexpr size_t kMaximumUnscrubbedCopies = 65536;

bool is_throttled(IoPriority priority) { return priority > IoPriority::exposed; }

/// One run of a SynchronizationJob. It is cancelled when the replica's epoch changes.
class Synchronization {
 public:
  Synchronization(ShardState& shard, HostedDisk& disk, Replica& replica, SynchronizationJob& job)
      : shard_(shard),
        disk_(disk),
        replica_(replica),
        job_(job),
        observed_{replica.entry, std::max(shard.revision, replica.offer_revision)} {}

  Task<Result<void>> run() {
    if (shard_.cluster.extent_blocks > kSmallExtentBlocks) {
      EVAC_CO_TRY(co_await collect_tables(0));
      if (has_matching_digests()) co_return {};
    }
    EVAC_CO_TRY(co_await collect_tables(shard_.cluster.extent_blocks));
    EVAC_CO_TRY(co_await copy_missing_blocks(false));
    if (!check_missing_blocks()) EVAC_CO_TRY(co_await resolve_unreadable_blocks());
    if (job_.copied_block_count > 0 && disk_.unscrubbed_copies.size() < kMaximumUnscrubbedCopies) {
      disk_.unscrubbed_copies.push_back(replica_.extent);
    }
    co_return {};
  }

 private:
  Task<Result<void>> copy_missing_blocks(bool is_exhaustive) {
    missing_ =
        find_missing_blocks(observed_.entry, tables_, disk_.id, rank_sources(), is_exhaustive);
    if (missing_.empty()) co_return {};
    const auto new_block_count = std::ranges::count_if(missing_, [&](const MissingBlock& block) {
      return block.sources[0].block.state != BlockState::zero &&
             get_local_block(block.index).state == BlockState::zero;
    });
    const auto reservation = EVAC_CO_TRY(disk_.store->reserve_space(
        replica_.extent, static_cast<uint32_t>(new_block_count), get_space_class()));
    while (const std::optional<DiskId> source = find_next_source()) {
      EVAC_CO_TRY(co_await copy_from_source(*source));
    }
    co_return {};
  }

  Result<void> check_missing_blocks() const {
    for (const MissingBlock& block : missing_) {
      if (block.is_acceptable(get_local_block(block.index))) continue;
      return make_error(ErrorCode::corrupt,
                        "no readable copy of extent={} block_index={} at version={}",
                        replica_.extent, block.index, block.floor);
    }
    return {};
  }

  /// Once no member is left to ask, takes a lower version in place of one that was never saved, and
  /// otherwise stores the version without its data.
  Task<Result<void>> resolve_unreadable_blocks() {
    co_await refresh_silent_members();
    if (!tables_.get_quorum(observed_.entry).is_exhaustive(make_presence_lookup())) {
      co_return check_missing_blocks();
    }
    EVAC_CO_TRY(co_await copy_missing_blocks(true));
    for (const MissingBlock& block : missing_) {
      if (!block.is_lost(get_local_block(block.index))) continue;
      log_message(LogLevel::error, "no intact copy: disk={} extent={} block_index={} version={}",
                  disk_.id, replica_.extent, block.index, block.floor);
      EVAC_CO_TRY(co_await disk_.store->write_lost_block(replica_.extent, block.index, block.floor,
                                                         get_space_class()));
      disk_.degraded.notify_all();
    }
    co_return check_missing_blocks();
  }

  BlockInfo get_local_block(uint32_t index) const {
    return disk_.store->get_block_info(replica_.extent, index);
  }

  bool is_planned() const { return job_.priority != IoPriority::repair; }

  SpaceClass get_space_class() const {
    const bool is_new_member = !contains_disk(observed_.entry.current, disk_.id);
    return is_planned() && is_new_member ? SpaceClass::planned_move : SpaceClass::repair;
  }

  Quorum::PresenceLookup make_presence_lookup() const {
    return [this](DiskId disk) { return shard_.directory.get_presence(disk, observed_.revision); };
  }

  Task<void> refresh_silent_members() {
    DiskList silent_disks;
    for (const DiskId disk : observed_.entry.get_members()) {
      if (!tables_.get_tables().contains(disk)) silent_disks.push_back(disk);
    }
    return shard_.directory.refresh_locations(silent_disks);
  }

  /// Fails while the union rule would skip an offline member that has had too little time to
  /// return.
  Result<void> check_offline_timeout(const Quorum& quorum) {
    const DiskId skipped = quorum.find_skipped_member(make_presence_lookup());
    if (std::exchange(replica_.awaited_member, skipped) != skipped) replica_.wait_start = get_now();
    if (skipped == DiskId::none || get_now() >= replica_.wait_start + kOfflineMemberTimeout) {
      return {};
    }
    return make_error(ErrorCode::unavailable, "extent={} waits up to timeout={}s for offline {}",
                      replica_.extent, to_seconds(kOfflineMemberTimeout), skipped);
  }

  Task<Result<void>> collect_tables(uint32_t block_count) {
    const ExtentEntry& entry = observed_.entry;
    tables_ = {};
    ReplicaRound round(shard_.directory, replica_.extent, observed_);
    tables_.request_tables(
        round, entry.get_members(),
        {.block_count = block_count,
         .peer_start_revision = replica_.is_verified ? Revision::none : disk_.start_revision});
    while (!round.get_pending_disks().empty() && !round.get_redirect()) {
      const Quorum quorum = tables_.get_quorum(entry);
      const bool can_proceed = quorum.get_read_floor() && quorum.find_answer(disk_.id) != nullptr;
      if (!co_await round.wait_for_progress(can_proceed ? get_now() + kStragglerTimeout
                                                        : TimePoint::max())) {
        break;
      }
    }
    if (!round.get_redirect() && !tables_.get_quorum(entry).get_read_floor()) {
      co_await refresh_silent_members();
    }
    if (round.get_redirect()) co_return std::unexpected(round.describe_failure());
    const Quorum quorum = tables_.get_quorum(entry);
    EVAC_CO_TRY(check_offline_timeout(quorum));
    if (quorum.find_answer(disk_.id) != nullptr && quorum.can_synchronize(make_presence_lookup())) {
      co_return {};
    }
    co_return std::unexpected(round.describe_failure());
  }

  /// True if the members whose versions equal the local ones are sufficient by themselves.
  bool has_matching_digests() const {
    const ExtentSummary& local = tables_.get_tables().at(disk_.id).response.summary;
    if (local.corrupt_block_count > 0) return false;
    Quorum matching(observed_.entry);
    bool do_all_match = true;
    for (const auto& [disk, table] : tables_.get_tables()) {
      const bool does_match = table.response.summary.digest == local.digest;
      if (does_match) matching.record_answer(make_answer(disk, table.response.status));
      do_all_match &= does_match;
    }
    return do_all_match || matching.get_read_floor();
  }

  DiskList rank_sources() const {
    DiskList sources;
    for (const auto& [disk, table] : tables_.get_tables()) {
      if (disk != disk_.id) sources.push_back(disk);
    }
    std::ranges::sort(sources, {}, [&](DiskId disk) {
      const ReplicaStatus& status = tables_.get_tables().at(disk).response.status;
      return std::tuple(disk != job_.preferred_source, status.is_slow, status.is_flagged,
                        !contains_disk(observed_.entry.current, disk), status.queue_length, disk);
    });
    return sources;
  }

  /// Returns the source to try next for `block`, or null if it is obtained or none is left.
  const MissingBlock::Source* find_untried_source(const MissingBlock& block) const {
    const bool is_done = block.tried_count == block.sources.size() ||
                         block.is_obtained(get_local_block(block.index));
    return is_done ? nullptr : &block.sources[block.tried_count];
  }

  std::optional<DiskId> find_next_source() const {
    for (const MissingBlock& block : missing_) {
      if (const MissingBlock::Source* source = find_untried_source(block)) return source->disk;
    }
    return std::nullopt;
  }

  /// Copies the blocks whose next source is `source`, in the order of their position on it.
  Task<Result<void>> copy_from_source(DiskId source) {
    const TableSet::Table& table = tables_.get_tables().at(source);
    std::vector<uint32_t> positions;
    std::vector<Block> zero_blocks;
    for (MissingBlock& block : missing_) {
      const MissingBlock::Source* next = find_untried_source(block);
      if (next == nullptr || next->disk != source) continue;
      ++block.tried_count;
      if (next->block.state == BlockState::zero) {
        zero_blocks.push_back({block.index, next->block.version});
      } else {
        positions.push_back(table.positions.at(block.index));
      }
    }
    EVAC_CO_TRY(co_await store_blocks(std::move(zero_blocks)));
    std::ranges::sort(positions);

    size_t next_index = 0;
    const auto copy_batches = [&](size_t /*worker_index*/) -> Task<Result<void>> {
      Result<void> result;
      while (result && next_index < positions.size()) {
        std::vector<uint32_t> indices(std::min(get_batch_size(), positions.size() - next_index));
        for (uint32_t& index : indices) {
          index = table.response.blocks[positions[next_index++]].index;
        }
        result = co_await copy_batch(source, std::move(indices));
      }
      next_index = positions.size();
      co_return result;
    };
    const size_t worker_count =
        std::min<size_t>(kBatchesPerJob, divide_rounding_up(positions.size(), get_batch_size()));
    co_return co_await run_concurrently(worker_count, worker_count, copy_batches);
  }

  bool is_rotational() const { return disk_.store->get_device().get_properties().is_rotational; }

  size_t get_batch_size() const {
    return is_throttled(job_.priority) ? shard_.copy_pacer.get_batch_size(is_rotational())
                                       : get_maximum_batch_size(is_rotational());
  }

  Task<Result<void>> copy_batch(DiskId source, std::vector<uint32_t> indices) {
    // The window holds kBatchesPerDisk batches of the present size.
    const size_t maximum_size = get_maximum_batch_size(is_rotational());
    Semaphore& window =
        disk_.copy_windows.try_emplace(job_.priority, maximum_size * kBatchesPerDisk).first->second;
    const Semaphore::Permit permit = co_await window.acquire(
        std::min(maximum_size, indices.size() * maximum_size / get_batch_size()));
    // The batch size can shrink during the wait.
    for (std::span remaining(indices); !remaining.empty();) {
      EVAC_CO_TRY(co_await wait_for_throttle());
      const std::span part = remaining.first(std::min(remaining.size(), get_batch_size()));
      remaining = remaining.subspan(part.size());
      if (is_throttled(job_.priority)) shard_.copy_pacer.record_batch(part.size() * kBlockSize);
      EVAC_CO_TRY(co_await transfer_blocks(source, {part.begin(), part.end()}));
    }
    co_return {};
  }

  Task<Result<void>> transfer_blocks(DiskId source, std::vector<uint32_t> indices) {
    auto response = co_await shard_.directory.call(
        FetchBlocksRequest{{source, replica_.extent, observed_.entry.epoch, observed_.revision},
                           std::move(indices),
                           job_.priority});
    // Any failure of the source is reported as such, so that this disk is not blamed for it.
    if (!response || response->status.is_stale) {
      co_return make_error(ErrorCode::unavailable, "cannot read extent={} from {}: {}",
                           replica_.extent, source,
                           response ? "the entry is outdated" : response.error().message);
    }
    if (!std::ranges::all_of(response->blocks, [&](const Block& block) {
          return block.index < shard_.cluster.extent_blocks && is_intact(block);
        })) {
      co_return make_error(ErrorCode::unavailable, "blocks of extent={} from {} arrived damaged",
                           replica_.extent, source);
    }
    const size_t block_count = response->blocks.size();
    EVAC_CO_TRY(co_await store_blocks(std::move(response->blocks)));
    job_.copied_block_count += block_count;
    disk_.copied_block_count += block_count;
    disk_.last_copy_time = get_now();
    co_return {};
  }

  Task<Result<void>> store_blocks(std::vector<Block> blocks) {
    if (blocks.empty()) co_return {};
    co_return co_await disk_.store->write_blocks(replica_.extent, std::move(blocks), job_.priority,
                                                 get_space_class());
  }

  /// Waits until a batch may be copied. Fails if the job is paused or nobody waits for it.
  Task<Result<void>> wait_for_throttle() {
    CopyPacer::Ticket ticket(shard_.copy_pacer);
    while (true) {
      const TimePoint now = get_now();
      if (job_.waiter_count == 0 && now > job_.last_wait_end + kAbandonTimeout) {
        co_return make_error(ErrorCode::retry, "nobody waits for extent={}", replica_.extent);
      }
      if (!is_planned()) co_return {};
      if (shard_.settings.is_evacuation_paused) {
        co_return make_error(ErrorCode::retry, "evacuation is paused");
      }
      if (!is_throttled(job_.priority)) co_return {};
      // Otherwise the scrubber would use the latency budget that the throttle has freed.
      disk_.last_copy_time = now;
      if (co_await ticket.wait_for_turn(now + kThrottleRecheckInterval)) co_return {};
    }
  }

  ShardState& shard_;
  HostedDisk& disk_;
  Replica& replica_;
  SynchronizationJob& job_;
  ObservedEntry observed_;
  TableSet tables_;
  std::vector<MissingBlock> missing_;
};

Task<void> run_job(ShardState& shard, HostedDisk& disk, Replica& replica, SynchronizationJob& job) {
  job.result = co_await Synchronization(shard, disk, replica, job).run();
  if (*job.result) disk.mark_verified(replica);
  job.ended.notify_all();
}

}  // namespace

Task<Result<SynchronizationProgress>> synchronize_replica(ShardState& shard, HostedDisk& disk,
                                                          std::shared_ptr<Replica> replica,
                                                          IoPriority priority,
                                                          DiskId preferred_source,
                                                          TimePoint deadline) {
  uint32_t copied_block_count = 0;
  // The batches of a throttled job wait behind other throttled ones, possibly for many seconds.
  if (replica->job && !replica->job->result && is_throttled(replica->job->priority) &&
      !is_throttled(priority)) {
    copied_block_count = replica->job->copied_block_count;
    replica->cancel_synchronization();
  }
  if (!replica->job || (replica->job->result && !*replica->job->result)) {
    replica->job = std::make_shared<SynchronizationJob>();
    replica->job->copied_block_count = copied_block_count;
    replica->job->task.spawn(run_job(shard, disk, *replica, *replica->job));
  }
  const std::shared_ptr<SynchronizationJob> job = replica->job;
  job->priority = job->waiter_count == 0 ? priority : std::min(job->priority, priority);
  job->preferred_source = preferred_source;
  ++job->waiter_count;
  const ScopeExit leave([&] {
    --job->waiter_count;
    job->last_wait_end = get_now();
  });
  if (!job->result) co_await job->ended.wait_until(deadline);
  if (!job->result) co_return SynchronizationProgress{false, job->copied_block_count};
  if (replica->job == job) replica->job.reset();
  EVAC_CO_TRY(*job->result);
  co_return SynchronizationProgress{true, job->copied_block_count};
}

}  // namespace evac
