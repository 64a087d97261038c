#include "disk/engine/log/log_ring.h"

#include "base/checksum.h"
#include "base/log.h"
#include "disk/engine/slot_allocator.h"

namespace evac::store {
namespace {

constexpr uint64_t kMaximumFlashRingBytes = kGiB;
constexpr uint64_t kMaximumHardDiskRingBytes = 256 * kMiB;
constexpr uint64_t kMinimumSpareCount = 4;
constexpr Duration kRingMonitorInterval = 50ms;
constexpr Duration kRingRetryInterval = 100ms;
/// A hard disk waits this long for another frame before it seeks away from its ring.
constexpr Duration kRingLingerTime = 8ms;
/// Divided by the server's disks, the requests that a busy host serves between two of its ring. A
/// server with few disks cannot spare half of one, and so gets larger requests with a longer wait.
constexpr size_t kYieldBudget = 8;
constexpr int64_t kRestTimeFactor = 10;

}  // namespace

std::optional<SlotRange> plan_ring(const Layout& layout, const SlotAllocator& allocator,
                                   bool is_rotational, const WriteLogOptions& options) {
  uint64_t size =
      std::min<uint64_t>(uint64_t{layout.slot_count} / 8 * 7, kMaximumFlashRingBytes / kSlotSize);
  if (!layout.is_log_device()) {
    size = std::min<uint64_t>(layout.slot_count / options.ring_slot_divisor,
                              kMaximumHardDiskRingBytes / kSlotSize);
    // Overwrites need free slots beside the ring.
    if (!is_rotational || !options.uses_hard_disks || allocator.get_free_count() < 3 * size) {
      return std::nullopt;
    }
  }
  if (size < kMinimumRingSize) return std::nullopt;
  SlotRange range{layout.slot_count, 0};
  while (range.slot_count < size && range.first_slot > 0) {
    range.slot_count = allocator.is_free(--range.first_slot) ? range.slot_count + 1 : 0;
  }
  return range.slot_count == size ? std::optional(range) : std::nullopt;
}

LogRing::LogRing(const Layout& layout, IoScheduler& scheduler, WriteLog& log, bool is_new)
    : layout_(layout),
      scheduler_(scheduler),
      log_(log),
      size_(layout.log_ring.value().slot_count),
      spare_count_(std::max(size_ / 8, kMinimumSpareCount)),
      handle_(std::make_shared<RingHandle>(layout.uuid, layout.is_log_device(),
                                           layout.is_encrypted(), size_, *this)) {
  log_.add_ring(handle_);
  tasks_.spawn(run_ring(is_new));
}

LogRing::~LogRing() {
  handle_->is_available = false;
  handle_->ring = nullptr;
  log_.remove_ring(*handle_);
}

void LogRing::add_statistics(LogStatistics& statistics) const {
  statistics.ring_state = state_;
  statistics.ring_bytes = size_ * kSlotSize;
  statistics.ring_used_bytes = (size_ - get_free_count()) * kSlotSize;
  statistics.ring_written_bytes = written_bytes_;
  const auto is_used = [&](const auto& stream) { return log_.is_stream_used(stream.first); };
  statistics.ring_stream_count = static_cast<uint32_t>(
      std::ranges::count_if(streams_, is_used) +
      (recovered_streams_ ? std::ranges::count_if(*recovered_streams_, is_used) : 0));
}

void LogRing::open_stream(uint64_t stream, Promise<void> promise) {
  if (state_ != RingState::active || streams_.size() >= kMaximumRingStreams) return;
  streams_[stream];
  listing_promises_.push_back(std::move(promise));
  changed_.notify_all();
}

void LogRing::append_blocks(uint64_t stream, std::vector<LoggedBlock> blocks,
                            Promise<void> promise) {
  const auto entries = streams_.find(stream);
  if (state_ != RingState::active || entries == streams_.end()) return;
  for (LoggedBlock& logged : blocks) {
    queue_.push_back({{stream, logged.number}, get_now()});
    entries->second[logged.number].logged = std::move(logged);
  }
  queue_.back().promise = std::move(promise);
  changed_.notify_all();
}

void LogRing::release_frames(uint64_t stream, uint64_t end_number) {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return;
  for (Stream& entries = found->second; !entries.empty() && entries.begin()->first < end_number;
       entries.erase(entries.begin())) {
    pins_.erase(entries.begin()->second.sequence);
  }
  publish_fill_level();
  changed_.notify_all();
}

void LogRing::fetch_stream(uint64_t stream, Promise<RecoveredStream> promise) {
  const auto reply = [](LogRing& ring, uint64_t id, Promise<RecoveredStream> result) -> Task<void> {
    while (!ring.recovered_streams_) co_await ring.scanned_.wait();
    const auto recovered = ring.recovered_streams_->find(id);
    if (recovered != ring.recovered_streams_->end()) co_return result.set_result(recovered->second);
    const auto entries = ring.streams_.find(id);
    RecoveredStream contents{.is_lost = entries == ring.streams_.end()};
    if (!contents.is_lost) {
      for (const auto& [number, entry] : entries->second) contents.blocks.push_back(entry.logged);
    }
    result.set_result(std::move(contents));
  };
  tasks_.spawn(reply(*this, stream, std::move(promise)));
}

Task<void> LogRing::run_ring(bool is_new) {
  const std::vector<bool> has_valid_header = co_await recover_ring(is_new);
  {
    // The repair of headers would hide damage from a stream that is still listed.
    IoStream stream(scheduler_, IoPriority::repair, IoKind::write);
    co_await stream.acquire();
    co_await write_request(stream, start_request());
  }
  co_await format_frames(has_valid_header);
  state_ = RingState::active;
  handle_->is_available = true;
  tasks_.spawn(run_monitor());
  co_await run_requests();
}

Task<std::vector<bool>> LogRing::recover_ring(bool is_new) {
  RingContents contents{.has_valid_header = std::vector<bool>(size_)};
  while (!is_new && !scheduler_.get_device().is_dead()) {
    if (Result<RingContents> scanned = co_await scan_ring(layout_, scheduler_)) {
      contents = std::move(*scanned);
      break;
    }
    co_await sleep_for(kRingRetryInterval);
  }
  recovered_streams_ = std::move(contents.streams);
  scanned_.notify_all();
  for (TimePoint start_time = get_now(); get_now() < start_time + options_.replay_timeout;
       co_await sleep_for(kRingMonitorInterval)) {
    erase_unneeded_streams();
    if (recovered_streams_->empty()) break;
    // The frames of an absent disk can be the only copies of acknowledged writes.
    const auto is_awaited = [&](const auto& stream) {
      return !stream.second.blocks.empty() || log_.is_stream_used(stream.first);
    };
    if (!options_.get_ring_timeout(layout_.uuid) ||
        std::ranges::any_of(*recovered_streams_, is_awaited)) {
      start_time = get_now();
    }
  }
  // Every header that the scan can have missed is old from here on.
  next_sequence_ = (contents.last_sequence / size_ + 2) * size_;
  co_return std::move(contents.has_valid_header);
}

Task<void> LogRing::format_frames(const std::vector<bool>& has_valid_header) {
  const Buffer header = build_frame_header(layout_.uuid, {});
  for (bool is_durable = false; !is_durable;) {
    IoStream stream(scheduler_, IoPriority::repair, IoKind::write);
    const uint64_t cache_epoch = scheduler_.get_cache_epoch();
    // Position 0 has the new mark.
    for (uint64_t position = 1; position < size_;) {
      if (has_valid_header[position]) {
        ++position;
        continue;
      }
      co_await stream.acquire();
      const uint64_t count = std::min<uint64_t>(stream.get_chunk_slots(), size_ - position);
      std::vector<Buffer> pages;
      while (pages.size() < 2 * count) pages.insert(pages.end(), {header, get_zero_block()});
      if (co_await stream.write_volatile(get_frame_offset(layout_, position), std::move(pages))) {
        position += count;
      } else {
        stream.release();
        co_await sleep_for(kRingRetryInterval);
      }
    }
    co_await stream.acquire();
    co_await stream.flush();
    stream.release();
    is_durable = scheduler_.get_cache_epoch() == cache_epoch;
    if (!is_durable) co_await sleep_for(kRingRetryInterval);
  }
}

Task<void> LogRing::run_requests() {
  // While it is granted, a hard disk starts no copy, and other replicas take its tied reads.
  IoStream stream(scheduler_, IoPriority::client, IoKind::log);
  const auto is_ready = [this] { return has_work(); };
  while (true) {
    if (!has_work() && (handle_->is_flash || !previous_.listing_promises.empty() ||
                        !co_await changed_.wait_until(get_now() + kRingLingerTime, is_ready))) {
      stream.release();
      co_await changed_.wait_until(TimePoint::max(), is_ready);
    }
    request_time_ = get_now();
    co_await stream.acquire();
    if (has_work()) co_await write_request(stream, start_request());
    request_time_.reset();
  }
}

Task<void> LogRing::run_monitor() {
  for (;; co_await sleep_for(kRingMonitorInterval)) {
    const TimePoint now = get_now();
    if (request_time_ && now - *request_time_ >= options_.stall_timeout) {
      stall_ring(*request_time_);
    } else if (scheduler_.get_device().is_dead() ||
               (!queue_.empty() && now - queue_.front().arrival_time >= options_.full_timeout)) {
      stall_ring(now - options_.stall_timeout);
    } else if (state_ == RingState::stalled && now >= rest_end_time_ &&
               (get_free_count() > spare_count_ || can_relocate())) {
      state_ = RingState::active;
      handle_->is_available = true;
    }
    erase_unneeded_streams();
    publish_fill_level();
    scheduler_.set_log_yield_count(
        static_cast<uint32_t>(std::max<size_t>(kYieldBudget / log_.count_rings(), 1)));
    if (has_work()) changed_.notify_all();
  }
}

LogRing::Entry* LogRing::find_entry(FrameId id) {
  const auto stream = streams_.find(id.stream);
  if (stream == streams_.end()) return nullptr;
  const auto entry = stream->second.find(id.number);
  return entry != stream->second.end() ? &entry->second : nullptr;
}

void LogRing::publish_fill_level() {
  handle_->is_filling = get_free_count() < size_ / 2;
  handle_->is_full = get_free_count() <= spare_count_ + spare_count_ / 2;
}

bool LogRing::can_relocate() const {
  return !previous_.is_relocation && get_free_count() >= 2 && get_free_count() <= spare_count_ &&
         pins_.size() + 2 * spare_count_ <= size_;
}

bool LogRing::has_work() const {
  return !previous_.identities.empty() ||
         (!queue_.empty() && (get_free_count() > spare_count_ || can_relocate())) ||
         (!listing_promises_.empty() && get_free_count() > spare_count_ / 2);
}

std::vector<Buffer> LogRing::start_request() {
  EVAC_CHECK(get_free_count() > 0);
  FrameHeader header{.request_start = next_sequence_,
                     .first_retained = get_first_retained(),
                     .previous_identities = previous_.identities};
  current_ = {.start = next_sequence_, .listing_promises = std::exchange(listing_promises_, {})};
  // A request leaves room for its mark, and does not wrap around.
  const uint64_t free_count = get_free_count();
  const uint64_t limit =
      std::min<uint64_t>({kMaximumRequestFrames, free_count - 1, size_ - next_sequence_ % size_});
  current_.is_relocation = !queue_.empty() && can_relocate();
  for (const auto& [sequence, id] : pins_) {
    if (!current_.is_relocation || current_.identities.size() == limit ||
        sequence + size_ / 2 > next_sequence_) {
      break;
    }
    add_frame(id, *find_entry(id));
  }
  for (; !queue_.empty() && current_.identities.size() < limit &&
         free_count - current_.identities.size() > spare_count_;
       queue_.pop_front()) {
    // The frames of a dropped extent can be released before they are sent.
    Entry* const entry = find_entry(queue_.front().id);
    if (entry == nullptr) continue;
    entry->sequence = next_sequence_ + current_.identities.size();
    pins_[entry->sequence] = queue_.front().id;
    add_frame(queue_.front().id, *entry);
    current_.promises.push_back(std::move(queue_.front().promise));
  }
  next_sequence_ += std::max<size_t>(current_.identities.size(), 1);
  publish_fill_level();

  header.request_end = next_sequence_;
  for (const auto& [id, stream] : streams_) header.streams.push_back(id);
  std::vector<Buffer> pages;
  for (header.sequence = current_.start; header.sequence < next_sequence_; ++header.sequence) {
    Buffer data;
    if (!current_.identities.empty()) {
      const FrameIdentity& identity = current_.identities[header.sequence - current_.start];
      const Block& block = find_entry({identity.stream, identity.number})->logged.block;
      header.identity = identity;
      header.data_checksum = block.checksum;
      header.data_hash = block.hash;
      data = block.data;
    }
    pages.push_back(build_frame_header(layout_.uuid, header));
    // On a hard disk, the next request must start where this one ends.
    if (!data.empty() || !handle_->is_flash || header.sequence + 1 < next_sequence_) {
      pages.push_back(data.empty() ? get_zero_block() : data);
    }
  }
  return pages;
}

void LogRing::add_frame(FrameId id, const Entry& entry) {
  const Block& block = entry.logged.block;
  current_.identities.push_back({id.stream,
                                 id.number,
                                 {entry.logged.extent, block.index},
                                 block.version,
                                 block.data.empty(),
                                 block.layer});
}

Task<void> LogRing::write_request(IoStream& stream, std::vector<Buffer> pages) {
  const uint64_t offset = get_frame_offset(layout_, current_.start);
  for (uint32_t attempt = 1; !co_await stream.write(offset, pages); ++attempt) {
    stream.release();
    if (scheduler_.get_device().is_dead()) co_await sleep_until(TimePoint::max());
    if (attempt > 1) co_await sleep_for(std::min<Duration>(attempt * kRingRetryInterval, 10s));
    co_await stream.acquire();
  }
  written_bytes_ += get_total_size(pages);
  complete_request();
}

void LogRing::complete_request() {
  uint64_t sequence = previous_.start;
  for (const FrameIdentity& identity : previous_.identities) {
    // A relocated frame gives up its former position only now.
    const FrameId id{identity.stream, identity.number};
    if (Entry* const entry = find_entry(id); entry != nullptr && entry->sequence != sequence) {
      pins_.erase(std::exchange(entry->sequence, sequence));
      pins_[sequence] = id;
    }
    ++sequence;
  }
  for (Promise<void>& promise : previous_.promises) promise.set_result({});
  for (Promise<void>& promise : current_.listing_promises) promise.set_result({});
  previous_ = std::exchange(current_, {});
}

void LogRing::erase_unneeded_streams() {
  const auto is_unneeded = [&](const auto& stream) { return !log_.is_stream_needed(stream.first); };
  std::erase_if(recovered_streams_.value(), is_unneeded);
  std::erase_if(streams_, [&](const auto& stream) {
    if (!is_unneeded(stream)) return false;
    for (const auto& [number, entry] : stream.second) pins_.erase(entry.sequence);
    return true;
  });
}

void LogRing::stall_ring(TimePoint start_time) {
  if (state_ != RingState::stalled) {
    log_message(LogLevel::warning, "the write log's ring has stalled: host_uuid={} free_frames={}",
                layout_.uuid, get_free_count());
    stall_time_ = start_time;
  }
  state_ = RingState::stalled;
  handle_->is_available = false;
  rest_end_time_ =
      get_now() + std::min(kRestTimeFactor * (get_now() - stall_time_), options_.stall_penalty);
  queue_.clear();
  listing_promises_.clear();
  current_.promises.clear();
  current_.listing_promises.clear();
  previous_.promises.clear();
}

}  // namespace evac::store
