#include "server/copy/synchronizer.h"

#include "base/log.h"
#include "server/copy/synchronization.h"

namespace evac {
namespace {

/// After this many, the controller chooses another disk.
constexpr uint32_t kMaximumFailedReadBacks = 3;

void log_copy_stages(DiskId disk, ExtentId extent, const SynchronizationJob& job) {
  const CopyTimer& timer = job.timer;
  log_message(LogLevel::debug,
              "seconds of a copy: disk={} extent={} block_count={} tables={:.2f} yielding={:.2f} "
              "source={:.2f} buffers={:.2f} transfer={:.2f} writes={:.2f} read_back={:.2f}",
              disk, extent, job.copied_block_count, timer.get_seconds(CopyStage::tables),
              timer.get_seconds(CopyStage::yielding), timer.get_seconds(CopyStage::source),
              timer.get_seconds(CopyStage::buffers), timer.get_seconds(CopyStage::transfer),
              timer.get_seconds(CopyStage::writes), timer.get_seconds(CopyStage::read_back));
}

Task<void> run_job(ShardState& shard, HostedDisk& disk, Replica& replica, SynchronizationJob& job) {
  for (bool waits_for_stragglers = false; !job.result;) {
    const uint32_t change_count = job.source_change_count;
    const uint32_t failed_count = job.failed_read_back_count;
    Synchronization synchronization({shard, disk, replica, job}, waits_for_stragglers);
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
  if (job.copied_block_count > 0) log_copy_stages(disk.id, replica.extent, job);
  job.early_read_back.clear_queue();
  job.ended.notify_all();
}

}  // namespace

Task<Result<SynchronizationProgress>> synchronize_replica(
    ShardState& shard, HostedDisk& disk, std::shared_ptr<Replica> replica, IoPriority priority,
    DiskId preferred_source, TimePoint deadline, bool keeps_reserve, bool ignores_pause) {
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
  job->ignores_pause = ignores_pause;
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
    co_return SynchronizationProgress{
        .copied_block_count = job->copied_block_count,
        .read_back_block_count =
            job->read_back_block_count + job->early_read_back.get_read_count()};
  }
  if (replica->job == job) replica->job.reset();
  EVAC_CO_TRY(*job->result);
  co_return SynchronizationProgress{true, job->copied_block_count, job->possible_holders};
}

}  // namespace evac
