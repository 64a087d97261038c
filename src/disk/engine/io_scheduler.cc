#include "disk/engine/io_scheduler.h"

#include <algorithm>

#include "disk/engine/layout.h"

namespace evac::store {
namespace {

/// A sequential piece pays no seek, so small pieces cost no throughput and bound a client's wait.
constexpr uint32_t kRotationalPieceSlots = 4;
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
/// Amortizes the seek of a starved stream on a rotational disk.
constexpr uint32_t kStarvedQuantum = 3;
constexpr int64_t kServiceTimeSampleCount = 8;
/// An older average says little about the device, so the next sample replaces half of it.
constexpr Duration kServiceTimeLifetime = 1s;

}  // namespace

Task<void> IoStream::acquire() {
  if (state_ == State::granted && quantum_ > 0 &&
      (is_quantum_forced_ || !scheduler_.has_waiting_client())) {
    --quantum_;
    co_return;
  }
  scheduler_.enqueue_stream(*this);
  while (state_ != State::granted) {
    co_await granted_.wait();
    if (!is_background() || !scheduler_.is_rotational() || is_quantum_forced_) continue;
    // The request that has just completed can be followed by a journal commit in this round, which
    // must not wait for a background seek.
    co_await yield_round();
    if (scheduler_.has_waiting_client()) scheduler_.enqueue_stream(*this);
  }
}

void IoStream::release() {
  if (state_ == State::idle) return;
  scheduler_.remove_stream(*this);
  scheduler_.dispatch_streams();
}

Task<Result<void>> IoStream::read(uint64_t offset, Buffer destination) {
  const IoScheduler::Request request(scheduler_, priority_, offset, destination.size());
  Result<void> result = co_await scheduler_.device_.read(offset, std::move(destination));
  request.record_completion();
  if (!result) ++scheduler_.faults_.read_errors;
  co_return result;
}

Task<Result<void>> IoStream::write(uint64_t offset, std::vector<Buffer> buffers) {
  const IoScheduler::Request request(scheduler_, priority_, offset, get_total_size(buffers));
  Result<void> result = co_await scheduler_.device_.write(offset, std::move(buffers));
  request.record_completion();
  if (!result) ++scheduler_.faults_.write_errors;
  co_return result;
}

IoScheduler::Request::Request(IoScheduler& scheduler, IoPriority priority, uint64_t offset,
                              uint64_t size)
    : scheduler_(scheduler), size_(size), is_sequential_(offset == scheduler.head_offset_) {
  scheduler_.requests_.push_back(*this);
  scheduler_.head_offset_ = offset + size;
  scheduler_.was_last_request_from_client_ = priority == IoPriority::client;
}

void IoScheduler::Request::record_completion() const {
  // The average describes a random request of one slot, so that a disk that copies and a disk that
  // only serves clients are comparable.
  if (scheduler_.is_rotational() && is_sequential_) return;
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
  return was_last_request_from_client_ ? 1 : kRotationalPieceSlots;
}

bool IoScheduler::is_background_limited() const {
  return is_rotational() || get_now() < client_activity_end_;
}

StoreStatistics IoScheduler::get_statistics() const {
  const Duration oldest_age = requests_.empty() ? 0s : get_now() - requests_.front().start_time;
  // An old value would make an idle disk the reference that hides a slow one.
  const bool is_idle = get_now() - last_completion_time_ > kServiceTimeLifetime;
  return {faults_, std::max(is_idle ? 0s : service_time_, oldest_age), client_stream_count_};
}

void IoScheduler::enqueue_stream(IoStream& stream) {
  Queue& queue = queues_[std::to_underlying(stream.priority_)];
  const bool is_continuing = stream.state_ == IoStream::State::granted;
  if (is_continuing) remove_stream(stream);
  if (!stream.is_background()) {
    ++client_stream_count_;
    if (!stream.is_journal_commit_) client_activity_end_ = get_now() + kClientActivityTimeout;
  } else if (queue.streams.empty()) {
    queue.waiting_since = get_now();
  }
  stream.state_ = IoStream::State::queued;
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
  stream.quantum_ = 0;
  stream.is_quantum_forced_ = false;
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
  IoStream* const client = has_waiting_client() ? &queues_[0].streams.front() : nullptr;
  const auto is_waiting = [](const Queue& queue) { return !queue.streams.empty(); };
  auto* const highest = std::find_if(queues_.begin() + 1, queues_.end(), is_waiting);
  if (highest == queues_.end() ||
      granted_background_count_ >= (is_background_limited() ? 1 : kSolidStateBackgroundDepth)) {
    return client;
  }

  const TimePoint now = get_now();
  const Duration floor_interval =
      is_rotational() ? kRotationalFloorInterval : kSolidStateFloorInterval;
  const TimePoint waiting_since = std::max(highest->waiting_since, last_background_grant_time_);
  if (client != nullptr && now - waiting_since < floor_interval) return client;

  auto* const starved = std::find_if(highest + 1, queues_.end(), [&](const Queue& queue) {
    return is_waiting(queue) && now - queue.waiting_since >= kStarvationInterval;
  });
  Queue& queue = starved == queues_.end() ? *highest : *starved;
  IoStream& stream = queue.streams.front();
  stream.is_quantum_forced_ = client != nullptr;
  // No client can preempt this quantum, so a short first piece would only lower the floor.
  if (stream.is_quantum_forced_) was_last_request_from_client_ = false;
  if (is_rotational() && (client != nullptr || &queue != highest)) {
    stream.quantum_ = kStarvedQuantum;
  }
  queue.waiting_since = last_background_grant_time_ = now;
  return &stream;
}

}  // namespace evac::store
