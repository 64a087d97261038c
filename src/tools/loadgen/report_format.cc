#include "tools/loadgen/report_format.h"

#include <array>

#include "tools/loadgen/json_file.h"

namespace evac::bench {
namespace {

constexpr const char* kFormat = "evac-bench-report-1";

double to_milliseconds(Duration duration) { return static_cast<double>(duration.count()) / 1e6; }

Duration parse_milliseconds(const Json& value) {
  return Duration(std::llround(value.get<double>() * 1e6));
}

double to_unix_time(WallTime time) { return to_seconds(time.time_since_epoch()); }

/// Intervals start at whole milliseconds, which a double represents only approximately.
WallTime parse_unix_time(const Json& value) {
  return std::chrono::round<std::chrono::milliseconds>(WallTime(from_seconds(value.get<double>())));
}

double compute_rate(uint64_t count, Duration duration) {
  return duration > 0s ? static_cast<double>(count) / to_seconds(duration) : 0;
}

/// Microseconds by role, and their sum as "total".
std::map<std::string, double> compute_cpu_per_operation(const Report& report, uint64_t count) {
  std::map<std::string, double> result;
  if (count == 0) return result;
  for (const auto& [role, time] : report.cpu_times) {
    result[role] = to_seconds(time) * 1e6 / static_cast<double>(count);
    result["total"] += result[role];
  }
  return result;
}

Json encode_operations(const OperationStatistics& operations, Duration duration) {
  Json histogram = Json::array();
  const std::vector<uint64_t>& counts = operations.latencies.bucket_counts;
  for (size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] == 0) continue;
    histogram.push_back({LatencyHistogram::get_upper_bound(index) / 1us, counts[index]});
  }
  return {{"count", operations.latencies.get_count()},
          {"bytes", operations.byte_count},
          {"operations_per_second", compute_rate(operations.latencies.get_count(), duration)},
          {"bytes_per_second", compute_rate(operations.byte_count, duration)},
          {"p50_ms", to_milliseconds(operations.get_quantile(0.5))},
          {"p99_ms", to_milliseconds(operations.get_quantile(0.99))},
          {"p999_ms", to_milliseconds(operations.get_quantile(0.999))},
          {"max_ms", to_milliseconds(operations.maximum_latency)},
          {"histogram_us", std::move(histogram)}};
}

OperationStatistics decode_operations(const Json& object) {
  OperationStatistics operations{.maximum_latency = parse_milliseconds(object.at("max_ms")),
                                 .byte_count = object.at("bytes")};
  for (const Json& bucket : object.at("histogram_us")) {
    const auto [upper_bound, count] = bucket.get<std::array<uint64_t, 2>>();
    operations.latencies.record(1us * (upper_bound - 1), count);
  }
  return operations;
}

Json encode_statistics(const Statistics& statistics, WallTime start_time, Duration duration) {
  return {{"start_time", to_unix_time(start_time)},
          {"duration_seconds", to_seconds(duration)},
          {"operations_per_second", compute_rate(statistics.get_operation_count(), duration)},
          {"bytes_per_second",
           compute_rate(statistics.reads.byte_count + statistics.writes.byte_count, duration)},
          {"errors", statistics.error_count},
          {"wrong_reads", statistics.wrong_read_count},
          {"unwritten_bytes", statistics.unwritten_byte_count},
          {"longest_stall_ms", to_milliseconds(statistics.longest_stall)},
          {"reads", encode_operations(statistics.reads, duration)},
          {"writes", encode_operations(statistics.writes, duration)}};
}

Statistics decode_statistics(const Json& object) {
  return {.reads = decode_operations(object.at("reads")),
          .writes = decode_operations(object.at("writes")),
          .error_count = object.at("errors"),
          .wrong_read_count = object.at("wrong_reads"),
          .unwritten_byte_count = object.at("unwritten_bytes"),
          .longest_stall = parse_milliseconds(object.at("longest_stall_ms"))};
}

Report decode_report(const Json& document) {
  const WallTime start_time = parse_unix_time(document.at("start_time"));
  Report report{.start_time = start_time,
                .end_time = start_time + from_seconds(document.at("duration_seconds")),
                .interval = parse_milliseconds(document.at("interval_ms")),
                .unsent_count = document.at("unsent"),
                .is_incomplete = document.at("incomplete"),
                .messages = document.at("messages")};
  for (const Json& interval : document.at("intervals")) {
    report.intervals[parse_unix_time(interval.at("start_time"))] = decode_statistics(interval);
  }
  return report;
}

std::string format_table_row(std::string_view name, const OperationStatistics& operations,
                             Duration duration) {
  const uint64_t count = operations.latencies.get_count();
  return fmt::format(
      "{:<6}{:>11}{:>10.0f}{:>9.1f}{:>10.3f}{:>10.3f}{:>10.3f}{:>10.3f}\n", name, count,
      compute_rate(count, duration), compute_rate(operations.byte_count, duration) / 1e6,
      to_milliseconds(operations.get_quantile(0.5)), to_milliseconds(operations.get_quantile(0.99)),
      to_milliseconds(operations.get_quantile(0.999)), to_milliseconds(operations.maximum_latency));
}

}  // namespace

std::string format_report_json(const Report& report) {
  const Statistics total = report.get_total();
  Json document = {{"format", kFormat}, {"success", report.is_successful()}};
  document.update(encode_statistics(total, report.start_time, report.end_time - report.start_time));
  document["unsent"] = report.unsent_count;
  document["incomplete"] = report.is_incomplete;
  document["cpu_us_per_operation"] = compute_cpu_per_operation(report, total.get_operation_count());
  document["messages"] = report.messages;
  document["interval_ms"] = to_milliseconds(report.interval);
  Json& intervals = document["intervals"] = Json::array();
  for (const auto& [start, statistics] : report.intervals) {
    const Duration duration =
        std::min(start + report.interval, report.end_time) - std::max(start, report.start_time);
    intervals.push_back(encode_statistics(statistics, start, duration));
  }
  return document.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Result<Report> load_report(const std::filesystem::path& path) {
  return read_json_file(path, kFormat, decode_report);
}

std::string format_report_text(const Report& report) {
  const Statistics total = report.get_total();
  const Duration duration = report.end_time - report.start_time;
  OperationStatistics all = total.reads;
  all.merge(total.writes);
  std::string text = fmt::format("{:<6}{:>11}{:>10}{:>9}{:>10}{:>10}{:>10}{:>10}\n", "", "count",
                                 "ops/s", "MB/s", "p50 ms", "p99 ms", "p99.9 ms", "max ms");
  text += format_table_row("read", total.reads, duration);
  text += format_table_row("write", total.writes, duration);
  text += format_table_row("all", all, duration);
  text += fmt::format("duration {:.2f} s, longest stall {:.1f} ms, errors {}, wrong reads {}\n",
                      to_seconds(duration), to_milliseconds(total.longest_stall), total.error_count,
                      total.wrong_read_count);
  std::string_view separator = "CPU per operation: ";
  const auto cpu_times = compute_cpu_per_operation(report, total.get_operation_count());
  for (const auto& [role, microseconds] : cpu_times) {
    text += fmt::format("{}{} {:.1f} us", std::exchange(separator, ", "), role, microseconds);
  }
  if (!cpu_times.empty()) text += '\n';
  if (total.unwritten_byte_count > 0) {
    text += fmt::format("{} of {} bytes read had never been written\n", total.unwritten_byte_count,
                        total.reads.byte_count);
  }
  if (report.unsent_count > 0) {
    text += fmt::format("the rate was not sustained: about {} requests were not sent\n",
                        report.unsent_count);
  }
  if (report.is_incomplete) text += "stopped before the end of the volumes\n";
  for (const std::string& message : report.messages) text += fmt::format("error: {}\n", message);
  return text;
}

std::string format_progress(const Statistics& statistics, Duration duration) {
  return fmt::format(
      "{:>8.0f} ops/s {:>8.1f} MB/s  read p99 {:>7.2f} ms  write p99 {:>7.2f} ms  errors {}",
      compute_rate(statistics.get_operation_count(), duration),
      compute_rate(statistics.reads.byte_count + statistics.writes.byte_count, duration) / 1e6,
      to_milliseconds(statistics.reads.get_quantile(0.99)),
      to_milliseconds(statistics.writes.get_quantile(0.99)),
      statistics.error_count + statistics.wrong_read_count);
}

}  // namespace evac::bench
