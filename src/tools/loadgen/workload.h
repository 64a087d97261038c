#pragma once

#include <optional>

#include "base/ids.h"
#include "base/time.h"
#include "tools/loadgen/unit_selection.h"

namespace evac::bench {

enum class Mode : uint8_t {
  /// Reads and writes according to the access pattern.
  mixed,
  /// Writes every volume once from start to end.
  prefill,
  /// Reads every volume once from start to end.
  verify,
};

enum class Pattern : uint8_t { uniform, zipf, sequential, hot };

/// The traffic of one volume.
struct Workload {
  size_t get_queue_depth() const;
  /// Returns the length of the requests at `offset`: a power of two, whose probability over all
  /// offsets is inversely proportional to its square root.
  size_t get_request_size(uint64_t offset) const;
  /// Returns the distance from the unit at `offset` to the start of its requests.
  uint64_t get_request_shift(uint64_t offset) const;
  double get_rate(WallTime time) const;

  Mode mode = Mode::mixed;
  Pattern pattern = Pattern::zipf;
  /// Prefill and verification visit the units in a scattered order.
  bool is_scattered = false;
  /// Empty for the whole volume.
  std::vector<OffsetRange> ranges;
  /// Keeps a RequestRecord of each successful request.
  bool is_traced = false;
  double zipf_exponent = 0.99;
  /// Pattern::hot sends `hot_share` of the requests to the first `hot_count` request-sized units.
  uint64_t hot_count = 1;
  double hot_share = 0.9;
  double read_share = 0.76;
  size_t request_size = kBlockSize;
  /// If set, each unit has its own length between this and `request_size`.
  std::optional<size_t> minimum_request_size;
  /// The requests of each unit start at their own sector, and end within the unit.
  bool is_unaligned = false;
  /// The share of the writes of Mode::mixed that trim their unit first.
  double trim_share = 0;
  /// An open loop has `rate` in every other second, and `rate / burst_factor` in between.
  double burst_factor = 1;
  /// Requests a second, with Poisson arrivals (open loop); 0 for a closed loop.
  double rate = 0;
  /// Limit of the requests in progress; the default depends on `rate` and `request_size`.
  std::optional<size_t> queue_depth;
  /// Applies to Mode::mixed.
  Duration duration = 10s;
  /// Time that requests get to complete after the end of the run.
  Duration completion_timeout = 35s;
};

/// Checks the request size and the duration. The error messages use the names of the command-line
/// flags.
Result<void> validate_workload(const Workload& workload);

}  // namespace evac::bench
