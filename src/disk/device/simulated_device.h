#pragma once

#include <functional>
#include <memory>
#include <queue>

#include "base/random.h"
#include "disk/device/open_device.h"

namespace evac {

/// The injected faults of a simulated disk, which outlive the process.
struct SimulatedFaults {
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
};

/// Adds a service-time model, injected faults and synthetic telemetry to another device. A request
/// completes when both the modelled time and the inner request are done.
class SimulatedDevice final : public Device {
 public:
  /// Stores changed faults before they take effect. An error rejects the change.
  using FaultWriter = std::function<Result<void>(const SimulatedFaults&)>;

  SimulatedDevice(std::unique_ptr<Device> inner, DiskModel model, SimulatedFaults faults = {},
                  FaultWriter write_faults = {});

  const DeviceProperties& get_properties() const override { return properties_; }
  Task<Result<void>> read(uint64_t offset, Buffer destination) override;
  Task<Result<void>> write(uint64_t offset, std::vector<Buffer> buffers) override;
  bool is_dead() const override { return faults_.is_dead || inner_->is_dead(); }
  HealthSample get_health_sample() override;
  Result<void> inject_faults(const FaultInjection& injection) override;

 private:
  /// True if the inner device alone decides the outcome and the duration of a request.
  bool is_transparent() const;
  /// Queues a request in the model and returns the time at which it completes.
  TimePoint schedule_request(uint64_t offset, uint64_t size);
  Task<Result<void>> simulate_read(uint64_t offset, Buffer destination);
  Task<Result<void>> simulate_write(uint64_t offset, std::vector<Buffer> buffers);
  Task<Result<void>> complete_request(TimePoint completion_time, Result<void> result);

  std::unique_ptr<Device> inner_;
  DiskModel model_;
  SimulatedFaults faults_;
  FaultWriter write_faults_;
  DeviceProperties properties_;
  /// The time at which each of the model's parallel servers becomes idle, earliest on top.
  std::priority_queue<TimePoint, std::vector<TimePoint>, std::greater<>> idle_times_;
  uint64_t head_offset_ = 0;
};

}  // namespace evac
