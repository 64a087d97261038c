#pragma once

#include <map>
#include <memory>

#include "disk/device/device.h"
#include "runtime/semaphore.h"

namespace evac {

/// The volatile cache of a simulated disk file. Volatile writes stay in the memory of the process
/// until a flush, so killing the process loses them.
class WriteCache final : public Device {
 public:
  explicit WriteCache(std::unique_ptr<Device> inner) : inner_(std::move(inner)) {}

  const DeviceProperties& get_properties() const override { return inner_->get_properties(); }
  Task<Result<void>> read(uint64_t offset, Buffer destination) override;
  Task<Result<void>> write(uint64_t offset, std::vector<Buffer> buffers) override;
  Task<Result<void>> write_volatile(uint64_t offset, std::vector<Buffer> buffers) override;
  Task<Result<void>> flush() override;
  bool is_dead() const override { return inner_->is_dead(); }
  HealthSample get_health_sample() override { return inner_->get_health_sample(); }
  Result<void> inject_faults(const FaultInjection& faults) override {
    return inner_->inject_faults(faults);
  }

 private:
  /// Disjoint ranges by offset.
  using Ranges = std::map<uint64_t, Buffer>;

  /// Makes `offset` a boundary of the cached ranges, and returns the first range from there on.
  Ranges::iterator split_ranges(uint64_t offset);
  void erase_ranges(uint64_t offset, uint64_t size);
  Task<Result<void>> read_through_cache(uint64_t offset, Buffer destination);
  Task<Result<void>> write_through_cache(uint64_t offset, std::vector<Buffer> buffers);

  std::unique_ptr<Device> inner_;
  Ranges ranges_;
  /// Held by a flush, and by a durable write of a cached range, which a flush must not overwrite.
  Semaphore write_back_lock_{1};
};

}  // namespace evac
