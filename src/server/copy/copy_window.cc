#include "server/copy/copy_window.h"

#include <algorithm>
#include <bit>

namespace evac {
namespace {

/// Growth per round trip. All connections of a link grow at once, so it is about one packet.
constexpr double kIncrease = 2 * kKiB;
/// Keeps a copy going on a link that others have filled.
constexpr double kMinimumSize = 2 * kKiB;
/// The default limit of a socket's send buffer; more would only wait in the source's process.
constexpr double kMaximumSize = 4 * kMiB;
/// Several chunks in flight keep the link busy while the next one is requested.
constexpr double kChunksPerWindow = 4;
/// A window is spread over the round trip, except for this much, so a short path needs no timer.
constexpr Duration kPacingCredit = 1ms;
/// The least urgent waiting priority gets one in this many chunks.
constexpr uint64_t kMinimumShareDivisor = 16;
/// Long enough to see an empty queue, and short enough to follow a change of route.
constexpr Duration kBaseInterval = 1min;

/// A new connection would take the queue of the older ones for the length of its path, and add its
/// own. So all connections of a cluster let the queues empty at the same wall time, and meanwhile
/// pull only probes. The phase outlasts a queue and the error of NTP, and costs 2.5% of a link.
constexpr Duration kProbePhase = 50ms;
constexpr Duration kProbePeriod = 2s;
constexpr Duration kProbeInterval = kProbePhase / 5;
constexpr size_t kProbeSize = 512;

/// What a client request takes on a loaded disk of each kind; `latency_ratio` applies to it.
constexpr Duration kRotationalLatency = 16ms;
constexpr Duration kSolidStateLatency = 4ms;
/// For each of kCopyPriorities. A more urgent copy tolerates more delay, so other connections yield
/// the link to it. By default a repair adds up to half of the latency, and saving a last copy all.
constexpr std::array<double, kCopyPriorities.size()> kDelayFactors = {4, 2, 1.5, 1, 0.5};
/// Far below the timeouts of keepalives and heartbeats, whatever the `latency_ratio`.
constexpr Duration kMaximumDelayTarget = 50ms;

bool is_probe_phase() { return get_wall_time().time_since_epoch() % kProbePeriod < kProbePhase; }

}  // namespace

Duration compute_delay_target(double latency_ratio, bool is_rotational, IoPriority priority) {
  const double seconds = (latency_ratio - 1) * kDelayFactors[get_copy_rank(priority)] *
                         to_seconds(is_rotational ? kRotationalLatency : kSolidStateLatency);
  return from_seconds(std::min(seconds, to_seconds(kMaximumDelayTarget)));
}

void CopyWindow::Releaser::operator()(CopyWindow* window) const {
  window->bytes_in_flight_ -= size;
  window->wake_next_request();
}

Task<CopyWindow::Grant> CopyWindow::acquire_chunk(IoPriority priority, size_t maximum_size) {
  Request request;
  queues_[get_copy_rank(priority)].push_back(request);
  const ScopeExit dequeue([&] {
    request.unlink();
    wake_next_request();
  });
  while (true) {
    const bool is_probe = is_probe_phase();
    const size_t size = std::min(maximum_size, is_probe ? kProbeSize : get_chunk_size());
    const bool has_room =
        bytes_in_flight_ == 0 || static_cast<double>(bytes_in_flight_ + size) <= size_;
    if (find_next_request() != &request || !has_room) {
      co_await request.advanced.wait();
    } else if (get_now() < next_grant_time_) {
      co_await request.advanced.wait_until(next_grant_time_);
    } else {
      bytes_in_flight_ += size;
      ++grant_count_;
      const double window_share = std::min(static_cast<double>(size) / size_, 1.0);
      next_grant_time_ =
          std::max(next_grant_time_, get_now() - kPacingCredit) +
          (is_probe ? kProbeInterval : from_seconds(window_share * to_seconds(base_round_trip_)));
      co_return Grant(this, {size});
    }
  }
}

void CopyWindow::record_round_trip(size_t chunk_size, Duration round_trip, Duration delay_target) {
  update_base_round_trip(round_trip);
  const Duration delay = round_trip - base_round_trip_;
  // A long path has more jitter, and its clients wait for a round trip anyway.
  const Duration target = delay_target + std::min(base_round_trip_, delay_target);
  // The chunks of one round trip add up to a whole step.
  const double weight = std::min(static_cast<double>(chunk_size) / size_, 1.0);
  if (delay > target) {
    size_ -= weight * size_ * std::min(0.5, 1 - to_seconds(target) / to_seconds(delay));
  } else if (find_next_request() != nullptr) {
    size_ += weight * kIncrease;
  }
  size_ = std::clamp(size_, kMinimumSize, kMaximumSize);
  if (const double idle_share = static_cast<double>(chunk_size) / size_ - 1; idle_share > 0) {
    next_grant_time_ = get_now() + from_seconds(to_seconds(round_trip) * idle_share);
  }
}

CopyWindow::Request* CopyWindow::find_next_request() {
  const bool is_turn_of_least_urgent = (grant_count_ + 1) % kMinimumShareDivisor == 0;
  Request* next = nullptr;
  for (IntrusiveList<Request>& queue : queues_) {
    if (!queue.empty() && (next == nullptr || is_turn_of_least_urgent)) next = &queue.front();
  }
  return next;
}

void CopyWindow::wake_next_request() {
  if (Request* request = find_next_request()) request->advanced.notify_all();
}

size_t CopyWindow::get_chunk_size() const {
  return std::clamp(std::bit_floor(static_cast<size_t>(size_ / kChunksPerWindow)),
                    kMinimumChunkSize, kMaximumChunkSize);
}

void CopyWindow::update_base_round_trip(Duration round_trip) {
  if (get_now() >= base_interval_end_) {
    base_interval_end_ = get_now() + kBaseInterval;
    minimum_round_trips_ = {round_trip, minimum_round_trips_[0]};
  }
  minimum_round_trips_[0] = std::min(minimum_round_trips_[0], round_trip);
  base_round_trip_ = std::ranges::min(minimum_round_trips_);
}

}  // namespace evac
