#include "client/request_deadlines.h"

namespace evac {
namespace {

/// A request ends one or two intervals after its timeout. A step that times out by itself can thus
/// report its cause first.
constexpr int kChecksPerTimeout = 20;
/// A pause counts for at most this many intervals.
constexpr int kMaximumIntervalsPerCheck = 5;

}  // namespace

void RequestDeadlines::add_request(Request& request) {
  request.restart_timeout();
  requests_.push_back(request);
  if (expiry_.is_empty()) expiry_.spawn(expire_requests());
}

void RequestDeadlines::remove_request(Request& request) {
  if (const auto next = std::next(requests_.iterator_to(request)); next != requests_.end()) {
    next->progress_time_ = std::max(next->progress_time_, request.progress_time_);
  }
  request.unlink();
}

Task<void> RequestDeadlines::expire_requests() {
  const Duration interval = *io_timeout_ / kChecksPerTimeout;
  TimePoint check_time = get_now();
  while (!requests_.empty()) {
    co_await sleep_for(interval);
    const TimePoint previous_time = std::exchange(check_time, get_now());
    TimePoint progress_time = TimePoint::min();
    for (Request& request : requests_) {
      Request::Timer& timer = request.timer_;
      progress_time = std::max(progress_time, request.progress_time_);
      if (progress_time > timer.start_time) timer = {progress_time};
      const Duration step = check_time - std::max(previous_time, timer.start_time);
      timer.pause += std::max(step - kMaximumIntervalsPerCheck * interval, Duration(0));
      if (check_time - timer.start_time - timer.pause >= *io_timeout_ + interval) {
        request.ended_.notify_all();
      }
    }
  }
}

}  // namespace evac
