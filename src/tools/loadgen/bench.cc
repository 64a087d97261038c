#include "tools/loadgen/bench.h"

#include <fstream>

#include "runtime/event_loop_thread.h"
#include "tools/loadgen/nbd_target.h"
#include "tools/loadgen/volume_driver.h"

namespace evac::bench {
namespace {

/// What the threads of one run share.
struct RunContext {
  Network& network;
  const BenchOptions& options;
  const SavedState& saved_state;
  ReportCollector& collector;
};

Result<void> validate_targets(const std::string& name,
                              const std::vector<std::unique_ptr<Target>>& targets) {
  const Target& first = *targets.front();
  if (first.get_size() == 0 || first.get_size() % kSectorSize != 0) {
    return make_error(ErrorCode::invalid_argument, "volume={} size={} is not a multiple of {}",
                      name, first.get_size(), kSectorSize);
  }
  for (const auto& target : targets) {
    if (target->get_size() == first.get_size()) continue;
    return make_error(ErrorCode::invalid_argument, "the URIs of volume={} have sizes {} and {}",
                      name, first.get_size(), target->get_size());
  }
  return {};
}

/// One thread with its own client and volumes. The public members are for the main thread.
class BenchThread {
 public:
  explicit BenchThread(const RunContext& context) : context_(context) {}
  ~BenchThread() {
    thread_.call([this] {
      tasks_.cancel_all();
      drivers_.clear();
      client_.reset();
    });
  }

  std::future<Result<void>> add_volume(const BenchVolume& volume) {
    return start_task(create_driver(volume));
  }

  std::future<Result<void>> start_workload(const std::atomic<bool>& is_stop_requested) {
    return start_task(run_drivers(is_stop_requested));
  }

  /// Precondition: the workload has ended.
  void update_state(SavedState& state) const {
    for (const auto& driver : drivers_) {
      state[driver->get_name()] = driver->get_verifier().get_floors();
    }
  }

  /// Precondition: the workload has ended.
  void write_trace(std::ostream& stream) const {
    for (const auto& driver : drivers_) {
      for (const RequestRecord& record : driver->get_trace()) {
        stream << fmt::format("{:.6f},{},{},{},{:.3f}\n",
                              to_seconds(record.scheduled_time.time_since_epoch()),
                              driver->get_name(), record.is_read ? "read" : "write", record.offset,
                              to_seconds(record.latency) * 1e3);
      }
    }
  }

 private:
  static Task<void> fulfill_promise(Task<Result<void>> task, std::promise<Result<void>> promise) {
    promise.set_value(co_await task);
  }

  std::future<Result<void>> start_task(Task<Result<void>> task) {
    std::promise<Result<void>> promise;
    std::future<Result<void>> future = promise.get_future();
    thread_.post([this, task = std::move(task), promise = std::move(promise)]() mutable {
      tasks_.spawn(fulfill_promise(std::move(task), std::move(promise)));
    });
    return future;
  }

  Task<Result<std::vector<std::unique_ptr<Target>>>> open_targets(const BenchVolume& volume) {
    std::vector<std::unique_ptr<Target>> targets;
    targets.reserve(volume.uris.size());
    for (const std::string& uri : volume.uris) {
      targets.push_back(EVAC_CO_TRY(connect_nbd_target(uri)));
    }
    if (!targets.empty()) co_return targets;
    if (!client_) client_.emplace(context_.network, context_.options.client);
    std::shared_ptr<Volume> opened = EVAC_CO_TRY(co_await client_->open_volume(volume.name));
    targets.push_back(std::make_unique<VolumeTarget>(std::move(opened)));
    co_return targets;
  }

  Task<Result<void>> create_driver(const BenchVolume& volume) {
    const BenchOptions& options = context_.options;
    auto targets = EVAC_CO_TRY(co_await open_targets(volume));
    EVAC_CO_TRY(validate_targets(volume.name, targets));
    const auto saved = context_.saved_state.find(volume.name);
    // Events are rarer than nanoseconds, so a later invocation starts at a higher sequence number.
    auto verifier = std::make_unique<Verifier>(
        volume.name, options.verification,
        saved == context_.saved_state.end() ? SequenceFloors() : saved->second, get_random()(),
        get_wall_time().time_since_epoch().count());
    Workload workload = options.workload;
    workload.is_traced = !options.trace_path.empty();
    workload.ranges = volume.ranges;
    EVAC_CO_TRY(validate_ranges(volume.ranges, targets.front()->get_size(), workload.request_size));
    workload.rate /= static_cast<double>(options.volumes.size());
    drivers_.push_back(std::make_unique<VolumeDriver>(volume.name, std::move(targets), workload,
                                                      std::move(verifier), context_.collector));
    co_return {};
  }

  Task<Result<void>> run_drivers(const std::atomic<bool>& is_stop_requested) {
    TaskScope scope;
    for (const auto& driver : drivers_) scope.spawn(driver->run(is_stop_requested));
    co_await scope.join();
    co_return {};
  }

  const RunContext& context_;
  std::optional<VolumeClient> client_;
  std::vector<std::unique_ptr<VolumeDriver>> drivers_;
  TaskScope tasks_;
  EventLoopThread thread_;
};

using BenchThreads = std::vector<std::unique_ptr<BenchThread>>;

Result<BenchThreads> open_volumes(const RunContext& context) {
  const BenchOptions& options = context.options;
  const size_t thread_limit =
      options.thread_count != 0 ? options.thread_count : (get_available_core_count() + 1) / 2;
  BenchThreads threads;
  std::vector<std::future<Result<void>>> results;
  for (size_t index = 0; index < options.volumes.size(); ++index) {
    if (index < thread_limit) threads.push_back(std::make_unique<BenchThread>(context));
    results.push_back(threads[index % thread_limit]->add_volume(options.volumes[index]));
  }
  for (auto& result : results) EVAC_TRY(result.get());
  return threads;
}

Result<SavedState> prepare_state(const BenchOptions& options) {
  if (options.state_path.empty()) return SavedState();
  std::error_code ignored;
  const bool is_new = !std::filesystem::exists(options.state_path, ignored);
  // A verification against a mistyped path must not pass as one without expectations.
  if (!is_new || options.workload.mode == Mode::verify) return load_state(options.state_path);
  EVAC_TRY(save_state(options.state_path, {}));
  return SavedState();
}

/// Reports the intervals from `interval_start` on that all threads have published by now.
void report_finished_intervals(const RunContext& context, WallTime& interval_start) {
  const Duration interval = context.options.interval;
  const WallTime now = context.collector.to_wall_time(std::chrono::steady_clock::now());
  for (; interval_start + interval + 2 * kPublicationPeriod < now; interval_start += interval) {
    const auto [statistics, start_time] = context.collector.access_report([&](Report& report) {
      return std::pair(report.intervals[interval_start], report.start_time);
    });
    context.options.report_progress(
        statistics, interval_start + interval - std::max(interval_start, start_time));
  }
}

Report run_workload(const RunContext& context, const BenchThreads& threads,
                    const std::atomic<bool>& is_stop_requested) {
  std::vector<MeasuredProcess> processes = context.options.processes;
  processes.push_back({.role = "bench", .pid = ::getpid()});
  CpuMeter cpu_meter(processes);
  const TimePoint start_time = std::chrono::steady_clock::now();
  context.collector.start(start_time, std::chrono::system_clock::now());
  WallTime interval_start = context.collector.get_interval_start(start_time);
  std::vector<std::future<Result<void>>> completions;
  for (const auto& thread : threads) {
    completions.push_back(thread->start_workload(is_stop_requested));
  }
  for (const auto& completion : completions) {
    while (completion.wait_for(250ms) == std::future_status::timeout) {
      cpu_meter.sample_times();
      if (context.options.report_progress) report_finished_intervals(context, interval_start);
    }
  }
  Report report = context.collector.access_report([](Report& value) { return std::move(value); });
  report.cpu_times = cpu_meter.sample_times();
  return report;
}

Result<void> save_trace(const std::string& path, const BenchThreads& threads) {
  std::ofstream stream(path);
  stream << "time,volume,operation,offset,latency_ms\n";
  for (const auto& thread : threads) thread->write_trace(stream);
  stream.close();
  if (stream) return {};
  return make_system_error(ErrorCode::io_error, "cannot write --trace=" + path, errno);
}

}  // namespace

Result<void> validate_options(const BenchOptions& options) {
  if (options.interval < 10ms || options.interval % 1ms != 0ns) {
    return make_error(ErrorCode::invalid_argument,
                      "--interval={}s is not a whole number of milliseconds from 10ms",
                      to_seconds(options.interval));
  }
  return validate_workload(options.workload);
}

Result<Report> run_bench(Network& network, const BenchOptions& options,
                         const std::atomic<bool>& is_stop_requested) {
  EVAC_TRY(validate_options(options));
  SavedState state = EVAC_TRY(prepare_state(options));
  ReportCollector collector(options.interval);
  const RunContext context{network, options, state, collector};
  const BenchThreads threads = EVAC_TRY(open_volumes(context));
  // An unwritable path fails before the run.
  if (!options.trace_path.empty()) EVAC_TRY(save_trace(options.trace_path, {}));
  Report report = run_workload(context, threads, is_stop_requested);
  if (!options.trace_path.empty()) EVAC_TRY(save_trace(options.trace_path, threads));
  if (options.state_path.empty() || options.workload.mode == Mode::verify) return report;
  for (const auto& thread : threads) thread->update_state(state);
  EVAC_TRY(save_state(options.state_path, state));
  return report;
}

}  // namespace evac::bench
