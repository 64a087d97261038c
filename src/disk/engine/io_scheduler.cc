#include "disk/engine/io_scheduler.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "disk/engine/layout.h"

namespace evac::store {
namespace {

/// The transfer of one slot at 150 MB/s, which a current hard disk reaches on most of its tracks.
constexpr Duration kRotationalSlotTime = 464us;
/// A sequential piece pays no seek, so smaller pieces cost only wake-ups. They gain no latency.
constexpr Duration kMinimumPieceTime = 4 * kRotationalSlotTime;
/// While the disk serves clients, each of whose writes can wait for a piece up to four times.
constexpr uint32_t kSolidStatePieceSlots = 2;
constexpr uint32_t kLargePieceSlots = 16;
constexpr uint32_t kSolidStateBackgroundDepth = 4;
/// A disk counts as serving clients for this long after a client request.
constexpr Duration kClientActivityTimeout = 200ms;
/// The longest that clients keep all background streams waiting.
constexpr Duration kRotationalFloorInterval = 200ms;
constexpr Duration kSolidStateFloorInterval = 20ms;
/// The longest that higher background priorities keep a lower one waiting.
constexpr Duration kStarvationInterval = 1s;
/// On a loaded hard disk, one turn of the scrubber a second would cost copies 4% of their rate.
constexpr Duration kScrubStarvationInterval = 10s;
/// Amortizes the seek of a starved stream on a rotational disk.
constexpr Duration kStarvedTurn = 16ms;
/// Turns that are forced on clients grow to this many kStarvedTurn while the disk never becomes
/// idle, which is a fifth of its time. A long first turn would prolong the busy periods of an
/// ordinary load.
constexpr int64_t kMaximumForcedTurnCount = 3;
constexpr int kCriticalQueueIndex = 2;
/// The wait of clients for an IoPriority::critical copy, which makes its seeks negligible.
constexpr Duration kMaximumClientWait = 200ms;
/// A commit that no client awaits yields to clients for this many waits of a write.
constexpr int64_t kCommitWaitFactor = 4;
/// Bounds the cost of a decision in a deep queue. The later clients have later deadlines.
constexpr size_t kExaminedClientCount = 8;
/// What copies cost even if no client is kept waiting, because a request cannot be interrupted. For
/// a lower latency ratio, planned copies pause for a part of each period.
constexpr double kUnpausedLatencyRatio = 1.2;
constexpr Duration kPausePeriod = 1s;
/// The kernel can have reset the drive during a request that takes this long. Its default timeout
/// is 30 s, and RAID controllers use 7 s or more.
constexpr Duration kResetTimeout = 5s;
constexpr int64_t kServiceTimeSampleCount = 8;
/// An older average says little about the device, so the next sample replaces half of it.
constexpr Duration kServiceTimeLifetime = 1s;

}  // namespace

Task<void> IoStream::acquire() {
  if (const Duration pause = scheduler_.get_remaining_pause(priority_); pause > 0s) {
    release();
    co_await sleep_for(pause);
  }
  if (state_ == State::granted && scheduler_.can_continue(*this)) co_return;
  scheduler_.enqueue_stream(*this);
  while (state_ != State::granted) {
    co_await granted_.wait();
    if (!is_background() || !scheduler_.is_rotational()) continue;
    // The request that has just completed can be followed by a journal commit in this round, which
    // must not wait for a background seek.
    co_await yield_round();
    if (scheduler_.has_waiting_client() && get_now() >= scheduler_.forced_turn_end_time_) {
      scheduler_.enqueue_stream(*this);
    }
  }
}

void IoStream::release() {
  if (state_ == State::idle) return;
  scheduler_.remove_stream(*this);
  scheduler_.dispatch_streams();
}

Task<Result<void>> IoStream::read(uint64_t offset, Buffer destination) {
  const uint64_t size = destination.size();
  Result<void> result =
      co_await run_request(offset, size, scheduler_.device_.read(offset, std::move(destination)));
  if (!result) ++scheduler_.faults_.read_errors;
  co_return result;
}

Task<Result<void>> IoStream::write(uint64_t offset, std::vector<Buffer> buffers) {
  const uint64_t size = get_total_size(buffers);
  Result<void> result =
      co_await run_request(offset, size, scheduler_.device_.write(offset, std::move(buffers)));
  if (!result) ++scheduler_.faults_.write_errors;
  co_return result;
}

Task<Result<void>> IoStream::write_volatile(uint64_t offset, std::vector<Buffer> buffers) {
  const uint64_t size = get_total_size(buffers);
  const TimePoint stored_time =
      get_now() + static_cast<int64_t>(size / kSlotSize) * kRotationalSlotTime;
  Result<void> result = co_await run_request(
      offset, size, scheduler_.device_.write_volatile(offset, std::move(buffers)));
  if (!result) ++scheduler_.faults_.write_errors;
  // The cache accepts data faster than the platters, and clients would wait for its backlog.
  if (scheduler_.is_rotational() &&
      get_now() < std::min(stored_time, scheduler_.client_activity_end_)) {
    co_await sleep_until(stored_time);
  }
  co_return result;
}

Task<void> IoStream::flush() {
  if (co_await run_request(scheduler_.head_offset_, 0, scheduler_.device_.flush())) co_return;
  ++scheduler_.faults_.write_errors;
  ++scheduler_.cache_epoch_;
}

size_t IoStream::get_queue_index() const {
  if (!is_background()) return 0;
  if (kind_ == IoKind::flush) return 1;
  return priority_ == IoPriority::critical ? kCriticalQueueIndex
                                           : 2 + std::to_underlying(priority_);
}

Task<Result<void>> IoStream::run_request(uint64_t offset, uint64_t size,
                                         Task<Result<void>> transfer) {
  const IoScheduler::Request request(scheduler_, offset, size);
  end_offset_ = offset + size;
  Result<void> result = co_await transfer;
  request.record_completion();
  scheduler_.record_latency(*this, request.start_time);
  co_return result;
}

IoScheduler::Request::Request(IoScheduler& scheduler, uint64_t offset, uint64_t size)
    : scheduler_(scheduler), size_(size), is_sequential_(offset == scheduler.head_offset_) {
  scheduler_.requests_.push_back(*this);
  scheduler_.head_offset_ = offset + size;
  scheduler_.is_seek_pending_ = false;
}

void IoScheduler::Request::record_completion() const {
  // The average describes a random request of one slot, so that a disk that copies and a disk that
  // only serves clients are comparable.
  if (size_ == 0 || (scheduler_.is_rotational() && is_sequential_)) return;
  const TimePoint now = get_now();
  Duration sample = now - start_time;
  if (!scheduler_.is_rotational()) {
    sample /= std::max<int64_t>(static_cast<int64_t>(size_ / kSlotSize), 1);
  }
  const bool is_stale = now - scheduler_.last_completion_time_ > kServiceTimeLifetime;
  scheduler_.service_time_ +=
      (sample - scheduler_.service_time_) / (is_stale ? 2 : kServiceTimeSampleCount);
  scheduler_.last_completion_time_ = now;
}

IoScheduler::IoScheduler(Device& device) : device_(device) {}

uint32_t IoScheduler::get_piece_slots(IoPriority priority) const {
  if (priority == IoPriority::client || !is_background_limited()) return kLargePieceSlots;
  if (!is_rotational()) return kSolidStatePieceSlots;
  // A client that arrives during the seek back to a stream should not wait for a transfer too.
  if (is_seek_pending_) return 1;
  const int64_t slot_count = get_remaining_time(priority) / kRotationalSlotTime;
  return static_cast<uint32_t>(std::clamp<int64_t>(slot_count, 1, kLargePieceSlots));
}

bool IoScheduler::is_background_limited() const { return is_rotational() || is_serving_clients(); }

StoreStatistics IoScheduler::get_statistics() const {
  const Duration oldest_age = requests_.empty() ? 0s : get_now() - requests_.front().start_time;
  // An old value would make an idle disk the reference that hides a slow one.
  const bool is_idle = get_now() - last_completion_time_ > kServiceTimeLifetime;
  return {faults_, std::max(is_idle ? 0s : service_time_, oldest_age), client_stream_count_};
}

void IoScheduler::check_for_reset() {
  // A reset can empty the cache, although the request is repeated and the next flush succeeds.
  if (get_now() - requests_.front().start_time >= kResetTimeout) ++cache_epoch_;
}

void IoScheduler::record_latency(const IoStream& stream, TimePoint start_time) {
  if (stream.is_background()) {
    last_background_time_ = get_now();
  } else if (is_rotational() && stream.kind_ != IoKind::journal_commit) {
    budget_.record_request(stream.kind_ == IoKind::read, stream.enqueue_time_, start_time);
  }
}

Duration IoScheduler::get_client_wait(IoPriority priority, IoKind kind) const {
  if (priority == IoPriority::critical) return kMaximumClientWait;
  if (priority == IoPriority::scrub) return 0s;
  if (kind == IoKind::journal_commit && commit_waiter_count_ > 0) return 0s;
  const Duration wait = budget_.get_wait(kind == IoKind::read, latency_ratio_);
  return std::min(kind == IoKind::journal_commit ? kCommitWaitFactor * wait : wait,
                  kMaximumClientWait);
}

Duration IoScheduler::get_remaining_time(IoPriority priority) const {
  const TimePoint now = get_now();
  TimePoint deadline = now + std::max(get_client_wait(priority, IoKind::read), kMinimumPieceTime);
  for (const IoStream& client : queues_[0].streams | std::views::take(kExaminedClientCount)) {
    deadline = std::min(deadline, client.enqueue_time_ + get_client_wait(priority, client.kind_));
  }
  return std::max(deadline, forced_turn_end_time_) - now;
}

Duration IoScheduler::get_remaining_pause(IoPriority priority) {
  if (latency_ratio_ >= kUnpausedLatencyRatio || !is_serving_clients() ||
      (priority != IoPriority::evacuation && priority != IoPriority::rebalance)) {
    return 0s;
  }
  // The replicas of a tied read should not all copy at the same time.
  if (!pause_phase_) pause_phase_ = Duration(get_random().draw_below(kPausePeriod.count()));
  const Duration elapsed_time = (get_now().time_since_epoch() + *pause_phase_) % kPausePeriod;
  // The p99 grows about as the square root of the share of time in which copies run.
  const double active_share = std::pow((latency_ratio_ - 1) / (kUnpausedLatencyRatio - 1), 2);
  return elapsed_time <= active_share * kPausePeriod ? 0s : kPausePeriod - elapsed_time;
}

bool IoScheduler::can_continue(const IoStream& stream) const {
  if (!stream.is_background() || !is_rotational()) return false;
  if (!has_waiting_client()) return get_now() < turn_end_time_;
  return get_remaining_time(stream.priority_) >= kRotationalSlotTime;
}

void IoScheduler::enqueue_stream(IoStream& stream) {
  Queue& queue = queues_[stream.get_queue_index()];
  const bool is_continuing = stream.state_ == IoStream::State::granted;
  if (is_continuing) remove_stream(stream);
  if (!stream.is_background()) {
    ++client_stream_count_;
    if (stream.kind_ != IoKind::journal_commit)
      client_activity_end_ = get_now() + kClientActivityTimeout;
  } else if (queue.streams.empty()) {
    queue.waiting_since = get_now();
  }
  stream.state_ = IoStream::State::queued;
  stream.enqueue_time_ = get_now();
  // A client batch takes turns with the other clients.
  const bool has_precedence = is_continuing && stream.is_background();
  queue.streams.insert(has_precedence ? queue.streams.begin() : queue.streams.end(), stream);
  dispatch_streams();
}

void IoScheduler::remove_stream(IoStream& stream) {
  if (stream.state_ == IoStream::State::granted) {
    --granted_count_;
    if (stream.is_background()) --granted_background_count_;
  }
  if (!stream.is_background()) --client_stream_count_;
  stream.unlink();
  stream.state_ = IoStream::State::idle;
}

void IoScheduler::dispatch_streams() {
  while (granted_count_ < device_.get_properties().queue_depth) {
    IoStream* stream = select_stream();
    if (stream == nullptr) return;
    stream->unlink();
    stream->state_ = IoStream::State::granted;
    ++granted_count_;
    if (stream->is_background()) ++granted_background_count_;
    stream->granted_.notify_all();
  }
}

IoStream* IoScheduler::select_stream() {
  // A hard disk would seek between a background stream and the clients, whatever its queue depth.
  if (is_rotational() && granted_background_count_ > 0) return nullptr;
  IoStream* const client = has_waiting_client() ? &select_client_stream() : nullptr;
  const auto is_waiting = [](const Queue& queue) { return !queue.streams.empty(); };
  auto* const highest = std::find_if(queues_.begin() + 1, queues_.end(), is_waiting);
  if (highest == queues_.end() ||
      granted_background_count_ >= (is_background_limited() ? 1 : kSolidStateBackgroundDepth)) {
    return client;
  }

  const TimePoint now = get_now();
  const Duration floor_interval =
      is_rotational() ? kRotationalFloorInterval : kSolidStateFloorInterval;
  const TimePoint waiting_since = std::max(highest->waiting_since, last_background_time_);
  const bool has_clients = client != nullptr || (is_rotational() && granted_count_ > 0);
  // Small critical copies and their flushes share a turn. Otherwise each would wait for its own.
  if (has_clients && now < critical_turn_end_time_ &&
      highest - queues_.begin() <= kCriticalQueueIndex) {
    return &select_background_stream(*highest);
  }
  if (has_clients && now - waiting_since < floor_interval) return client;

  auto* const starved = std::find_if(highest + 1, queues_.end(), [&](const Queue& queue) {
    const bool is_scrub = is_rotational() && &queue == &queues_.back();
    return is_waiting(queue) &&
           now - queue.waiting_since >= (is_scrub ? kScrubStarvationInterval : kStarvationInterval);
  });
  Queue& queue = starved == queues_.end() ? *highest : *starved;
  forced_turn_count_ = has_clients ? std::min(forced_turn_count_ + 1, kMaximumForcedTurnCount) : 0;
  const Duration forced_turn =
      std::max(forced_turn_count_ * kStarvedTurn,
               get_client_wait(queue.streams.front().priority_, IoKind::read));
  forced_turn_end_time_ = has_clients ? now + forced_turn : now;
  turn_end_time_ = &queue != highest ? now + kStarvedTurn : forced_turn_end_time_;
  if (&queue == &queues_[kCriticalQueueIndex]) critical_turn_end_time_ = forced_turn_end_time_;
  queue.waiting_since = now;
  IoStream& stream = select_background_stream(queue);
  is_seek_pending_ = stream.end_offset_ != head_offset_;
  return &stream;
}

IoStream& IoScheduler::select_client_stream() {
  if (!is_rotational()) return queues_[0].streams.front();
  // A read that inherited the longer wait of a write would exceed its own.
  return *std::ranges::min_element(
      queues_[0].streams | std::views::take(kExaminedClientCount), {}, [&](const IoStream& client) {
        return client.enqueue_time_ + get_client_wait(IoPriority::evacuation, client.kind_);
      });
}

IoStream& IoScheduler::select_background_stream(Queue& queue) const {
  IoStream& first = queue.streams.front();
  if (!is_rotational() || first.end_offset_ == head_offset_) return first;
  // The head must move anyway, so a read goes first: another disk is waiting for its data.
  const auto read = std::ranges::find(queue.streams, IoKind::read, &IoStream::kind_);
  return read == queue.streams.end() ? first : *read;
}

}  // namespace evac::store
