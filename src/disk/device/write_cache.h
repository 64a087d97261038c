#pragma once

#include <map>

#include "disk/device/forwarding_device.h"
#include "runtime/semaphore.h"

namespace evac {

/// The volatile cache of a simulated disk file. Volatile writes stay in the memory of the process
/// until a flush, so killing the process loses them.
class WriteCache final : public ForwardingDevice {
 public:
  using ForwardingDevice::ForwardingDevice;

  Task<Result<void>> read(uint64_t offset, Buffer destination) override;
  Task<Result<void>> write(uint64_t offset, std::vector<Buffer> buffers) override;
  Task<Result<void>> write_volatile(uint64_t offset, std::vector<Buffer> buffers) override;
  Task<Result<void>> flush() override;

 private:
  /// Disjoint ranges by offset.
  using Ranges = std::map<uint64_t, Buffer>;

  /// Makes `offset` a boundary of the cached ranges, and returns the first range from there on.
  Ranges::iterator split_ranges(uint64_t offset);
  void erase_ranges(uint64_t offset, uint64_t size);
  Task<Result<void>> read_through_cache(uint64_t offset, Buffer destination);
  Task<Result<void>> write_through_cache(uint64_t offset, std::vector<Buffer> buffers);

  Ranges ranges_;
  /// Held by a flush, and by a durable write of a cached range, which a flush must not overwrite.
  Semaphore write_back_lock_{1};
};

}  // namespace evac
