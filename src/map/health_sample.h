#pragma once

#include <array>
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

/// A period of kFaultInterval that begins with an error.
struct FaultInterval {
  WallTime start_time;
  /// The totals at its end.
  ObservedFaults faults;
};

inline constexpr Duration kFaultInterval = 1s;

/// Conditions in which a device declares itself unreliable: the bits of HealthSample::alarms.
enum DeviceAlarm : uint8_t {
  kSelfAssessmentFailed = 1U << 0U,
  kSpareExhausted = 1U << 1U,
  kReliabilityDegraded = 1U << 2U,
  kReadOnly = 1U << 3U,
  kMemoryBackupFailed = 1U << 4U,
};

/// One reading of a disk's telemetry. An absent value is unknown, not zero.
struct HealthSample {
  static constexpr size_t kPositionalFieldCount = 8;

  bool has_telemetry() const {
    return reallocated_sectors || uncorrectable_errors || pending_sectors ||
           offline_uncorrectable_sectors || alarms;
  }

  WallTime time;
  std::string model;
  std::string firmware;
  /// ATA attribute 5; SCSI grown defects.
  std::optional<uint64_t> reallocated_sectors;
  /// ATA attribute 187; SCSI uncorrected errors; NVMe media errors.
  std::optional<uint64_t> uncorrectable_errors;
  /// ATA attribute 197; SCSI pending defects.
  std::optional<uint64_t> pending_sectors;
  /// ATA attribute 198.
  std::optional<uint64_t> offline_uncorrectable_sectors;
  /// A set of DeviceAlarm bits.
  std::optional<uint8_t> alarms;
  /// Since the last extended self-test that passed.
  std::optional<uint64_t> failed_self_tests;
  /// 100 minus NVMe's available spare.
  std::optional<uint64_t> used_spare_percent;
  /// From Seagate's FARM log, which can count what the attributes do not show.
  std::optional<uint64_t> farm_reallocated_sectors;
  std::optional<uint64_t> farm_unrecoverable_errors;
  /// The share of its rated writes that a solid-state drive has had. It can exceed 100.
  std::optional<uint64_t> used_endurance_percent;

  bool operator==(const HealthSample&) const = default;
};

/// Describes one of the media error counters of a HealthSample.
struct MediaCounter {
  std::optional<uint64_t> HealthSample::* field;
  int ata_attribute_id;
  const char* name;
};

inline constexpr size_t kMediaCounterCount = 4;
inline constexpr std::array<MediaCounter, kMediaCounterCount> kMediaCounters = {{
    {&HealthSample::reallocated_sectors, 5, "reallocated sectors"},
    {&HealthSample::uncorrectable_errors, 187, "uncorrectable errors"},
    {&HealthSample::pending_sectors, 197, "pending sectors"},
    {&HealthSample::offline_uncorrectable_sectors, 198, "offline uncorrectable sectors"},
}};

/// A counter without field data to fit weights to. Only its level counts.
struct LevelCounter {
  std::optional<uint64_t> HealthSample::* field;
  const char* name;
};

inline constexpr size_t kLevelCounterCount = 4;
inline constexpr std::array<LevelCounter, kLevelCounterCount> kLevelCounters = {{
    {&HealthSample::farm_reallocated_sectors, "reallocated sectors in the FARM log"},
    {&HealthSample::farm_unrecoverable_errors, "unrecoverable errors in the FARM log"},
    {&HealthSample::failed_self_tests, "failed self-tests"},
    {&HealthSample::used_spare_percent, "percent of the spare capacity used"},
}};

}  // namespace evac
