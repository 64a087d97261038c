#pragma once

#include <memory>

#include "disk/device/device.h"

namespace evac {

/// A layer over another device, to which it passes every call that it does not override.
class ForwardingDevice : public Device {
 public:
  explicit ForwardingDevice(std::unique_ptr<Device> inner)
      : owned_inner_(std::move(inner)), inner_(owned_inner_.get()) {}
  /// `inner` must outlive this device.
  explicit ForwardingDevice(Device& inner) : inner_(&inner) {}

  const DeviceProperties& get_properties() const override { return inner_->get_properties(); }
  Task<Result<void>> read(uint64_t offset, Buffer destination) override {
    return inner_->read(offset, std::move(destination));
  }
  Task<Result<void>> write(uint64_t offset, std::vector<Buffer> buffers) override {
    return inner_->write(offset, std::move(buffers));
  }
  Task<Result<void>> write_volatile(uint64_t offset, std::vector<Buffer> buffers) override {
    return inner_->write_volatile(offset, std::move(buffers));
  }
  Task<Result<void>> flush() override { return inner_->flush(); }
  bool is_dead() const override { return inner_->is_dead(); }
  HealthSample get_health_sample() override { return inner_->get_health_sample(); }
  Result<void> inject_faults(const FaultInjection& faults) override {
    return inner_->inject_faults(faults);
  }

 private:
  std::unique_ptr<Device> owned_inner_;

 protected:
  Device* const inner_;
};

}  // namespace evac
