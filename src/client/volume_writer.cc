#include "client/volume_writer.h"

namespace evac {
namespace {

/// After this time without a controller, whole-block writes proceed.
constexpr Duration kAttachTimeout = 1s;
/// Enough for a few sequential streams of small writes.
constexpr size_t kMaximumSavedBlocks = 4;

/// Bounds the memory for the contents of failed writes to 16 MiB.
constexpr size_t kMaximumFailedBlocks = 256;

/// Each further attempt needs a write fence that has overtaken the previous one.
constexpr size_t kMaximumVersionAttempts = 8;

bool covers_block(const VolumeWriter::Patch& patch) { return patch.length == kBlockSize; }

}  // namespace

VolumeWriter::VolumeWriter(ClientContext& context, std::shared_ptr<BlockRegister> blocks,
                           VolumeId volume, bool is_shared)
    : context_(context),
      blocks_(std::move(blocks)),
      volume_(volume),
      is_shared_(is_shared),
      client_id_(get_random()()) {}

Task<Result<void>> VolumeWriter::attach(Generation generation) {
  if (is_shared_) co_return {};
  if (generation > requested_generation_) {
    requested_generation_ = generation;
    attach_task_.cancel_all();
    attach_task_.spawn(store_generation());
  }
  while (generation_ != requested_generation_) co_await attach_progressed_.wait();
  co_return attach_result_.value_or(Result<void>());
}

Task<void> VolumeWriter::store_generation() {
  // The new generation would fence this writer's own writes.
  while (!queues_.empty()) co_await queues_emptied_.wait();
  // Another writer may have replaced these blocks under a generation in between.
  failed_blocks_.clear();
  has_unrecorded_failure_ = false;
  saved_blocks_.clear();
  attach_result_.reset();
  const auto admit_writes = [&] {
    generation_ = requested_generation_;
    attach_progressed_.notify_all();
  };
  // A call that the controllers refuse for overload outlasts its timeout.
  const auto admit_writes_after_timeout = [&]() -> Task<void> {
    co_await sleep_for(kAttachTimeout);
    admit_writes();
  };
  TaskScope timer;
  timer.spawn(admit_writes_after_timeout());
  while (!attach_result_) {
    const auto response = co_await context_.controllers.call(
        AttachVolumeRequest{volume_, requested_generation_}, kAttachTimeout);
    if (response) {
      attach_result_.emplace();
    } else if (!is_transient(response.error().code)) {
      attach_result_ = std::unexpected(response.error());
    }
    admit_writes();
  }
}

bool VolumeWriter::has_unsettled_write(uint64_t first_block_number, uint64_t count) const {
  return has_failed_write_ || std::ranges::any_of(queues_, [&](const auto& queue) {
           return queue.first - first_block_number < count;
         });
}

Task<Result<void>> VolumeWriter::write(uint64_t block_number, Patch patch) {
  if (!is_attached(generation_)) EVAC_CO_TRY(co_await attach(generation_));
  if (attach_result_ && !*attach_result_) co_return *attach_result_;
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
    batch->result = co_await save_batch(block_number, *batch);
    batch->patches.clear();
    has_failed_write_ |= !batch->result;
    if (!batch->result && batch->result.error().code == ErrorCode::fenced) {
      attach_result_ = batch->result;
    }
    batch->completed.notify_all();
  }
  queues_.erase(block_number);
  if (queues_.empty()) queues_emptied_.notify_all();
}

Task<Result<void>> VolumeWriter::save_batch(uint64_t block_number, const Batch& batch) {
  Buffer data = EVAC_CO_TRY(co_await merge_patches(block_number, batch));
  const Result<void> result = co_await write_above_fence(block_number, data);
  if (!failed_blocks_.empty()) failed_blocks_.erase(block_number);
  if (!result && !is_shared_) record_failed_block(block_number, data);
  if (result && !covers_block(batch.patches.front())) {
    if (saved_blocks_.size() == kMaximumSavedBlocks) saved_blocks_.erase(saved_blocks_.begin());
    saved_blocks_.push_back({block_number, std::move(data)});
  }
  co_return result;
}

Task<Result<void>> VolumeWriter::write_above_fence(uint64_t block_number, Buffer data) {
  for (size_t attempt = 1;; ++attempt) {
    const Version version = EVAC_CO_TRY(co_await choose_version(block_number));
    const Result<void> result = co_await blocks_->write(block_number, version, data, generation_);
    if (result || result.error().code != ErrorCode::conflict) co_return result;
    // On a shared volume the refused version can have been read and overwritten already.
    if (is_shared_ || attempt == kMaximumVersionAttempts) {
      co_return make_error(ErrorCode::io_error, "{}", result.error().message);
    }
  }
}

void VolumeWriter::record_failed_block(uint64_t block_number, const Buffer& data) {
  if (failed_blocks_.size() == kMaximumFailedBlocks) {
    has_unrecorded_failure_ = true;
    return;
  }
  // The caller's buffer is copied, so that the caller can reuse it.
  failed_blocks_[block_number] = data.empty() ? Buffer() : Buffer::copy_from(data.get_span());
}

Task<Result<Block>> VolumeWriter::read_as_writer(uint64_t block_number) {
  const Block block = EVAC_CO_TRY(co_await blocks_->read(block_number, generation_));
  // A lagging replica would accept these contents at a version that precedes their write.
  if (Generation{block.version.major} > generation_) {
    co_return make_error(ErrorCode::fenced,
                         "write refused: another writer has written block={} of volume={} "
                         "(generation={} is below {}); reconnect to write",
                         block_number, volume_, generation_, block.version.major);
  }
  co_return block;
}

Task<Result<Buffer>> VolumeWriter::read_base(uint64_t block_number) {
  // A failed write can still reach a replica and be read, so the partial write has to include it.
  if (const auto failed = failed_blocks_.find(block_number); failed != failed_blocks_.end()) {
    co_return failed->second;
  }
  // A stored version of this generation fences the former writers, and is above all of theirs.
  const auto is_conclusive = [&](const Block& block) {
    return Generation{block.version.major} == generation_ && !has_unrecorded_failure_;
  };
  if (!attach_result_) {
    const Block block = EVAC_CO_TRY(co_await read_as_writer(block_number));
    if (is_conclusive(block)) co_return block.data;
  }
  // Otherwise a restarted replica learns the generation only from the map, so a read fences the
  // previous writer for good only once the generation is stored there.
  if (!co_await attach_progressed_.wait_until(get_now() + context_.io_timeout,
                                              [&] { return attach_result_.has_value(); })) {
    co_return make_error(ErrorCode::io_error,
                         "partial write of block={} needs a controller to attach to volume={}",
                         block_number, volume_);
  }
  EVAC_CO_TRY(*attach_result_);
  Block block = EVAC_CO_TRY(co_await read_as_writer(block_number));
  if (!is_conclusive(block)) {
    block = EVAC_CO_TRY(co_await blocks_->find_highest_block(block_number, generation_, block));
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

Task<Result<Version>> VolumeWriter::choose_version(uint64_t block_number) {
  if (!is_shared_) co_return Version{std::to_underlying(generation_), ++write_count_};
  const Version highest = EVAC_CO_TRY(co_await blocks_->query_version(block_number));
  const auto wall_time =
      static_cast<uint64_t>(std::max<int64_t>(get_wall_time().time_since_epoch().count(), 0));
  hybrid_clock_ = std::max({hybrid_clock_ + 1, highest.major + 1, wall_time});
  co_return Version{hybrid_clock_, client_id_};
}

}  // namespace evac
