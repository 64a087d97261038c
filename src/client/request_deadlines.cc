#include "client/request_deadlines.h"

namespace evac {
namespace {

/// A request ends one or two intervals after its timeout. A step that times out by itself can thus
/// report its cause first.
constexpr int kChecksPerTimeout = 20;
/// A pause counts for at most this many intervals.
constexpr int kMaximumIntervalsPerCheck = 5;

}  // namespace

void RequestDeadlines::Request::restart_timeout() {
  if (deadlines_ == nullptr) return;
  timer_ = {get_now()};
  latest_part_number_ = ++deadlines_->part_count_;
}

void RequestDeadlines::Request::record_queue_entry() {
  if (deadlines_ != nullptr) latest_part_number_ = ++deadlines_->part_count_;
}

void RequestDeadlines::Request::record_queue_progress() {
  if (deadlines_ == nullptr) return;
  QueueProgress& progress = deadlines_->progress_;
  progress = {std::min(progress.first_part_number, first_part_number_), get_now()};
  deadlines_->stall_.record_progress(progress.latest_time);
}

void RequestDeadlines::add_request(Request& request) {
  request.deadlines_ = this;
  request.restart_timeout();
  request.first_part_number_ = request.latest_part_number_;
  requests_.push_back(request);
  if (expiry_.is_empty()) expiry_.spawn(expire_requests());
}

Task<void> RequestDeadlines::expire_requests() {
  const Duration interval = *io_timeout_ / kChecksPerTimeout;
  TimePoint check_time = get_now();
  while (!requests_.empty()) {
    co_await sleep_for(interval);
    const TimePoint previous_time = std::exchange(check_time, get_now());
    const QueueProgress progress = std::exchange(progress_, {});
    for (Request& request : requests_) {
      Request::Timer& timer = request.timer_;
      if (request.latest_part_number_ >= progress.first_part_number &&
          progress.latest_time > timer.start_time) {
        timer = {progress.latest_time};
      }
      const Duration step = check_time - std::max(previous_time, timer.start_time);
      timer.pause += std::max(step - kMaximumIntervalsPerCheck * interval, Duration(0));
      const Duration excluded_time =
          std::max(timer.pause, stall_.get_duration_since(timer.start_time));
      if (check_time - timer.start_time - excluded_time >= *io_timeout_ + interval) {
        request.ended_.notify_all();
      }
    }
  }
}

}  // namespace evac
