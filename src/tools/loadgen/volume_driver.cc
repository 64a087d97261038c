#include "tools/loadgen/volume_driver.h"

#include <random>

namespace evac::bench {
namespace {

/// Keeps a closed loop from spinning on a target that fails every request at once.
constexpr Duration kDelayAfterError = 10ms;

Task<Result<void>> join_scope(TaskScope& scope) {
  co_await scope.join();
  co_return {};
}

std::unexpected<Error> to_request_error(Error error) {
  return std::unexpected(Error{ErrorCode::io_error, std::move(error.message)});
}

}  // namespace

VolumeDriver::VolumeDriver(std::string name, std::vector<std::unique_ptr<Target>> targets,
                           const Workload& workload, std::unique_ptr<Verifier> verifier,
                           ReportCollector& collector)
    : name_(std::move(name)),
      targets_(std::move(targets)),
      workload_(workload),
      verifier_(std::move(verifier)),
      collector_(collector),
      volume_size_(targets_.front()->get_size()),
      units_(workload.ranges, volume_size_, workload.request_size),
      pattern_(workload, units_.get_unit_count()),
      slots_(workload.get_queue_depth()) {}

Task<void> VolumeDriver::run(const std::atomic<bool>& is_stop_requested) {
  const bool is_timed = workload_.mode == Mode::mixed;
  const TimePoint end_time = is_timed ? get_now() + workload_.duration : TimePoint::max();
  interval_start_ = collector_.get_interval_start(get_now());
  TaskScope generator;
  generator.spawn(generate_requests(end_time));
  co_await publish_until_empty(generator, end_time, &is_stop_requested);
  generator.cancel_all();
  const Duration backlog = std::max(std::min(get_now(), end_time) - next_arrival_time_, 0ns);

  co_await publish_until_empty(requests_, get_now() + workload_.completion_timeout, nullptr);
  requests_.cancel_all();
  publish_statistics();
  collector_.access_report([&](Report& report) {
    report.end_time = std::max(report.end_time, collector_.to_wall_time(get_now()));
    if (is_timed) {
      report.unsent_count += static_cast<uint64_t>(to_seconds(backlog) * workload_.rate *
                                                   (1 + 1 / workload_.burst_factor) / 2);
    }
    report.is_incomplete |= !is_timed && generated_count_ < units_.get_unit_count();
  });
  for (const std::unique_ptr<Target>& target : targets_) co_await target->close();
}

Task<void> VolumeDriver::generate_requests(TimePoint end_time) {
  const bool is_open_loop = workload_.rate > 0;
  next_arrival_time_ = get_now();
  for (; workload_.mode == Mode::mixed || generated_count_ < units_.get_unit_count();
       ++generated_count_) {
    if (is_open_loop) {
      const double gap = std::exponential_distribution(
          workload_.get_rate(collector_.to_wall_time(next_arrival_time_)))(get_random());
      next_arrival_time_ += from_seconds(std::min(gap, 1e8));
      if (next_arrival_time_ >= end_time) co_await sleep_until(TimePoint::max());
      if (next_arrival_time_ > get_now()) co_await sleep_until(next_arrival_time_);
    }
    Semaphore::Permit slot = co_await slots_.acquire();
    requests_.spawn(
        run_request(draw_request(is_open_loop ? next_arrival_time_ : get_now()), std::move(slot)));
  }
}

VolumeDriver::Request VolumeDriver::draw_request(TimePoint scheduled_time) {
  const uint64_t unit_offset = units_.get_offset(pattern_.draw_unit(get_random()));
  const uint64_t length =
      std::min(workload_.get_request_size(unit_offset), volume_size_ - unit_offset);
  const bool is_mixed = workload_.mode == Mode::mixed;
  const bool is_read =
      is_mixed ? get_random().draw_bool(workload_.read_share) : workload_.mode == Mode::verify;
  return {.is_read = is_read,
          .is_trim = is_mixed && !is_read && get_random().draw_bool(workload_.trim_share),
          .offset = std::min(unit_offset + workload_.get_request_shift(unit_offset),
                             volume_size_ - length),
          .length = length,
          .scheduled_time = scheduled_time};
}

Task<void> VolumeDriver::run_request(Request request, Semaphore::Permit /*slot*/) {
  co_await execute_request(request);
  if (!std::exchange(request.is_trim, false)) co_return;
  request.scheduled_time = get_now();
  co_await execute_request(request);
}

Task<void> VolumeDriver::execute_request(Request request) {
  Target& target = *targets_[next_target_index_++ % targets_.size()];
  std::optional<Result<void>> result;
  {
    const ScopeExit record([&, send_time = get_now()] {
      if (!result) {
        result = make_error(ErrorCode::timeout, "not completed {}s after the end of the run",
                            to_seconds(workload_.completion_timeout));
      }
      record_result(request, send_time, *result);
    });
    result = co_await (request.is_read ? read_unit(request, target) : write_unit(request, target));
  }
  if (!*result && result->error().code != ErrorCode::corrupt) co_await sleep_for(kDelayAfterError);
}

Task<Result<void>> VolumeDriver::read_unit(const Request& request, Target& target) {
  const Verifier::PendingRead read(*verifier_);
  const Result<std::vector<Buffer>> chunks = co_await target.read(request.offset, request.length);
  if (!chunks) co_return to_request_error(chunks.error());
  const size_t unwritten_size =
      EVAC_CO_TRY(verifier_->check_read(read, request.offset, request.length, *chunks));
  statistics_.unwritten_byte_count += unwritten_size;
  co_return {};
}

Task<Result<void>> VolumeDriver::write_unit(const Request& request, Target& target) {
  uint64_t sequence = 0;
  Result<void> result;
  if (request.is_trim) {
    sequence = verifier_->begin_trim(request.offset, request.length);
    result = co_await target.trim(request.offset, request.length);
  } else {
    Buffer data = Buffer::allocate(request.length);
    sequence = verifier_->begin_write(request.offset, data.get_span());
    result = co_await target.write(request.offset, std::move(data));
  }
  if (!result) co_return to_request_error(result.error());
  verifier_->acknowledge_write(request.offset, sequence);
  co_return {};
}

void VolumeDriver::record_result(const Request& request, TimePoint send_time,
                                 const Result<void>& result) {
  const TimePoint now = get_now();
  Statistics& statistics = get_current_statistics(now);
  statistics.longest_stall = std::max(statistics.longest_stall, now - send_time);
  if (result) {
    if (workload_.is_traced) {
      trace_.push_back({collector_.to_wall_time(request.scheduled_time),
                        now - request.scheduled_time, request.offset, request.is_read});
    }
    OperationStatistics& operations = request.is_read ? statistics.reads : statistics.writes;
    return operations.record(now - request.scheduled_time, request.length);
  }
  const bool is_wrong = result.error().code == ErrorCode::corrupt;
  ++(is_wrong ? statistics.wrong_read_count : statistics.error_count);
  collector_.access_report([&](Report& report) {
    report.add_message(fmt::format("{} volume={} offset={} length={}: {}",
                                   request.is_read ? "read" : "write", name_, request.offset,
                                   request.length, result.error().message));
  });
}

Task<void> VolumeDriver::publish_until_empty(TaskScope& scope, TimePoint deadline,
                                             const std::atomic<bool>* is_stop_requested) {
  while (!scope.is_empty() && get_now() < deadline &&
         (is_stop_requested == nullptr || !*is_stop_requested)) {
    std::ignore = co_await run_with_timeout(std::min(kPublicationPeriod, deadline - get_now()),
                                            join_scope(scope));
    get_current_statistics(get_now());
  }
}

Statistics& VolumeDriver::get_current_statistics(TimePoint now) {
  if (const WallTime start = collector_.get_interval_start(now); start != interval_start_) {
    publish_statistics();
    interval_start_ = start;
  }
  return statistics_;
}

void VolumeDriver::publish_statistics() {
  collector_.access_report(
      [&](Report& report) { report.intervals[interval_start_].merge(statistics_); });
  statistics_ = {};
}

}  // namespace evac::bench
