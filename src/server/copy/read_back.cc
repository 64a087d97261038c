#include "server/copy/read_back.h"

#include "protocol/table_set.h"
#include "runtime/shielded_task.h"

namespace evac {

Task<void> mark_freed_blocks(ShardState& shard, HostedDisk& disk, Replica& replica,
                             const ObservedEntry& observed) {
  const ExtentEntry& entry = observed.entry;
  if (entry.next != entry.current || replica.cancellation_epoch == entry.epoch) co_return;
  DiskList targets;
  std::ranges::copy_if(entry.get_members(), std::back_inserter(targets),
                       [&](DiskId member) { return !contains_disk(entry.current, member); });
  const auto block_count = static_cast<uint32_t>(replica.unread_blocks.size());
  TableSet tables;
  ReplicaRound round(shard.directory, replica.extent, observed);
  tables.request_tables(round, targets, {.block_count = block_count});
  co_await round.wait_for_responses();
  const bool has_silent_target = tables.get_tables().size() < targets.size();
  const std::vector<uint32_t> freed_indices = tables.get_written_indices();
  for (const BlockInfo& block : disk.store->get_record_table(replica.extent, 0, block_count)) {
    if (block.state == BlockState::data &&
        (has_silent_target || std::ranges::binary_search(freed_indices, block.index))) {
      replica.unread_blocks[block.index] = true;
    }
  }
  replica.cancellation_epoch = entry.epoch;
}

Task<Result<uint32_t>> read_back_blocks(HostedDisk& disk, Replica& replica,
                                        const BlockCopier& copier, SynchronizationJob& job,
                                        const std::set<VersionAddress>& lost_records) {
  const IoPriority priority = job.priority;
  std::vector<bool>& unread_blocks = replica.unread_blocks;
  if (std::ranges::none_of(unread_blocks, std::identity())) co_return 0;
  BlockStore& store = *disk.store;
  const ReadBackMark mark = EVAC_CO_TRY(co_await store.start_read_back());
  std::vector<VersionAddress> addresses;
  std::vector<uint16_t> unread_counts(unread_blocks.size());
  for (const BlockInfo& record : store.get_record_table(replica.extent, 0, unread_blocks.size())) {
    if (record.state == BlockState::zero || !unread_blocks[record.index] ||
        lost_records.contains({record.index, record.layer}) ||
        job.early_read_back.is_verified(record)) {
      continue;
    }
    addresses.push_back({record.index, record.layer});
    ++unread_counts[record.index];
  }
  for (const auto [index, limit] : lost_records) unread_blocks[index] = unread_counts[index] > 0;
  const auto mark_read = [&](uint32_t index) { unread_blocks[index] = --unread_counts[index] > 0; };
  uint32_t corrupt_count = 0;
  std::span<const VersionAddress> remaining(addresses);
  for (bool is_last_pass = false; !is_last_pass;) {
    EVAC_CO_TRY(copier.check_continuation());
    const std::span batch = remaining.first(std::min(remaining.size(), kReadBackPassBlocks));
    remaining = remaining.subspan(batch.size());
    is_last_pass = remaining.empty();
    // The order of the slots is about that of their writes, so a large extent needs no eviction.
    if (is_last_pass || store.has_cached_block(replica.extent, batch, mark)) {
      co_await store.evict_drive_cache(mark, priority);
    }
    // This precedes the last pass, so that `unread_blocks` stays set if it fails or is cancelled.
    if (is_last_pass) {
      EVAC_CO_TRY(co_await store.read_back_journal(priority, mark.journal_end_sequence));
    }
    // A bad sector stalls the disk, which can change the epoch and so cancel this job. The read
    // must still mark the block, or every later job would stall the disk again.
    const std::vector<bool> are_intact = co_await run_shielded(
        disk.maintenance,
        store.read_back_blocks(replica.extent, {batch.begin(), batch.end()}, priority));
    job.read_back_block_count += batch.size();
    for (size_t position = 0; position < batch.size(); ++position) {
      if (are_intact[position]) mark_read(batch[position].index);
    }
    if (std::ranges::any_of(are_intact, std::identity())) disk.last_copy_time = get_now();
    for (size_t position = 0; const auto [index, limit] : batch) {
      if (are_intact[position++]) continue;
      if (store.get_version_info(replica.extent, index, limit).state == BlockState::corrupt) {
        ++corrupt_count;
      } else if (!co_await store.read_version(replica.extent, index, limit, priority)) {
        // The second read excludes a corrupt block that a client has replaced since.
        co_return make_error(ErrorCode::io_error, "{} cannot read back extent={} block_index={}",
                             disk.id, replica.extent, index);
      }
      mark_read(index);
    }
  }
  if (corrupt_count > 0) disk.degraded.notify_all();
  co_return corrupt_count;
}

}  // namespace evac
