#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>

#include "base/result.h"

namespace evac {

/// The last entry of a Raft log, ordered as in an election. Zero for an empty member.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct LogSummary {
  /// Zero if there is no log.
  uint64_t cluster_id = 0;
  LogPosition position;
  /// The highest term in which the member can have voted.
  uint64_t current_term = 0;
};

/// Reads the write-ahead log of a stopped etcd 3.4 member, up to its first invalid record.
/// A log that holds only the bootstrap entries of term 1 has position zero.
Result<LogSummary> read_log_summary(const std::filesystem::path& data_directory);

}  // namespace evac
