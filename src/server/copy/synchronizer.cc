#include "server/copy/synchronizer.h"

#include "base/log.h"
#include "server/copy/block_copier.h"
#include "server/copy/block_reversion.h"
#include "server/copy/copy_space.h"
#include "server/copy/disputed_blocks.h"
#include "server/copy/read_back.h"
#include "server/replica/last_copy.h"

namespace evac {
namespace {

/// How long sufficient answers wait for the other members, which may be better sources.
constexpr Duration kStragglerTimeout = 100ms;
constexpr Duration kRelayTimeout = 3s;
/// Outside a move, a table is relayed once the connection has been down for this long, and no relay
/// has failed meanwhile. A cold start would otherwise overload the controllers, and their outage
/// would delay the verification of other extents.
constexpr Duration kRelayDelay = 10s;
/// Up to this extent size, a table costs no more than the round trip that a digest could save.
constexpr uint32_t kSmallExtentBlocks = 64;
/// The tables of a smaller extent are together no larger than one block.
constexpr uint32_t kLargeTableBlocks = 2048;
constexpr size_t kMaximumUnscrubbedCopies = 65536;
/// Concurrent writes of lost blocks share a journal commit.
constexpr size_t kLostBlocksInParallel = 256;
/// After this many, the controller chooses another disk.
constexpr uint32_t kMaximumFailedReadBacks = 3;

/// The timeout keeps a silent member of one extent from delaying the others.
Task<void> hold_permit(Semaphore::Permit permit, Duration timeout) {
  co_await sleep_for(timeout);
  permit.reset();
}

/// One run of a SynchronizationJob. It is cancelled when the replica's epoch changes.
class Synchronization {
 public:
  Synchronization(ShardState& shard, HostedDisk& disk, Replica& replica, SynchronizationJob& job,
                  bool waits_for_stragglers)
      : shard_(shard),
        disk_(disk),
        replica_(replica),
        job_(job),
        waits_for_stragglers_(waits_for_stragglers),
        observed_{replica.entry, std::max(shard.view.get_revision(), replica.offer_revision)},
        copier_(shard, disk, replica.extent, observed_, job,
                [this](const Block& block) { return disputes_.admit_block(block); }) {}

  Task<Result<void>> run() {
    const ExtentEntry& entry = observed_.entry;
    // A new member also has the writes of clients, and the copies of an earlier process.
    if (entry.is_moving() && replica_.unread_blocks.empty()) {
      replica_.unread_blocks.assign(shard_.view.get_cluster().extent_blocks,
                                    copier_.is_new_member());
    }
    EVAC_CO_TRY(co_await complete_reversion(shard_, disk_, replica_));
    EVAC_CO_TRY(co_await copy_from_peers());
    replica_.retained_blocks.clear();
    std::erase_if(replica_.accepted_losses, [&](const auto& loss) {
      return get_local_block(loss.first).state != BlockState::corrupt;
    });
    EVAC_CO_TRY(co_await record_verification());
    EVAC_CO_TRY(co_await verify_copies());
    record_possible_holders();
    if (!needs_read_back() && job_.copied_block_count > 0 &&
        disk_.unscrubbed_copies.size() < kMaximumUnscrubbedCopies) {
      disk_.unscrubbed_copies.push_back(replica_.extent);
    }
    // A full member that stays must not block the repair or drain of another one.
    co_return entry.is_moving() ? Result<void>() : space_status_;
  }

  /// True if the run has not waited for the table of some member.
  bool has_skipped_member() const { return has_skipped_member_; }

 private:
  Task<Result<void>> record_verification() {
    EVAC_CO_TRY(co_await disputes_.settle_survivor_copies());
    if (disk_.mirror.has_survivor_mark(replica_.extent)) co_return {};
    replica_.unverified_blocks = unverified_blocks_;
    if (unverified_blocks_.empty()) disk_.mark_verified(replica_);
    co_return {};
  }

  /// A cutover frees the former copies, so the new ones must be known to be intact. The exception
  /// is one that all I/O waits for, and that frees only failed disks.
  bool needs_read_back() const {
    const ExtentEntry& entry = observed_.entry;
    if (!entry.is_moving() || !contains_disk(*entry.next, disk_.id)) return false;
    return share_majority(entry.current, *entry.next) ||
           std::ranges::any_of(entry.get_members(), [&](DiskId disk) {
             return !contains_disk(*entry.next, disk) &&
                    make_presence_lookup()(disk) < DiskPresence::failed;
           });
  }

  void record_possible_holders() {
    if (disk_.store->get_summary(replica_.extent).corrupt_block_count == 0) return;
    const DiskList disks = list_silent_members();
    job_.possible_holders.emplace(disks.begin(), disks.end());
  }

  /// Precondition: the replica has every version.
  Task<Result<void>> verify_copies() {
    co_await mark_freed_blocks(shard_, disk_, replica_, observed_);
    // No peer has supplied an intact copy of these blocks.
    for (const MissingBlock& block : missing_) {
      if (get_local_block(block.index).state == BlockState::corrupt) set_unread(block.index, false);
    }
    uint32_t corrupt_count = 0;
    if (needs_read_back()) {
      corrupt_count =
          EVAC_CO_TRY(co_await read_back_blocks(shard_, disk_, replica_, copier_, job_.priority));
    }
    if (corrupt_count == 0) {
      replica_.synchronized_epoch = observed_.entry.epoch;
      co_return {};
    }
    ++job_.failed_read_back_count;
    co_return make_error(ErrorCode::io_error,
                         "{} has not stored block_count={} of extent={} intact", disk_.id,
                         corrupt_count, replica_.extent);
  }

  Task<Result<void>> copy_from_peers() {
    // A planned move fails here if the disk lacks room for the extent's reservation.
    EVAC_CO_TRY(disk_.store->reserve_space(replica_.extent, 0, copier_.get_space_class()));
    if (shard_.view.get_cluster().extent_blocks > kSmallExtentBlocks) {
      EVAC_CO_TRY(co_await collect_tables(0));
      if (has_matching_digests()) co_return {};
    }
    EVAC_CO_TRY(co_await collect_whole_tables());
    EVAC_CO_TRY(co_await revert_disproved_blocks(shard_, disk_, replica_, observed_, tables_));
    EVAC_CO_TRY(co_await copy_missing_blocks(false));
    if (EVAC_CO_TRY(co_await revert_corrupt_blocks(shard_, disk_, replica_, observed_, tables_))) {
      co_return make_error(ErrorCode::retry, "{} has reverted a block of extent={}", disk_.id,
                           replica_.extent);
    }
    if (!check_missing_blocks(false)) {
      const Result<void> result = co_await resolve_unreadable_blocks();
      // The floor of a read needs only versions, so the other blocks do not wait for this data.
      if (has_all_versions() && co_await adopt_floor()) {
        EVAC_CO_TRY(co_await record_verification());
        if (!result && copier_.is_new_member()) EVAC_CO_TRY(co_await verify_copies());
      }
      EVAC_CO_TRY(result);
    }
    EVAC_CO_TRY(co_await adopt_floor());
    co_return {};
  }

  Task<Result<void>> copy_missing_blocks(bool is_exhaustive) {
    // This replica's own table can mask its read errors.
    missing_ = co_await find_missing_blocks(
        observed_.entry, tables_, std::bind_front(&Synchronization::get_local_block, this),
        rank_sources(), is_exhaustive);
    if (missing_.empty()) co_return {};
    // The trims can free the space that the other blocks need.
    EVAC_CO_TRY(co_await store_zero_blocks());
    auto reservation = reserve_copy_space(disk_, replica_, tables_, select_space_class(), missing_);
    // A verified replica needs no space for the writes that it has refused.
    if ((!reservation || !reservation->status) && disk_.restore_verification(replica_)) {
      co_return make_error(ErrorCode::retry, "{} has lost no block of extent={}", disk_.id,
                           replica_.extent);
    }
    const CopySpace space = EVAC_CO_TRY(std::move(reservation));
    space_status_ = space.status;
    unverified_blocks_ = space.unverified_blocks;
    Result<void> source_status;
    while (const std::optional<DiskId> source = find_next_source()) {
      Result<void> result = co_await copy_from_source(*source);
      if (result) continue;
      if (result.error().code != ErrorCode::unavailable) co_return result;
      source_status = std::move(result);
    }
    EVAC_CO_TRY(co_await disputes_.settle_blocks(missing_));
    // The blocks of a source that failed are not unreadable, so they must not lower the floor.
    if (source_status || (!is_exhaustive && check_missing_blocks(false))) co_return {};
    co_return source_status;
  }

  /// Only a copy that replaces an unavailable one may take the space of reserved volumes.
  SpaceClass select_space_class() const {
    const bool has_all_copies = std::ranges::all_of(observed_.entry.current, [&](DiskId disk) {
      const auto table = tables_.get_tables().find(disk);
      return table != tables_.get_tables().end() && !table->second.response.status.is_slow;
    });
    const SpaceClass space_class = copier_.get_space_class();
    return space_class == SpaceClass::repair && !has_all_copies ? SpaceClass::lost_copy
                                                                : space_class;
  }

  /// Precondition: the copy is complete, because the floor outranks every block that is missing.
  Task<Result<void>> adopt_floor() {
    return disk_.store->raise_floor(replica_.extent, tables_.get_highest_floor());
  }

  bool has_all_versions() const {
    return std::ranges::all_of(missing_, [&](const MissingBlock& block) {
      return get_local_block(block.index).version >= block.floor;
    });
  }

  Result<void> check_missing_blocks(bool is_exhaustive) const {
    // A cutover could free the last intact copy on a member that has not answered.
    const bool needs_data = !is_exhaustive && observed_.entry.is_moving();
    for (const MissingBlock& block : missing_) {
      const BlockInfo local = get_local_block(block.index);
      if (block.is_acceptable(local) && !(needs_data && local.state == BlockState::corrupt))
        continue;
      return make_error(ErrorCode::corrupt,
                        "no readable copy of extent={} block_index={} at version={}; overwrite the "
                        "block, or give it up with `evac disk accept-loss {}`",
                        replica_.extent, block.index, block.floor, find_retaining_disk(block));
    }
    return {};
  }

  DiskId find_retaining_disk(const MissingBlock& block) const {
    // The order of the sources varies, and only an unchanged error is logged once.
    const MissingBlock::Source source = std::ranges::min(block.sources, {}, [](const auto& other) {
      return std::pair(other.block.state != BlockState::data, other.disk);
    });
    return source.block.state == BlockState::data ? source.disk : disk_.id;
  }

  /// Once no member is left to ask, takes a lower version in place of one that was never saved, and
  /// otherwise stores the version without its data.
  Task<Result<void>> resolve_unreadable_blocks() {
    co_await refresh_silent_members();
    if (!tables_.get_quorum(observed_.entry).is_exhaustive(make_presence_lookup())) {
      co_return check_missing_blocks(false);
    }
    EVAC_CO_TRY(co_await copy_missing_blocks(true));
    replica_.retained_blocks.clear();
    std::vector<const MissingBlock*> lost_blocks;
    for (const MissingBlock& block : missing_) {
      const BlockInfo local = get_local_block(block.index);
      if (!block.is_lost(local)) {
        if (needs_lost_block(block, local)) lost_blocks.push_back(&block);
        continue;
      }
      // Unless this replica was rolled back, it has the latest acknowledged version.
      if (is_block_retained(*disk_.store, replica_, local)) {
        replica_.retained_blocks.push_back(local);
        continue;
      }
      log_message(LogLevel::error, "no intact copy: disk={} extent={} block_index={} version={}",
                  disk_.id, replica_.extent, block.index, block.floor);
      lost_blocks.push_back(&block);
    }
    EVAC_CO_TRY(co_await run_concurrently(
        lost_blocks.size(), kLostBlocksInParallel,
        [&](size_t position) { return store_lost_block(*lost_blocks[position]); }));
    co_return check_missing_blocks(true);
  }

  /// True if this replica stores the version of `block` without data although a source may still
  /// supply it. The copied blocks then outlive the sources.
  bool needs_lost_block(const MissingBlock& block, const BlockInfo& local) const {
    return copier_.is_new_member() && local.version < block.floor &&
           !disk_.store->has_slot(replica_.extent, block.index);
  }

  Task<Result<void>> store_lost_block(const MissingBlock& block) {
    EVAC_CO_TRY(co_await disk_.store->write_lost_block(replica_.extent, block.index, block.floor,
                                                       copier_.get_space_class()));
    disk_.degraded.notify_all();
    co_return {};
  }

  void set_unread(uint32_t index, bool is_unread) {
    if (observed_.entry.is_moving()) replica_.unread_blocks[index] = is_unread;
  }

  BlockInfo get_local_block(uint32_t index) const {
    return disk_.store->get_block_info(replica_.extent, index);
  }

  Quorum::PresenceLookup make_presence_lookup() const {
    return [this](DiskId disk) { return shard_.directory.get_presence(disk, observed_.revision); };
  }

  DiskList list_silent_members() const {
    DiskList silent_disks;
    for (const DiskId disk : observed_.entry.get_members()) {
      if (!tables_.get_tables().contains(disk)) silent_disks.push_back(disk);
    }
    return silent_disks;
  }

  Task<void> refresh_silent_members() {
    return shard_.directory.refresh_locations(list_silent_members());
  }

  Task<Result<void>> collect_whole_tables() {
    TaskScope turn;
    if (std::ranges::any_of(tables_.get_tables(), [](const auto& element) {
          return element.second.response.summary.data_block_count > kLargeTableBlocks;
        })) {
      if (copier_.is_new_member() && job_.priority != IoPriority::critical) {
        co_await shard_.copy_target.wait_for_start();
      }
      turn.spawn(hold_permit(co_await shard_.copy_target.acquire_table_turn(), kStragglerTimeout));
    }
    co_return co_await collect_tables(shard_.view.get_cluster().extent_blocks);
  }

  bool is_unreachable(DiskId disk) const {
    const RpcClient* connection = shard_.directory.find_connection(disk);
    return connection != nullptr && connection->is_down();
  }

  bool can_relay_table(DiskId disk) const {
    if (!is_unreachable(disk) || make_presence_lookup()(disk) != DiskPresence::online) return false;
    return observed_.entry.is_moving() ||
           (shard_.directory.find_connection(disk)->get_delay() >= kRelayDelay &&
            get_now() >= shard_.relay_retry_time);
  }

  /// No rule does without an online member, so a controller asks those that this shard cannot
  /// reach.
  Task<void> relay_table_requests(GetTableRequest request) {
    for (const DiskId disk : list_silent_members()) {
      if (!can_relay_table(disk)) continue;
      request.header = {disk, replica_.extent, observed_.entry.epoch, observed_.revision};
      auto table = co_await shard_.controllers.call(RelayTableRequest{request}, kRelayTimeout);
      if (table) {
        tables_.add_table(disk, *std::move(table));
      } else {
        shard_.relay_retry_time = get_now() + kRelayDelay;
      }
    }
  }

  Task<Result<void>> collect_tables(uint32_t block_count) {
    const ExtentEntry& entry = observed_.entry;
    tables_ = {};
    ReplicaRound round(shard_.directory, replica_.extent, observed_);
    const Revision start_revision = replica_.is_verified ? Revision::none : disk_.start_revision;
    const GetTableRequest request{
        .block_count = block_count,
        .peer_start_revision = std::max(start_revision, replica_.reversion_revision)};
    tables_.request_tables(round, entry.get_members(), request);
    while (!round.get_pending_disks().empty() && !round.get_redirect()) {
      const Quorum quorum = tables_.get_quorum(entry);
      const bool can_proceed = !waits_for_stragglers_ && quorum.get_read_floor() &&
                               quorum.find_answer(disk_.id) != nullptr;
      if (!co_await round.wait_for_progress(can_proceed ? get_now() + kStragglerTimeout
                                                        : TimePoint::max())) {
        break;
      }
    }
    has_skipped_member_ = !round.get_pending_disks().empty();
    if (!round.get_redirect() && !tables_.get_quorum(entry).get_read_floor()) {
      co_await refresh_silent_members();
      co_await relay_table_requests(request);
    }
    if (round.get_redirect()) co_return std::unexpected(round.describe_failure());
    const Quorum quorum = tables_.get_quorum(entry);
    // An operator who rebuilds the map without a disk has decided not to wait for it.
    if (const DiskId awaited = quorum.find_awaited_member(make_presence_lookup());
        awaited != DiskId::none && !shard_.directory.is_unregistered(awaited)) {
      if (disk_.restore_verification(replica_)) co_return co_await collect_tables(block_count);
      co_return make_error(ErrorCode::unavailable,
                           "extent={} waits for offline {}; start its server, or confirm its loss "
                           "with `evac disk fail {}`",
                           replica_.extent, awaited, awaited);
    }
    if (quorum.find_answer(disk_.id) != nullptr && quorum.can_synchronize(make_presence_lookup())) {
      co_return {};
    }
    co_return std::unexpected(round.describe_failure());
  }

  /// True if the members whose versions equal the local ones are sufficient by themselves.
  bool has_matching_digests() const {
    const ExtentSummary& local = tables_.get_tables().at(disk_.id).response.summary;
    if (local.corrupt_block_count > 0 || local.version_floor < tables_.get_highest_floor())
      return false;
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
      return std::tuple(is_unreachable(disk), disk != job_.preferred_source, status.is_slow,
                        status.is_flagged, !contains_disk(observed_.entry.current, disk),
                        status.queue_length, disk);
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

  /// Stores the blocks whose next source holds zeros.
  Task<Result<void>> store_zero_blocks() {
    std::vector<Block> zero_blocks;
    for (MissingBlock& block : missing_) {
      const MissingBlock::Source* next = find_untried_source(block);
      if (next == nullptr || next->block.state != BlockState::zero) continue;
      ++block.tried_count;
      zero_blocks.push_back({block.index, next->block.version});
    }
    return copier_.store_blocks(std::move(zero_blocks));
  }

  /// Copies the blocks whose next source is `source`, in the order of their position on it.
  Task<Result<void>> copy_from_source(DiskId source) {
    EVAC_CO_TRY(co_await store_zero_blocks());
    const TableSet::Table& table = tables_.get_tables().at(source);
    std::vector<uint32_t> positions;
    for (MissingBlock& block : missing_) {
      const MissingBlock::Source* next = find_untried_source(block);
      if (next == nullptr || next->disk != source || next->block.state == BlockState::zero)
        continue;
      ++block.tried_count;
      positions.push_back(table.positions.at(block.index));
      set_unread(block.index, true);
    }
    std::ranges::sort(positions);
    std::vector<uint32_t> indices;
    indices.reserve(positions.size());
    for (const uint32_t position : positions)
      indices.push_back(table.response.blocks[position].index);
    co_return co_await copier_.copy_blocks(source, std::move(indices));
  }

  ShardState& shard_;
  HostedDisk& disk_;
  Replica& replica_;
  SynchronizationJob& job_;
  bool waits_for_stragglers_;
  bool has_skipped_member_ = false;
  ObservedEntry observed_;
  TableSet tables_;
  DisputedBlocks disputes_{shard_, disk_, replica_, tables_};
  BlockCopier copier_;
  std::vector<MissingBlock> missing_;
  /// These are from the latest CopySpace.
  std::set<uint32_t> unverified_blocks_;
  Result<void> space_status_;
};

Task<void> run_job(ShardState& shard, HostedDisk& disk, Replica& replica, SynchronizationJob& job) {
  for (bool waits_for_stragglers = false; !job.result;) {
    const uint32_t change_count = job.source_change_count;
    const uint32_t failed_count = job.failed_read_back_count;
    Synchronization synchronization(shard, disk, replica, job, waits_for_stragglers);
    Result<void> result = co_await synchronization.run();
    // Stalled disks answer from memory, so the only source of a block can always answer last.
    if (!result && !waits_for_stragglers && synchronization.has_skipped_member() &&
        (result.error().code == ErrorCode::unavailable ||
         result.error().code == ErrorCode::corrupt)) {
      waits_for_stragglers = true;
      continue;
    }
    // A run that ends with an unreadable block has tried every source.
    const bool has_untried_source = !result && result.error().code != ErrorCode::corrupt &&
                                    job.source_change_count != change_count;
    const bool is_repeated = job.failed_read_back_count != failed_count
                                 ? job.failed_read_back_count < kMaximumFailedReadBacks
                                 : has_untried_source;
    if (!is_repeated) job.result = std::move(result);
  }
  replica.has_write_error = !*job.result && job.result->error().code == ErrorCode::io_error;
  job.ended.notify_all();
}

}  // namespace

Task<Result<SynchronizationProgress>> synchronize_replica(ShardState& shard, HostedDisk& disk,
                                                          std::shared_ptr<Replica> replica,
                                                          IoPriority priority,
                                                          DiskId preferred_source,
                                                          TimePoint deadline, bool keeps_reserve) {
  uint32_t copied_block_count = 0;
  // The requests of a running job keep their priority, and can wait for many seconds.
  if (replica->job && !replica->job->result && is_more_urgent(priority, replica->job->priority)) {
    copied_block_count = replica->job->copied_block_count;
    replica->cancel_synchronization();
  }
  if (!replica->job || (replica->job->result && !*replica->job->result)) {
    replica->job = std::make_shared<SynchronizationJob>();
    replica->job->copied_block_count = copied_block_count;
    replica->job->task.spawn(run_job(shard, disk, *replica, *replica->job));
  }
  const std::shared_ptr<SynchronizationJob> job = replica->job;
  if (job->waiter_count == 0) job->priority = priority;
  if (std::exchange(job->preferred_source, preferred_source) != preferred_source) {
    ++job->source_change_count;
  }
  job->keeps_reserve = keeps_reserve;
  ++job->waiter_count;
  const ScopeExit leave([&] {
    --job->waiter_count;
    job->last_wait_end = get_now();
  });
  if (!job->result) co_await job->ended.wait_until(deadline);
  // The caller joins a more urgent job with its next request.
  const bool is_preempted = job->result && !*job->result &&
                            job->result->error().code == ErrorCode::retry && replica->job &&
                            replica->job != job;
  if (!job->result || is_preempted) {
    co_return SynchronizationProgress{false, job->copied_block_count};
  }
  if (replica->job == job) replica->job.reset();
  EVAC_CO_TRY(*job->result);
  co_return SynchronizationProgress{true, job->copied_block_count, job->possible_holders};
}

}  // namespace evac
