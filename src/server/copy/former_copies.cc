#include "server/copy/former_copies.h"

#include "base/backoff.h"
#include "base/log.h"
#include "protocol/copy_messages.h"
#include "protocol/resolution_messages.h"
#include "protocol/table_set.h"
#include "server/membership.h"

namespace evac {
namespace {

constexpr Duration kFirstRetryDelay = 100ms;
constexpr Duration kMaximumRetryDelay = 5s;
constexpr size_t kExtentsInParallel = 4;
constexpr size_t kBlocksInParallel = 8;
/// A hung member must not delay the other extents for longer.
constexpr Duration kTableTimeout = 2s;

/// Returns the records of `count` blocks from `first_index` for which `store` has bytes.
std::vector<BlockInfo> list_stored_records(const BlockStore& store, ExtentId extent,
                                           uint32_t first_index, uint32_t count) {
  std::vector<BlockInfo> records = store.get_record_table(extent, first_index, count);
  std::erase_if(records, [&](const BlockInfo& record) {
    return !store.has_slot(extent, record.index, record.layer);
  });
  return records;
}

std::set<uint32_t> list_stored_indices(const BlockStore& store, ExtentId extent) {
  std::set<uint32_t> indices;
  for (const BlockInfo& record : list_stored_records(store, extent, 0, kMaximumExtentBlocks)) {
    indices.insert(record.index);
  }
  return indices;
}

/// One comparison of a former copy with the members of its extent.
class Restoration {
 public:
  Restoration(ShardState& shard, HostedDisk& disk, ExtentId extent,
              std::shared_ptr<FormerCopy> copy)
      : shard_(shard),
        disk_(disk),
        extent_(extent),
        copy_(std::move(copy)),
        observed_(copy_->observed) {}

  Task<Result<void>> run() {
    co_await collect_tables(kMaximumExtentBlocks);
    const SynchronizationQuorum quorum = tables_.get_quorum(observed_.entry);
    if (!quorum.get_read_floor()) {
      co_await shard_.directory.refresh_locations(observed_.entry.get_members());
    }
    if (!quorum.can_synchronize(shard_.directory.make_presence_lookup(observed_.revision))) {
      co_return {};
    }
    std::set<uint32_t> earlier_indices = list_stored_indices(*disk_.store, extent_);
    for (const uint32_t index : copy_->unread_indices) earlier_indices.erase(index);
    EVAC_CO_TRY(co_await restore_unread_blocks());
    if (copy_->unread_indices.empty()) {
      // The members can have lost a block since an earlier comparison, which can be days old.
      copy_->unread_indices = std::move(earlier_indices);
      EVAC_CO_TRY(co_await restore_unread_blocks());
    }
    copy_->is_released = copy_->unread_indices.empty();
    co_return {};
  }

 private:
  Task<Result<void>> restore_unread_blocks() {
    const std::vector indices(copy_->unread_indices.begin(), copy_->unread_indices.end());
    co_return co_await run_concurrently(indices.size(), kBlocksInParallel, [&](size_t position) {
      return restore_block(indices[position]);
    });
  }

  Task<void> collect_tables(uint32_t block_count) {
    ReplicaRound round(shard_.directory, extent_, observed_);
    tables_.request_tables(round, observed_.entry.get_members(),
                           {.block_count = block_count, .includes_retained = true});
    const TimePoint deadline = get_now() + kTableTimeout;
    while (!round.get_pending_disks().empty()) {
      const bool has_floor = tables_.get_quorum(observed_.entry).get_read_floor().has_value();
      if (!co_await round.wait_for_progress(has_floor ? deadline : TimePoint::max())) break;
    }
  }

  ReplicaHeader make_header(DiskId member) const {
    return {member, extent_, observed_.entry.epoch, observed_.revision};
  }

  /// Returns true if a member has read a version that reads return from its medium. A table proves
  /// nothing, because it shows damage only after a read by the present process.
  Task<bool> read_back_block(uint32_t index, Layer limit) {
    const Version floor =
        tables_.get_quorum(observed_.entry, index, limit).get_synchronization_floor();
    for (const auto& [member, table] : tables_.get_tables()) {
      const BlockInfo block = table.get_block(index, limit);
      if (block.version < floor || block.state == BlockState::corrupt) continue;
      if (block.state == BlockState::zero) co_return true;
      FetchBlocksRequest request{make_header(member), {index}, IoPriority::repair};
      request.reads_back_journal = true;
      request.limits = {limit};
      const auto fetched = co_await shard_.directory.call(std::move(request));
      if (fetched && !fetched->blocks.empty() && is_intact(fetched->blocks[0])) co_return true;
    }
    co_return false;
  }

  /// Sends only a version that a member already has, because a takeover can have discarded any
  /// other. Returns false if there is no such member, or the block is unreadable.
  Task<bool> send_block(BlockInfo record) {
    DiskList members;
    for (const auto& [member, table] : tables_.get_tables()) {
      if (table.get_block(record.index, record.layer).version == record.version)
        members.push_back(member);
    }
    if (members.empty()) co_return false;
    const Result<Block> block =
        co_await disk_.store->read_version(extent_, record.index, record.layer, IoPriority::repair);
    if (!block || block->version != record.version) co_return false;
    for (const DiskId member : members) {
      AcceptBlockRequest request{
          .header = make_header(member), .block = *block, .is_restoration = true};
      // The next comparison shows the result.
      std::ignore = co_await shard_.directory.call(std::move(request));
    }
    co_return true;
  }

  Task<Result<void>> restore_block(uint32_t index) {
    bool is_read = true;
    bool is_restorable = true;
    for (const BlockInfo& record : list_stored_records(*disk_.store, extent_, index, 1)) {
      if (copy_->accepted_indices.contains(index) ||
          co_await read_back_block(index, tables_.get_layers().round_up_limit(record.layer))) {
        continue;
      }
      is_read = false;
      if (!co_await send_block(record)) is_restorable = false;
    }
    if (is_read) copy_->unread_indices.erase(index);
    if (is_restorable) {
      copy_->retained_indices.erase(index);
    } else if (copy_->retained_indices.insert(index).second) {
      log_message(LogLevel::warning,
                  "keeping a possible last copy of a lost block: disk={} extent={} block_index={}",
                  disk_.id, extent_, index);
    }
    co_return {};
  }

  ShardState& shard_;
  HostedDisk& disk_;
  ExtentId extent_;
  std::shared_ptr<FormerCopy> copy_;
  ObservedEntry observed_;
  TableSet tables_;
};

}  // namespace

bool update_former_copy(HostedDisk& disk, const ExtentUpdate& update, Revision revision) {
  const auto& [extent, entry] = update;
  const bool is_former_copy =
      entry && !entry->is_unconfirmed && contains_disk(entry->former_holders, disk.id) &&
      disk.store->get_summary(extent).count_stored_blocks() > 0 &&
      (!entry->has_member(disk.id) || has_former_membership(disk, extent, *entry));
  if (is_former_copy) {
    std::shared_ptr<FormerCopy>& copy = disk.former_copies[extent];
    if (!copy) {
      copy = std::make_shared<FormerCopy>();
      copy->unread_indices = list_stored_indices(*disk.store, extent);
      disk.former_copy_added.notify_all();
    }
    copy->observed = {*entry, revision};
    if (!copy->is_released) return true;
  }
  disk.former_copies.erase(extent);
  return false;
}

Result<void> check_former_copy(const HostedDisk& disk, ExtentId extent) {
  if (!disk.refused_joins.contains(extent)) return {};
  return make_error(ErrorCode::io_error,
                    "{} keeps a former copy of extent={}, which can be the last one of a block",
                    disk.id, extent);
}

std::optional<GetTableRequest::Response> make_former_copy_table(const ShardState& shard,
                                                                const ReplicaHeader& header) {
  const std::shared_ptr<HostedDisk> disk = shard.disks.find_disk(header.disk);
  if (disk == nullptr || !disk->is_serving() || header.generation != Generation::none ||
      check_former_copy(*disk, header.extent)) {
    return std::nullopt;
  }
  const ExtentEntry& entry = disk->refused_joins.at(header.extent);
  if (entry.epoch != header.epoch) return std::nullopt;
  // A disk that the map shows as synchronized was rolled back.
  return GetTableRequest::Response{
      .status = {.map_revision = shard.view.get_revision(),
                 .peer_start_revision = disk->start_revision,
                 .generation = shard.view.get_generation(header.extent.volume)},
      .is_salvaged = contains_disk(entry.current, disk->id) ||
                     contains_disk(entry.synchronized_members, disk->id)};
}

Task<void> restore_from_former_copies(ShardState& shard, HostedDisk& disk) {
  for (Backoff backoff(kFirstRetryDelay); !disk.store->has_failed();) {
    const std::vector<std::pair<ExtentId, std::shared_ptr<FormerCopy>>> copies(
        disk.former_copies.begin(), disk.former_copies.end());
    if (copies.empty()) {
      backoff = Backoff(kFirstRetryDelay);
      co_await disk.former_copy_added.wait();
      continue;
    }
    std::ignore = co_await run_concurrently(
        copies.size(), kExtentsInParallel, [&](size_t index) -> Task<Result<void>> {
          const auto& [extent, copy] = copies[index];
          if (copy->is_released) co_return {};
          co_return co_await Restoration(shard, disk, extent, copy).run();
        });
    co_await sleep_for(backoff.take_delay({kMaximumRetryDelay}));
  }
}

}  // namespace evac
