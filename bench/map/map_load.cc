#include "map/map_load.h"

#include <CLI/CLI.hpp>

#include "runtime/event_loop.h"

namespace evac::map_load {

void print_line(const nlohmann::json& line) {
  fmt::print("{}\n", line.dump());
  std::ignore = std::fflush(stdout);
}

}  // namespace evac::map_load

// NOLINTNEXTLINE(bugprone-exception-escape): an exception ends the benchmark.
int main(int argument_count, char** arguments) {
  using namespace evac;
  using namespace evac::map_load;
  const std::map<std::string, Task<Result<void>> (*)(const Options&)> loads = {
      {"servers", run_servers},     {"volumes", create_volumes}, {"lookups", send_lookups},
      {"attach", attach_clients},   {"fill", fill_map},          {"replace", replace_replicas},
      {"flood", flood_replacements}};
  std::string load;
  Options options;
  CLI::App parser("One load of the map benchmark; see bench/map/run.py");
  parser.add_option("load", load)->required()->check(CLI::IsMember(loads));
  parser.add_option("--controllers", options.controllers)->required()->delimiter(',');
  parser.add_option("--first-server", options.first_server);
  parser.add_option("--server-count", options.server_count);
  parser.add_option("--shards-per-server", options.shards_per_server);
  parser.add_option("--shard-port", options.shard_port);
  parser.add_option("--copy-rate", options.copy_rate);
  parser.add_flag("--keeps-records", options.keeps_records);
  parser.add_option("--etcd", options.etcd)->delimiter(',');
  parser.add_option("--moved-share", options.moved_share);
  parser.add_option("--first-volume", options.first_volume);
  parser.add_option("--volume-count", options.volume_count);
  parser.add_option("--extents-per-volume", options.extents_per_volume);
  parser.add_option("--extent-gib", options.extent_gib)->check(CLI::IsMember({1, 2, 4, 8, 16}));
  parser.add_option("--client-count", options.client_count);
  parser.add_option("--lookup-rate", options.lookup_rate);
  parser.add_option("--duration-seconds", options.duration_seconds);
  CLI11_PARSE(parser, argument_count, arguments);

  EventLoop loop;
  const Result<void> result = loop.run(loads.at(load)(options));
  if (!result) fmt::print(stderr, "map_load {}: {}\n", load, result.error().message);
  return result ? 0 : 1;
}
