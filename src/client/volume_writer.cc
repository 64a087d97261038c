#include "client/volume_writer.h"

namespace evac {
namespace {

/// Enough for a few sequential streams of small writes.
constexpr size_t kMaximumSavedBlocks = 4;

/// Bounds the memory for the contents of failed writes to 16 MiB.
constexpr size_t kMaximumFailedContents = 256;

/// Each further attempt needs a write fence that has overtaken the previous one.
constexpr size_t kMaximumVersionAttempts = 8;

bool covers_block(const VolumeWriter::Patch& patch) { return patch.length == kBlockSize; }

}  // namespace

VolumeWriter::VolumeWriter(std::shared_ptr<VolumeSettler> settler, bool is_shared)
    : settler_(std::move(settler)),
      blocks_(settler_->get_blocks()),
      generation_(settler_->get_generation()),
      is_shared_(is_shared),
      client_id_(get_random()()) {}

Task<Result<void>> VolumeWriter::write(uint64_t block_number, Patch patch, const WriteGate& gate) {
  return is_shared_ ? write_shared_block(block_number, std::move(patch.data), gate)
                    : queue_patch(block_number, std::move(patch), gate);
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
  const HoleMap holes = EVAC_CO_TRY(co_await settler_->find_holes(range));
  // The holes can hide an unacknowledged write of a later writer.
  if (holes.is_fenced || !status_) co_return std::vector<bool>(count);
  for (uint32_t index = 0; index < count; ++index) {
    const bool is_saved = !is_shared_ || holes.has_all_answers || holes.is_unwritten[index];
    is_zeroed[index] =
        is_zeroed[index] && holes.is_hole[index] && is_saved && !has_open_write(index);
  }
  co_return is_zeroed;
}

Task<void> VolumeWriter::wait_until_idle() {
  while (!queues_.empty()) co_await queues_emptied_.wait();
}

Task<Result<void>> VolumeWriter::write_shared_block(uint64_t block_number, Buffer data,
                                                    const WriteGate& gate) {
  const Version highest = EVAC_CO_TRY(co_await blocks_.query_version(block_number));
  const auto wall_time =
      static_cast<uint64_t>(std::max<int64_t>(get_wall_time().time_since_epoch().count(), 0));
  hybrid_clock_ = std::max({hybrid_clock_ + 1, highest.major + 1, wall_time});
  const Version version{hybrid_clock_, client_id_};
  // A version chosen after the connection has closed could exceed that of its client's later write.
  if (gate) co_await gate();
  EVAC_CO_TRY(status_);
  const Result<void> result = co_await blocks_.write(block_number, version, data, generation_);
  if (!result && result.error().code == ErrorCode::fenced) status_ = result;
  // The version that a write fence has overtaken can have been read and overwritten already.
  if (!result && result.error().code == ErrorCode::conflict) {
    co_return make_error(ErrorCode::io_error, "{}", result.error().message);
  }
  co_return result;
}

Task<Result<void>> VolumeWriter::queue_patch(uint64_t block_number, Patch patch,
                                             const WriteGate& gate) {
  if (gate) co_await gate();
  EVAC_CO_TRY(status_);
  const auto [queue, is_idle] = queues_.try_emplace(block_number);
  if (!queue->second) queue->second = std::make_shared<Batch>();
  const std::shared_ptr<Batch> batch = queue->second;
  if (covers_block(patch)) batch->patches.clear();
  batch->patches.push_back(std::move(patch));
  if (is_idle) block_tasks_.spawn(drain_block(block_number));
  co_await batch->completed.wait();
  co_return batch->result;
}

Task<void> VolumeWriter::drain_block(uint64_t block_number) {
  while (const std::shared_ptr<Batch> batch = std::move(queues_[block_number])) {
    batch->result = status_;
    if (status_) batch->result = co_await save_batch(block_number, *batch);
    batch->patches.clear();
    if (!batch->result && batch->result.error().code == ErrorCode::fenced) status_ = batch->result;
    batch->completed.notify_all();
  }
  queues_.erase(block_number);
  if (queues_.empty()) queues_emptied_.notify_all();
}

Task<Result<void>> VolumeWriter::save_batch(uint64_t block_number, const Batch& batch) {
  Buffer data = EVAC_CO_TRY(co_await merge_patches(block_number, batch));
  const Result<void> result = co_await write_above_fence(block_number, data);
  if (!failed_blocks_.empty()) {
    failed_blocks_.erase(block_number);
    failed_contents_.erase(block_number);
  }
  if (!result) {
    failed_blocks_.insert(block_number);
    if (failed_contents_.size() < kMaximumFailedContents) {
      // The caller's buffer is copied, so that the caller can reuse it.
      failed_contents_[block_number] = data.empty() ? Buffer() : Buffer::copy_from(data.get_span());
    }
  } else if (!covers_block(batch.patches.front())) {
    if (saved_blocks_.size() == kMaximumSavedBlocks) saved_blocks_.erase(saved_blocks_.begin());
    saved_blocks_.push_back({block_number, std::move(data)});
  }
  co_return result;
}

Task<Result<void>> VolumeWriter::write_above_fence(uint64_t block_number, Buffer data) {
  for (size_t attempt = 1;; ++attempt) {
    const Version version{std::to_underlying(generation_), ++write_count_};
    const Result<void> result = co_await blocks_.write(block_number, version, data, generation_);
    if (result || result.error().code != ErrorCode::conflict) co_return result;
    if (attempt == kMaximumVersionAttempts) {
      co_return make_error(ErrorCode::io_error, "{}", result.error().message);
    }
  }
}

Task<Result<Buffer>> VolumeWriter::read_base(uint64_t block_number) {
  // A failed write can still reach a replica and be read, so the partial write has to include it.
  if (const auto failed = failed_contents_.find(block_number); failed != failed_contents_.end()) {
    co_return failed->second;
  }
  Block block = EVAC_CO_TRY(co_await settler_->read(block_number));
  // A lagging replica would accept these contents at a version that precedes their write.
  if (Generation{block.version.major} > generation_) {
    co_return make_error(ErrorCode::fenced,
                         "write refused: another writer has written block={} of volume={} "
                         "(generation={} is below {}); reconnect to write",
                         block_number, blocks_.get_volume(), generation_, block.version.major);
  }
  if (failed_blocks_.contains(block_number)) {
    block = EVAC_CO_TRY(co_await blocks_.find_highest_block(block_number, generation_, block));
  }
  co_return block.data;
}

std::optional<Buffer> VolumeWriter::take_saved_block(uint64_t block_number) {
  const auto saved = std::ranges::find(saved_blocks_, block_number, &SavedBlock::block_number);
  if (saved == saved_blocks_.end()) return std::nullopt;
  Buffer data = std::move(saved->data);
  saved_blocks_.erase(saved);
  return data;
}

Task<Result<Buffer>> VolumeWriter::merge_patches(uint64_t block_number, const Batch& batch) {
  std::span<const Patch> patches(batch.patches.data(), batch.patches.size());
  std::optional<Buffer> saved = take_saved_block(block_number);
  Buffer base;
  if (covers_block(patches.front())) {
    base = patches.front().data;
    patches = patches.subspan(1);
    if (patches.empty()) co_return base;
  } else if (saved) {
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
