#include "client/volume_writer.h"

#include <ranges>

#include "client/write_outcome.h"

namespace evac {
namespace {

/// Enough for a few sequential streams of small writes.
constexpr size_t kMaximumCachedBlocks = 4;

/// Bounds the memory for the contents of failed writes to 16 MiB.
constexpr size_t kMaximumFailedContents = 256;
/// The same, to 256 MiB, for writes with an unanswered request, which no replica may have yet.
constexpr size_t kMaximumUnansweredContents = 4096;

/// Each further attempt needs a write fence that has overtaken the previous one.
constexpr size_t kMaximumVersionAttempts = 8;

/// How long a fenced write waits for the replicas to discard it.
constexpr Duration kDiscardTimeout = 5s;

/// How long a trim waits for the replacement of a silent member before it writes the holes.
constexpr Duration kRepairTimeout = 30s;
constexpr Duration kRepairPollInterval = 100ms;

/// True if only a silent member keeps a trim from skipping many holes, whose records could fill an
/// index. The controllers then replace that member without a grace period, if they miss it too.
bool awaits_repair(const HoleMap& holes) {
  if (!holes.is_index_filling || holes.has_all_answers) return false;
  size_t unsettled_count = 0;
  for (size_t index = 0; index < holes.is_hole.size(); ++index) {
    unsettled_count += holes.is_unwritten[index] && !holes.is_hole[index] ? 1 : 0;
  }
  return unsettled_count > kMaximumRangeBlocks;
}

Error make_fence_error(VolumeId volume) {
  return {
      ErrorCode::fenced,
      fmt::format("write refused: volume={} was fenced or has another writer; reconnect to write",
                  volume)};
}

/// Refuses a write before it is sent if `writer` is fenced. A replica that lags behind the fence
/// would otherwise store it, which can leave its outcome unknown.
Task<Result<void>> check_unfenced(VolumeWriter& writer, BlockRegister& blocks,
                                  uint64_t block_number) {
  if (writer.get_status() && co_await blocks.detect_fence(block_number, writer.get_generation())) {
    writer.fence(make_fence_error(blocks.get_volume()));
  }
  co_return writer.get_status();
}

bool covers_block(const VolumeWriter::Patch& patch) { return patch.length >= kBlockSize; }

/// `data` is whole blocks, or empty for zeros.
Buffer get_block_data(const Buffer& data, uint32_t position) {
  return data.empty() ? data : data.slice(position * kBlockSize, kBlockSize);
}

}  // namespace

VolumeWriter::VolumeWriter(std::shared_ptr<VolumeSettler> settler, bool is_shared)
    : settler_(std::move(settler)),
      blocks_(settler_->get_blocks()),
      generation_(settler_->get_generation()) {
  if (is_shared) shared_writer_.emplace(blocks_, generation_);
}

Task<Result<void>> VolumeWriter::write(uint64_t block_number, Patch patch, const WriteGate& gate) {
  if (!shared_writer_) return queue_patch(block_number, std::move(patch), gate);
  const ExtentRange run = blocks_.get_layout().find_run(block_number, patch.count_blocks());
  return shared_writer_->write_range(run, std::move(patch.data), gate);
}

Task<Result<std::vector<bool>>> VolumeWriter::find_zeroed_blocks(ExtentRange range) {
  const uint32_t count = range.block_count;
  std::vector<bool> is_zeroed(count);
  // The zeros of such a write, also of one that starts during the query, can lack their third copy.
  const auto has_open_write = [&](uint32_t index) {
    const uint64_t block_number = blocks_.get_block_number(range, index);
    return failed_blocks_.contains(block_number) || queues_.contains(block_number);
  };
  for (uint32_t index = 0; index < count; ++index) is_zeroed[index] = !has_open_write(index);
  HoleMap holes = EVAC_CO_TRY(co_await settler_->find_holes(range));
  const TimePoint deadline = get_now() + std::min(blocks_.get_io_timeout(), kRepairTimeout);
  while (awaits_repair(holes) && status_ && get_now() < deadline) {
    co_await blocks_.evict_unreachable_member(range.extent_index);
    co_await sleep_for(kRepairPollInterval);
    holes = EVAC_CO_TRY(co_await settler_->find_holes(range));
  }
  // The holes can hide an unacknowledged write of a later writer.
  if (holes.is_fenced || !status_) co_return std::vector<bool>(count);
  for (uint32_t index = 0; index < count; ++index) {
    is_zeroed[index] = is_zeroed[index] && holes.is_hole[index] && !has_open_write(index);
  }
  // A fence needs only one member of the write set, which a write reaches and a read quorum can
  // miss.
  if (!holes.has_all_answers && std::ranges::count(is_zeroed, false) == 0) is_zeroed[0] = false;
  co_return is_zeroed;
}

Task<void> VolumeWriter::wait_until_idle() {
  while (!queues_.empty()) co_await queues_emptied_.wait();
}

void VolumeWriter::order_before_reads(uint64_t connection_number) {
  for (const auto& [block_number, next_batch] : queues_) {
    EarlierWrites& writes = earlier_writes_[block_number];
    writes.batch_count = next_batch ? 2 : 1;
    writes.first_connection_number = std::min(writes.first_connection_number, connection_number);
  }
}

Task<Result<void>> VolumeWriter::wait_for_earlier_writes(uint64_t connection_number,
                                                         uint64_t first_block_number,
                                                         uint64_t block_count) {
  if (earlier_writes_.empty()) co_return {};
  const TimePoint deadline = get_now() + blocks_.get_io_timeout();
  auto entry = earlier_writes_.lower_bound(first_block_number);
  while (entry != earlier_writes_.end() && entry->first - first_block_number < block_count) {
    const uint64_t block_number = entry->first;
    // Later connections can raise the entry's count without end.
    size_t batch_count =
        connection_number >= entry->second.first_connection_number ? entry->second.batch_count : 0;
    for (; batch_count > 0 && earlier_writes_.contains(block_number); --batch_count) {
      if (co_await earlier_writes_.at(block_number).batch_completed.wait_until(deadline)) continue;
      co_return make_error(
          ErrorCode::timeout,
          "read of block={} has waited for an earlier write for io_timeout={:.3g}s", block_number,
          to_seconds(blocks_.get_io_timeout()));
    }
    entry = earlier_writes_.upper_bound(block_number);
  }
  co_return {};
}

Task<Result<void>> VolumeWriter::queue_patch(uint64_t block_number, Patch patch,
                                             const WriteGate& gate) {
  if (gate) co_await gate();
  EVAC_CO_TRY(status_);
  const uint32_t block_count = patch.count_blocks();
  boost::container::small_vector<std::shared_ptr<Batch>, 1> batches;
  if (block_count == 1) {
    batches.push_back(join_batch(block_number, std::move(patch)));
  } else if (std::shared_ptr<Batch> run = start_run(block_number, patch)) {
    batches.push_back(std::move(run));
  } else {
    for (uint32_t position = 0; position < block_count; ++position) {
      batches.push_back(join_batch(block_number + position,
                                   {0, kBlockSize, get_block_data(patch.data, position)}));
    }
  }
  WriteOutcome outcome;
  for (const TimePoint start_time = get_now(); const std::shared_ptr<Batch>& batch : batches) {
    outcome.add_part(co_await wait_for_batch(*batch, start_time));
  }
  co_return outcome.get_result();
}

Task<Result<void>> VolumeWriter::wait_for_batch(Batch& batch, TimePoint start_time) const {
  const Duration timeout = blocks_.get_io_timeout();
  while (!batch.result) {
    if (!batches_after_timeout_.contains(batch.sequence_number)) {
      co_await batch.completed.wait();
    } else if (get_now() < start_time + timeout) {
      co_await batch.completed.wait_until(start_time + timeout);
    } else {
      co_return make_error(
          ErrorCode::timeout,
          "write failed for io_timeout={:.3g}s, like the previous write to its block",
          to_seconds(timeout));
    }
  }
  co_return *batch.result;
}

std::shared_ptr<VolumeWriter::Batch> VolumeWriter::create_batch() {
  auto batch = std::make_shared<Batch>();
  batch->sequence_number = blocks_.allocate_sequence_number();
  return batch;
}

std::shared_ptr<VolumeWriter::Batch> VolumeWriter::join_batch(uint64_t block_number, Patch patch) {
  const auto [queue, is_idle] = queues_.try_emplace(block_number);
  if (!queue->second) queue->second = create_batch();
  const std::shared_ptr<Batch>& batch = queue->second;
  if (covers_block(patch)) batch->patches.clear();
  batch->patches.push_back(std::move(patch));
  if (is_idle) block_tasks_.spawn(run_batch(block_number, nullptr));
  return batch;
}

std::shared_ptr<VolumeWriter::Batch> VolumeWriter::start_run(uint64_t first_block_number,
                                                             const Patch& patch) {
  const auto block_numbers =
      std::views::iota(first_block_number, first_block_number + patch.count_blocks());
  if (std::ranges::any_of(block_numbers, [&](uint64_t number) { return queues_.contains(number); }))
    return nullptr;
  for (const uint64_t block_number : block_numbers) queues_.try_emplace(block_number);
  auto batch = create_batch();
  batch->patches.push_back(patch);
  block_tasks_.spawn(run_batch(first_block_number, batch));
  return batch;
}

Task<void> VolumeWriter::run_batch(uint64_t first_block_number, std::shared_ptr<Batch> batch) {
  if (!batch) batch = std::move(queues_[first_block_number]);
  const uint64_t end_block_number = first_block_number + batch->patches.front().count_blocks();
  Result<void> result = status_;
  if (status_) result = co_await save_batch(first_block_number, *batch);
  batch->patches.clear();
  if (!result && result.error().code == ErrorCode::fenced) status_ = result;
  auto& numbers = batches_after_timeout_;
  numbers.erase(batch->sequence_number);
  if (result) numbers.erase(numbers.upper_bound(batch->sequence_number), numbers.end());
  batch->result = std::move(result);
  batch->completed.notify_all();
  for (uint64_t block_number = first_block_number; block_number < end_block_number;
       ++block_number) {
    const std::shared_ptr<Batch> next = queues_[block_number];
    if (const auto entry = earlier_writes_.find(block_number); entry != earlier_writes_.end()) {
      entry->second.batch_completed.notify_all();
      if (--entry->second.batch_count == 0 || !next) earlier_writes_.erase(entry);
    }
    if (next) {
      if (!*batch->result && batch->result->error().code == ErrorCode::timeout) {
        numbers.insert(next->sequence_number);
        next->completed.notify_all();
      }
      block_tasks_.spawn(run_batch(block_number, nullptr));
    } else {
      queues_.erase(block_number);
    }
  }
  if (queues_.empty()) queues_emptied_.notify_all();
}

Task<Result<void>> VolumeWriter::save_batch(uint64_t block_number, const Batch& batch) {
  const uint32_t block_count = batch.patches.front().count_blocks();
  std::optional<Version> sent_version;
  Buffer data = EVAC_CO_TRY(co_await merge_patches(block_number, batch));
  EVAC_CO_TRY(co_await check_unfenced(*this, blocks_, block_number));
  Result<void> result;
  bool has_unanswered_request = false;
  Version version;
  for (size_t attempt = 0; attempt < kMaximumVersionAttempts; ++attempt) {
    version = {std::to_underlying(generation_), ++write_count_};
    settler_->record_sent_write(block_number, block_count, version);
    result = co_await blocks_.write(block_number, block_count, version, data, generation_,
                                    batch.sequence_number, &sent_version, &has_unanswered_request);
    if (result) settler_->record_acknowledgement(block_number, block_count);
    if (result || result.error().code != ErrorCode::conflict) break;
    // A writer that was restored from a snapshot reuses a version, and has an outdated base.
    Result<Buffer> merged = co_await merge_patches(block_number, batch);
    if (!merged) {
      result = std::unexpected(merged.error());
      break;
    }
    data = *std::move(merged);
    result.error().code = ErrorCode::io_error;
  }
  if (is_refusal(result)) {
    result = co_await resolve_refusal(result.error(), block_number, block_count, sent_version);
  }
  if (!is_refusal(result)) {
    record_result(block_number, batch, version, std::move(data), result.has_value(),
                  has_unanswered_request);
  }
  co_return result;
}

void VolumeWriter::record_result(uint64_t block_number, const Batch& batch, Version version,
                                 Buffer data, bool is_saved, bool has_unanswered_request) {
  for (uint32_t position = 0; position < batch.patches.front().count_blocks(); ++position) {
    const uint64_t number = block_number + position;
    take_cached_block(number);
    FailedWrite failed{version};
    if (const auto previous = failed_blocks_.find(number); previous != failed_blocks_.end()) {
      const std::optional<Buffer>& contents = previous->second.contents;
      if (contents && !contents->empty()) --failed_content_count_;
      failed.unanswered_epoch = previous->second.unanswered_epoch;
      failed_blocks_.erase(previous);
    }
    if (is_saved) continue;
    if (has_unanswered_request) failed.unanswered_epoch = blocks_.get_epoch(number);
    if (data.empty()) {
      failed.contents = Buffer();
    } else if (failed_content_count_ <
               (failed.unanswered_epoch ? kMaximumUnansweredContents : kMaximumFailedContents)) {
      // The caller's buffer is copied, so that the caller can reuse it.
      failed.contents = Buffer::copy_from(get_block_data(data, position).get_span());
      ++failed_content_count_;
    }
    failed_blocks_.emplace(number, std::move(failed));
  }
  if (is_saved && !covers_block(batch.patches.front())) {
    if (cached_blocks_.size() == kMaximumCachedBlocks) cached_blocks_.erase(cached_blocks_.begin());
    cached_blocks_.push_back({block_number, std::move(data), blocks_.get_epoch(block_number)});
  }
}

Task<Result<void>> VolumeWriter::resolve_refusal(Error refusal, uint64_t block_number,
                                                 uint32_t block_count,
                                                 std::optional<Version> sent_version) {
  if (refusal.code == ErrorCode::fenced) fence(refusal);
  if (!sent_version) co_return std::unexpected(refusal);
  if (refusal.code != ErrorCode::fenced) {
    co_return make_unknown_outcome(refusal);
  }
  EVAC_CO_TRY(co_await run_concurrently(
      block_count, block_count, [&](size_t position) -> Task<Result<void>> {
        const auto settlement = co_await run_with_timeout(
            kDiscardTimeout, blocks_.resolve_block(block_number + position, generation_));
        // Replicas that lag behind the fence can still store the write after their settlement.
        if (settlement && settlement->generation > generation_ &&
            settlement->source_version < *sent_version) {
          co_return {};
        }
        co_return make_unknown_outcome(refusal);
      }));
  co_return std::unexpected(refusal);
}

bool VolumeWriter::has_request_in_flight(uint64_t block_number) const {
  const std::optional<Epoch> epoch = failed_blocks_.at(block_number).unanswered_epoch;
  return epoch && *epoch >= blocks_.get_epoch(block_number);
}

Task<Result<bool>> VolumeWriter::has_failed_without_effect(uint64_t block_number) {
  if (!failed_blocks_.contains(block_number)) co_return false;
  // The query learns of a later epoch, such as that of an accepted loss.
  if (has_request_in_flight(block_number))
    EVAC_CO_TRY(co_await blocks_.query_version(block_number));
  if (has_request_in_flight(block_number)) co_return false;
  const HoleMap holes =
      EVAC_CO_TRY(co_await settler_->find_holes(blocks_.get_layout().find_run(block_number, 1)));
  co_return holes.has_all_answers&& holes.is_hole[0] && !holes.is_fenced;
}

Task<Result<Buffer>> VolumeWriter::read_base(uint64_t block_number) {
  if (EVAC_CO_TRY(co_await has_failed_without_effect(block_number))) co_return Buffer();
  // A failed write can still reach a replica and be read, so the partial write has to include it.
  if (const auto failed = failed_blocks_.find(block_number); failed != failed_blocks_.end()) {
    if (const std::optional<Buffer>& contents = failed->second.contents) co_return *contents;
  }
  Block block = EVAC_CO_TRY(co_await settler_->read(block_number))[0];
  // A lagging replica would accept these contents at a version that precedes their write.
  if (Generation{block.version.major} > generation_) {
    co_return make_error(ErrorCode::fenced,
                         "write refused: another writer has written block={} of volume={} "
                         "(generation={} is below {}); reconnect to write",
                         block_number, blocks_.get_volume(), generation_, block.version.major);
  }
  if (settler_->is_provisional(block_number)) {
    co_return make_error(ErrorCode::no_space,
                         "no index space to settle block={} of volume={} for a partial write",
                         block_number, blocks_.get_volume());
  }
  if (failed_blocks_.contains(block_number)) {
    const bool is_in_flight = has_request_in_flight(block_number);
    bool has_all_answers = false;
    block = EVAC_CO_TRY(
        co_await blocks_.find_highest_block(block_number, generation_, block, has_all_answers));
    const Version failed_version = failed_blocks_.at(block_number).version;
    if (block.version < failed_version && (is_in_flight || !has_all_answers)) {
      co_return make_error(ErrorCode::io_error,
                           "the failed write of version={} can still change block={} of volume={}; "
                           "write the whole block, or close the volume and open it again",
                           failed_version, block_number, blocks_.get_volume());
    }
  }
  co_return block.data;
}

std::optional<Buffer> VolumeWriter::take_cached_block(uint64_t block_number) {
  const auto saved = std::ranges::find(cached_blocks_, block_number, &CachedBlock::block_number);
  if (saved == cached_blocks_.end()) return std::nullopt;
  std::optional<Buffer> data;
  // An accepted loss replaces the contents of an extent.
  if (saved->epoch == blocks_.get_epoch(block_number)) data = std::move(saved->data);
  cached_blocks_.erase(saved);
  return data;
}

Task<Result<Buffer>> VolumeWriter::merge_patches(uint64_t block_number, const Batch& batch) {
  std::span<const Patch> patches(batch.patches.data(), batch.patches.size());
  Buffer base;
  if (covers_block(patches.front())) {
    base = patches.front().data;
    patches = patches.subspan(1);
    if (patches.empty()) co_return base;
  } else if (std::optional<Buffer> saved = take_cached_block(block_number)) {
    base = std::move(*saved);
  } else {
    base = EVAC_CO_TRY(co_await read_base(block_number));
  }
  const Buffer merged = Buffer::copy_from((base.empty() ? get_zero_block() : base).get_span());
  for (const Patch& patch : patches) {
    const Buffer& source = patch.data.empty() ? get_zero_block() : patch.data;
    std::ranges::copy(source.get_span().first(patch.length), merged.data() + patch.offset);
  }
  // Partial trims release the block once all of it is zero.
  const bool is_zero = patches.back().data.empty() &&
                       std::ranges::equal(merged.get_span(), get_zero_block().get_span());
  co_return is_zero ? Buffer() : merged;
}

}  // namespace evac
