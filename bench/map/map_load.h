#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "runtime/task.h"

/// The loads of the map benchmark. Each prints JSON lines for bench/map/run.py.
namespace evac::map_load {

struct Options {
  uint64_t get_volume_size() const { return uint64_t{extents_per_volume} * extent_gib * kGiB; }

  std::vector<std::string> controllers;

  /// This process runs the servers from `first_server`.
  uint32_t first_server = 0;
  uint32_t server_count = 0;
  uint32_t shards_per_server = 1;
  /// Server i listens on this port and the following ones, at a loopback address of its own.
  uint32_t shard_port = 0;
  /// Copies that each server completes in a second; 0 for no limit.
  double copy_rate = 0;
  bool keeps_records = false;

  std::vector<std::string> etcd;
  uint32_t first_volume = 0;
  uint32_t volume_count = 0;
  uint32_t extents_per_volume = 0;
  uint32_t extent_gib = 1;
  /// The share of the entries of `fill_map` that have been moved once.
  double moved_share = 0;
  uint32_t client_count = 1;
  double lookup_rate = 0;
  double duration_seconds = 0;
};

void print_line(const nlohmann::json& line);
inline std::string make_volume_name(size_t index) { return "volume-" + std::to_string(index); }

/// Runs fake servers and prints their counters, until the process is killed.
Task<Result<void>> run_servers(const Options& options);
/// Writes volumes and their entries directly to etcd, while no controller runs.
Task<Result<void>> fill_map(const Options& options);
/// Has the controllers create volumes, `client_count` at a time.
Task<Result<void>> create_volumes(const Options& options);
/// Sends lookups of single entries in an open loop, and the latency reports of busy clients.
Task<Result<void>> send_lookups(const Options& options);
/// Starts real clients at once. Each opens a volume and becomes its writer, and then sends session
/// reports until the process is killed.
Task<Result<void>> attach_clients(const Options& options);
/// Has a replica replaced ten times a second, as after a write error.
Task<Result<void>> replace_replicas(const Options& options);
/// Each client keeps many requests open that report an unreachable member, as after a rack's loss.
Task<Result<void>> flood_replacements(const Options& options);

}  // namespace evac::map_load
