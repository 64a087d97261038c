#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/time.h"

namespace evac {

/// Faults that the cluster itself has seen on a disk since its server started.
struct ObservedFaults {
  uint64_t read_errors = 0;
  uint64_t write_errors = 0;
  uint64_t checksum_errors = 0;

  bool operator==(const ObservedFaults&) const = default;
};

/// One reading of a disk's telemetry. An absent value is unknown, not zero.
struct HealthSample {
  WallTime time;
  std::string model;
  std::string firmware;
  std::optional<uint64_t> reallocated_sectors;
  std::optional<uint64_t> uncorrectable_errors;
  std::optional<uint64_t> pending_sectors;
};

}  // namespace evac
