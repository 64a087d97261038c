#pragma once

#include <memory>
#include <string>

#include "client/volume.h"

namespace evac::bench {

/// One path to a volume. The members have the contracts of those of Volume.
class Target {
 public:
  virtual ~Target() = default;

  virtual uint64_t get_size() const = 0;
  virtual Task<Result<std::vector<Buffer>>> read(uint64_t offset, size_t length) = 0;
  virtual Task<Result<void>> write(uint64_t offset, Buffer data) = 0;
  virtual Task<Result<void>> trim(uint64_t offset, size_t length) = 0;
  virtual Task<void> close() = 0;
};

class VolumeTarget final : public Target {
 public:
  explicit VolumeTarget(std::shared_ptr<Volume> volume) : volume_(std::move(volume)) {}

  uint64_t get_size() const override { return volume_->get_size(); }
  Task<Result<std::vector<Buffer>>> read(uint64_t offset, size_t length) override {
    return volume_->read(offset, length);
  }
  Task<Result<void>> write(uint64_t offset, Buffer data) override {
    return volume_->write(offset, std::move(data));
  }
  Task<Result<void>> trim(uint64_t offset, size_t length) override {
    return volume_->write_zeroes(offset, length);
  }
  Task<void> close() override { return volume_->close(); }

 private:
  std::shared_ptr<Volume> volume_;
};

}  // namespace evac::bench
