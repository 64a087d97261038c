#pragma once

#include "disk/device/disk_file.h"
#include "disk/device/flush_group.h"
#include "disk/device/flush_thread.h"
#include "disk/device/io_ring.h"
#include "disk/health/smart_monitor.h"

namespace evac {

/// A Device on a regular file or a block device. It belongs to the constructing thread's EventLoop.
class FileDevice final : public Device {
 public:
  using RingFactory = std::shared_ptr<IoRing> (*)();

  /// Without `smart_monitor` the telemetry is unknown. If `open_ring` returns null, each transfer
  /// runs on a thread.
  FileDevice(DiskFile file, std::unique_ptr<SmartMonitor> smart_monitor,
             RingFactory open_ring = IoRing::open_for_thread);

  const DeviceProperties& get_properties() const override { return file_.properties; }
  Task<Result<void>> read(uint64_t offset, Buffer destination) override;
  Task<Result<void>> write(uint64_t offset, std::vector<Buffer> buffers) override;
  Task<Result<void>> write_volatile(uint64_t offset, std::vector<Buffer> buffers) override;
  Task<Result<void>> flush() override;
  bool is_dead() const override { return is_dead_; }
  HealthSample get_health_sample() override;
  Result<void> inject_faults(const FaultInjection& faults) override;

 private:
  Task<Result<void>> evict_and_read(uint64_t offset, Buffer destination);
  Task<Result<void>> execute_transfer(FileOperation operation, uint64_t offset,
                                      std::vector<Buffer> buffers);

  DiskFile file_;
  std::unique_ptr<SmartMonitor> smart_monitor_;
  std::shared_ptr<IoRing> ring_;
  /// Starts with the first flush.
  std::unique_ptr<FlushThread> flush_thread_;
  bool is_dead_ = false;
  /// The writes in progress in `flush_group_`.
  size_t write_count_ = 0;
  FlushGroup flush_group_;
};

}  // namespace evac
