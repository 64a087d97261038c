#pragma once

#include <optional>
#include <vector>

#include "base/buffer.h"
#include "map/health_sample.h"
#include "protocol/fault_injection.h"
#include "runtime/task.h"

namespace evac {

struct DeviceProperties {
  uint64_t size_bytes = 0;
  /// A request that does not start where the last one ended pays a seek.
  bool is_rotational = false;
  /// Requests that the device serves in parallel.
  uint32_t queue_depth = 1;
  /// A simulated disk that stores benchmark data as its headers, which encryption would prevent.
  bool is_compact = false;
  /// A host-managed SMR or ZNS drive, whose zones accept only sequential writes.
  bool is_host_managed = false;
  /// A simulated disk without a model. Placement counts it as a hard disk.
  bool has_no_model = false;
};

inline uint64_t get_total_size(const std::vector<Buffer>& buffers) {
  uint64_t size = 0;
  for (const Buffer& buffer : buffers) size += buffer.size();
  return size;
}

/// A disk. Offsets, sizes and buffer addresses are multiples of kPageSize. A cancelled request may
/// still execute; the device keeps its buffers referenced until then.
class Device {
 public:
  virtual ~Device() = default;

  virtual const DeviceProperties& get_properties() const = 0;
  virtual Task<Result<void>> read(uint64_t offset, Buffer destination) = 0;
  /// Writes `buffers` back to back and completes when they are durable. After a power loss or an
  /// error, any subset of the pages of an incomplete write may be stored.
  virtual Task<Result<void>> write(uint64_t offset, std::vector<Buffer> buffers) = 0;
  /// Like write, but completes once reads return the data. A power loss keeps any subset of its
  /// pages, until a flush that starts after its completion has succeeded.
  virtual Task<Result<void>> write_volatile(uint64_t offset, std::vector<Buffer> buffers) = 0;
  /// Makes the completed volatile writes durable. After an error, every volatile write that started
  /// before the error can be lost, even if a later flush succeeds.
  virtual Task<Result<void>> flush() = 0;

  /// True once the device is permanently gone.
  virtual bool is_dead() const = 0;
  /// Returns the latest telemetry without blocking.
  virtual HealthSample get_health_sample() = 0;
  /// Refused with ErrorCode::permission_denied unless the disk is simulated.
  virtual Result<void> inject_faults(const FaultInjection& faults) = 0;
};

}  // namespace evac
