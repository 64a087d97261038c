#pragma once

#include <functional>
#include <memory>

#include "base/random.h"
#include "disk/device/disk_timing.h"
#include "runtime/signal.h"

namespace evac {

/// The injected faults of a simulated disk, which outlive the process.
struct SimulatedFaults {
  static constexpr size_t kPositionalFieldCount = 8;

  /// Identifies the disk's synthetic telemetry.
  uint64_t telemetry_seed = 0;
  uint32_t degradation_level = 0;
  /// Survives healing, so that each degradation is worse than all earlier ones.
  uint32_t peak_degradation_level = 0;
  bool is_dead = false;
  double read_error_rate = 0;
  double write_error_rate = 0;
  double corruption_rate = 0;
  Duration latency{};
  std::optional<Hang> hang;
  WallTime hang_start_time;
  bool is_timing_suspended = false;
  std::vector<uint64_t> bad_page_indices;
  Duration bad_sector_delay{};
};

/// Adds a service-time model, injected faults and synthetic telemetry to another device. A request
/// completes when both the modelled time and the inner request are done. A request that arrives
/// during a hang reaches the inner device only when the hang ends.
class SimulatedDevice final : public Device {
 public:
  /// Stores changed faults before they take effect. An error rejects the change.
  using FaultWriter = std::function<Result<void>(const SimulatedFaults&)>;

  SimulatedDevice(std::unique_ptr<Device> inner, DiskModel model, SimulatedFaults faults = {},
                  FaultWriter write_faults = {});

  const DeviceProperties& get_properties() const override { return properties_; }
  Task<Result<void>> read(uint64_t offset, Buffer destination) override;
  Task<Result<void>> write(uint64_t offset, std::vector<Buffer> buffers) override;
  Task<Result<void>> write_volatile(uint64_t offset, std::vector<Buffer> buffers) override;
  Task<Result<void>> flush() override;
  bool is_dead() const override { return faults_.is_dead || inner_->is_dead(); }
  HealthSample get_health_sample() override;
  Result<void> inject_faults(const FaultInjection& injection) override;

 private:
  /// True if the inner device alone decides the outcome and the duration of a request.
  bool is_transparent() const;
  /// Returns the end of the current pause, which is not in the future if there is none.
  TimePoint get_hang_end_time() const;
  Task<void> wait_for_hang_end();
  /// As a drive does on a write, replaces the bad sectors of a range by spare ones.
  void reallocate_sectors(uint64_t offset, uint64_t size);
  /// `buffers` holds the destination of a read.
  Task<Result<void>> simulate_request(DiskOperation operation, uint64_t offset,
                                      std::vector<Buffer> buffers);
  Task<Result<void>> execute_with_errors(DiskOperation operation, uint64_t offset,
                                         std::vector<Buffer> buffers);

  std::unique_ptr<Device> inner_;
  /// Absent for DiskModel::none.
  std::optional<DiskTiming> timing_;
  SimulatedFaults faults_;
  FaultWriter write_faults_;
  DeviceProperties properties_;
  Signal faults_changed_;
};

}  // namespace evac
