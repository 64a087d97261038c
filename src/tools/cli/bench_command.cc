#include <fmt/format.h>

#include <csignal>

#include "nbd/export_name.h"
#include "protocol/client_messages.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/loadgen/bench.h"
#include "tools/loadgen/nbd_target.h"
#include "tools/loadgen/report_format.h"
#include "tools/local_cluster/process_control.h"

namespace evac {
namespace {

enum class Transport : uint8_t { library, nbd };

struct BenchArguments {
  bench::BenchOptions options;
  TransportSecurity security;
  std::vector<std::string> volume_names;
  std::vector<std::string> uris;
  std::optional<uint64_t> volume_count;
  std::optional<uint64_t> volume_size;
  std::string volume_prefix = "bench";
  bool is_shared = false;
  Transport transport = Transport::library;
  uint64_t connection_count = 1;
  std::string ranges_path;
  bool is_quiet = false;
};

struct MergeArguments {
  std::vector<std::string> paths;
  WallTime from = WallTime::min();
  WallTime to = WallTime::max();
};

constexpr uint64_t kDefaultVolumeSize = 64 * kMiB;

std::atomic<bool> is_stop_requested = false;

auto make_number_parser(double minimum, double maximum) {
  return [=](std::string_view text) { return parse_number(text, minimum, maximum); };
}

Result<WallTime> parse_unix_time(std::string_view text) {
  const WallTime time(from_seconds(EVAC_TRY(parse_number(text, 0, 9e9))));
  return std::chrono::round<std::chrono::milliseconds>(time);
}

/// Returns the named volumes, or else the benchmark's own, which it creates if they are missing.
Result<std::vector<VolumeRecord>> prepare_volumes(ClusterSession& session,
                                                  const BenchArguments& arguments) {
  std::vector<std::string> names = arguments.volume_names;
  const bool uses_own_volumes = names.empty();
  while (uses_own_volumes && names.size() < arguments.volume_count.value_or(1)) {
    names.push_back(fmt::format("{}-{}", arguments.volume_prefix, names.size()));
  }
  const auto existing = EVAC_TRY(session.call_controller(ListVolumesRequest{})).volumes;
  std::vector<VolumeRecord> volumes;
  for (const std::string& name : names) {
    if (std::ranges::find(volumes, name, &VolumeRecord::name) != volumes.end()) continue;
    const auto found = std::ranges::find(existing, name, &VolumeRecord::name);
    if (found == existing.end()) {
      if (!uses_own_volumes || arguments.options.workload.mode == bench::Mode::verify) {
        return make_error(ErrorCode::not_found, "volume '{}' does not exist", name);
      }
      const CreateVolumeRequest request{name, arguments.volume_size.value_or(kDefaultVolumeSize),
                                        arguments.is_shared, get_random().draw_uuid()};
      volumes.push_back(EVAC_TRY(session.call_controller(request, 2min)));
    } else if (arguments.volume_size.value_or(found->size_bytes) != found->size_bytes ||
               (arguments.is_shared && !found->is_shared)) {
      return make_error(ErrorCode::already_exists,
                        "volume '{}' exists with size={} shared={}; delete it or pass another "
                        "--volume-prefix",
                        name, format_exact_size(found->size_bytes), found->is_shared);
    } else {
      volumes.push_back(*found);
    }
  }
  return volumes;
}

/// An ordinary volume has one writer, so it uses one gateway; a shared volume uses all.
std::vector<std::string> select_uris(const VolumeRecord& volume, size_t volume_index,
                                     const ClientConfig& config) {
  const std::vector<std::string>& gateways = config.gateways;
  std::vector<std::string> uris;
  for (size_t index = 0; index < gateways.size(); ++index) {
    if (volume.is_shared || index == volume_index % gateways.size()) {
      uris.push_back(format_nbd_uri(config, index, volume.name));
    }
  }
  return uris;
}

Result<void> select_cluster_volumes(Invocation& invocation, BenchArguments& arguments) {
  ClusterSession session(EVAC_TRY(invocation.load_client_config()));
  const ClientConfig& config = session.get_config();
  const bool uses_nbd = arguments.transport == Transport::nbd;
  if (uses_nbd && config.gateways.empty()) {
    return make_error(ErrorCode::not_found, "--via nbd: the configuration lists no gateway");
  }
  arguments.options.client.controllers = config.controllers;
  arguments.security = config.security;
  std::vector<bench::BenchVolume>& volumes = arguments.options.volumes;
  for (const VolumeRecord& volume : EVAC_TRY(prepare_volumes(session, arguments))) {
    const bench::Workload& workload = arguments.options.workload;
    if (const size_t size = workload.minimum_request_size.value_or(workload.request_size);
        volume.is_shared && size < kBlockSize) {
      return make_error(ErrorCode::invalid_argument,
                        "volume={} is shared and needs --request-size of at least {}, not {}",
                        volume.name, kBlockSize, size);
    }
    volumes.push_back({volume.name, uses_nbd ? select_uris(volume, volumes.size(), config)
                                             : std::vector<std::string>()});
  }
  return {};
}

/// URIs with the same export name are paths to the same volume.
Result<void> select_uri_volumes(Invocation& invocation, BenchArguments& arguments) {
  std::vector<bench::BenchVolume>& volumes = arguments.options.volumes;
  for (const std::string& uri : arguments.uris) {
    const Result<std::string> export_name = bench::parse_export_name(uri);
    if (!export_name) return invocation.make_usage_error(export_name.error().message);
    const std::string name = nbd::parse_export_name(*export_name).volume_name;
    auto volume = std::ranges::find(volumes, name, &bench::BenchVolume::name);
    if (volume == volumes.end()) volume = volumes.insert(volume, {.name = name});
    volume->uris.push_back(uri);
  }
  return {};
}

Result<void> select_volumes(Invocation& invocation, BenchArguments& arguments) {
  const bool has_own_volume_flags =
      arguments.volume_count || arguments.volume_size || arguments.is_shared;
  const std::array selectors = {has_own_volume_flags, !arguments.volume_names.empty(),
                                !arguments.uris.empty()};
  if (std::ranges::count(selectors, true) > 1) {
    return invocation.make_usage_error(
        "--volume, --uri and --volume-count/--volume-size/--shared exclude each other");
  }
  EVAC_TRY(arguments.uris.empty() ? select_cluster_volumes(invocation, arguments)
                                  : select_uri_volumes(invocation, arguments));
  for (bench::BenchVolume& volume : arguments.options.volumes) {
    const std::vector<std::string> uris = volume.uris;
    for (uint64_t count = 1; count < arguments.connection_count; ++count) {
      volume.uris.insert(volume.uris.end(), uris.begin(), uris.end());
    }
  }
  return {};
}

/// Keeps only the volumes that `--ranges` lists.
Result<void> apply_ranges(BenchArguments& arguments) {
  bench::VolumeRanges ranges = EVAC_TRY(bench::load_ranges(arguments.ranges_path));
  std::vector<bench::BenchVolume>& volumes = arguments.options.volumes;
  for (bench::BenchVolume& volume : volumes) volume.ranges = ranges[volume.name];
  std::erase_if(volumes, [](const bench::BenchVolume& volume) { return volume.ranges.empty(); });
  if (!volumes.empty()) return {};
  return make_error(ErrorCode::invalid_argument, "--ranges={} lists none of the selected volumes",
                    arguments.ranges_path);
}

/// Returns the running processes of the selected cluster if it is a local one.
Result<std::vector<bench::MeasuredProcess>> find_local_processes(const Invocation& invocation) {
  std::vector<bench::MeasuredProcess> processes;
  const std::string& path = invocation.cluster_path;
  if (path.empty() || !ClusterLayout::exists(path)) return processes;
  const ClusterLayout layout = EVAC_TRY(ClusterLayout::load(path));
  for (const LocalProcess& process : layout.get_processes()) {
    if (const auto pid = find_process_id(process)) processes.push_back({process.role, *pid});
  }
  return processes;
}

Result<void> print_report(const Invocation& invocation, const bench::Report& report) {
  fmt::print("{}", invocation.is_json ? bench::format_report_json(report) + "\n"
                                      : bench::format_report_text(report));
  if (report.is_successful()) return {};
  const bench::Statistics total = report.get_total();
  return make_error(ErrorCode::io_error, "benchmark failed: wrong_reads={} errors={}{}{}",
                    total.wrong_read_count, total.error_count,
                    report.is_incomplete ? "; stopped before the end of the volumes" : "",
                    report.messages.empty() ? "" : "; first: " + report.messages.front());
}

Result<void> run_benchmark(Invocation& invocation, BenchArguments& arguments) {
  bench::BenchOptions& options = arguments.options;
  if (const Result<void> validity = bench::validate_options(options); !validity) {
    return invocation.make_usage_error(validity.error().message);
  }
  EVAC_TRY(select_volumes(invocation, arguments));
  if (!arguments.ranges_path.empty()) EVAC_TRY(apply_ranges(arguments));
  options.processes = EVAC_TRY(find_local_processes(invocation));
  if (!arguments.is_quiet) {
    options.report_progress = [](const bench::Statistics& statistics, Duration duration) {
      print_diagnostic("{}\n", bench::format_progress(statistics, duration));
    };
  }
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int) { is_stop_requested = true; });
  }
  ClusterNetwork network(arguments.security, options.client.controllers);
  return print_report(invocation, EVAC_TRY(bench::run_bench(network, options, is_stop_requested)));
}

Result<void> merge_report_files(Invocation& invocation, const MergeArguments& arguments) {
  std::vector<bench::Report> reports;
  reports.reserve(arguments.paths.size());
  for (const std::string& path : arguments.paths) {
    reports.push_back(EVAC_TRY(bench::load_report(path)));
  }
  return print_report(invocation,
                      EVAC_TRY(bench::merge_reports(reports, arguments.from, arguments.to)));
}

void add_volume_options(Command& command, BenchArguments& arguments) {
  command
      .add_option({"--volume-count", "N", "Use volumes PREFIX-0 to PREFIX-(N-1) (default: 1)"},
                  arguments.volume_count, make_integer_parser(1, 4096))
      .add_option({"--volume-size", "SIZE", "Size with which they are created (default: 64MiB)"},
                  arguments.volume_size, parse_size)
      .add_option({"--volume-prefix", "PREFIX", "Prefix of their names (default: bench)"},
                  arguments.volume_prefix, parse_text)
      .add_flag("--shared", "Create them as shared volumes", arguments.is_shared)
      .add_list({"--volume", "NAME", "Use these existing volumes instead; OVERWRITES their data"},
                arguments.volume_names)
      .add_list({"--uri", "URI", "Use these NBD exports instead; OVERWRITES their data"},
                arguments.uris)
      .add_option({"--ranges", "FILE", "Access only the ranges that this JSON file lists"},
                  arguments.ranges_path, parse_text)
      .add_option({"--via", "library|nbd", "How to reach the volumes (default: library)"},
                  arguments.transport, make_enumeration_parser<Transport>({"library", "nbd"}))
      .add_option({"--connections", "N", "NBD connections per volume and gateway (default: 1)"},
                  arguments.connection_count, make_integer_parser(1, 64))
      .add_option({"--threads", "N", "Default: one per volume, up to half of the cores"},
                  arguments.options.thread_count, make_integer_parser(1, 1024));
}

void add_workload_options(Command& command, bench::Workload& workload) {
  command
      .add_option({"--mode", "mixed|prefill|verify",
                   "Mixed traffic (default), or write or read everything once"},
                  workload.mode,
                  make_enumeration_parser<bench::Mode>({"mixed", "prefill", "verify"}))
      .add_flag("--scatter", "Prefill or verify in a scattered order, which ages the extents",
                workload.is_scattered)
      .add_option({"--duration", "DURATION", "Length of a mixed run (default: 10s)"},
                  workload.duration, parse_duration)
      .add_option({"--rate", "N", "Open loop: requests a second in total (default: closed loop)"},
                  workload.rate, make_number_parser(0, 1e8))
      .add_option({"--queue-depth", "N",
                   "Requests in progress per volume (default: up to 16; open loop: up to 4096)"},
                  workload.queue_depth, make_integer_parser(1, 65536))
      .add_option({"--request-size", "SIZE", "A power of two from 4KiB to 4MiB (default: 64KiB)"},
                  workload.request_size, parse_size)
      .add_option({"--minimum-request-size", "SIZE",
                   "Give each unit its own length, from SIZE to --request-size"},
                  workload.minimum_request_size, parse_size)
      .add_flag("--unaligned", "Start the shorter requests at any 4KiB of their unit",
                workload.is_unaligned)
      .add_option({"--trim-share", "FRACTION", "Share of writes that trim first (default: 0)"},
                  workload.trim_share, parse_fraction)
      .add_option({"--burst-factor", "X", "Divides --rate in every other second (default: 1)"},
                  workload.burst_factor, make_number_parser(1, 100))
      .add_option({"--read-share", "FRACTION", "Share of reads (default: 0.76)"},
                  workload.read_share, parse_fraction)
      .add_option({"--pattern", "uniform|zipf|sequential|hot", "Default: zipf"}, workload.pattern,
                  make_enumeration_parser<bench::Pattern>({"uniform", "zipf", "sequential", "hot"}))
      .add_option({"--zipf-exponent", "X", "Skew of zipf (default: 0.99)"}, workload.zipf_exponent,
                  make_number_parser(0.01, 10))
      .add_option({"--hot-count", "N", "Hot request-sized units per volume (default: 1)"},
                  workload.hot_count, make_integer_parser(1, UINT64_MAX))
      .add_option({"--hot-share", "FRACTION", "Share of requests to them (default: 0.9)"},
                  workload.hot_share, parse_fraction);
}

void add_result_options(Command& command, BenchArguments& arguments) {
  bench::BenchOptions& options = arguments.options;
  command
      .add_option({"--state", "FILE", "Record the acknowledged writes for later invocations"},
                  options.state_path, parse_text)
      .add_flag("--prefilled", "Count zeros as lost data", options.verification.is_fully_written)
      .add_flag("--concurrent-writers", "Other invocations write the same volumes at the same time",
                options.verification.has_concurrent_writers)
      .add_option({"--interval", "DURATION", "Resolution of the time series (default: 1s)"},
                  options.interval, parse_duration)
      .add_option({"--trace", "FILE", "Write the latency of each request as CSV"},
                  options.trace_path, parse_text)
      .add_flag("--quiet", "Print no progress", arguments.is_quiet);
}

}  // namespace

void register_bench_commands(Command root) {
  const auto arguments = std::make_shared<BenchArguments>();
  Command command = root.add_command(
      "bench", "Generate load, verify every read and report latency",
      {"evac bench --mode prefill --volume-count 4 --volume-size 1GiB --state bench.state",
       "evac bench --volume-count 4 --rate 2000 --duration 1m --via nbd --state bench.state",
       "evac bench --mode verify --volume-count 4 --state bench.state"},
      [arguments](Invocation& invocation) { return run_benchmark(invocation, *arguments); });
  add_volume_options(command, *arguments);
  add_workload_options(command, arguments->options.workload);
  add_result_options(command, *arguments);

  const auto merge = std::make_shared<MergeArguments>();
  command
      .add_command(
          "merge", "Combine JSON reports, optionally for a time window",
          {"evac bench merge a.json b.json --from 1799330400 --to 1799330460"},
          [merge](Invocation& invocation) { return merge_report_files(invocation, *merge); })
      .add_list({"FILE", "", "Output of `evac bench --json`", Presence::required}, merge->paths)
      .add_option({"--from", "UNIX_TIME", "Skip the intervals that start earlier"}, merge->from,
                  parse_unix_time)
      .add_option({"--to", "UNIX_TIME", "Skip the intervals that start then or later"}, merge->to,
                  parse_unix_time);
}

}  // namespace evac
