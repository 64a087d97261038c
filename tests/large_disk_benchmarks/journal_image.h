#pragma once

#include <fcntl.h>

#include "base/file_descriptor.h"
#include "disk/engine/layout.h"

namespace evac {

/// A disk whose sparse file holds only the superblock and the first copy of the journal. Everything
/// else reads as zeros. A read-only image discards all writes, so many devices can share it.
class JournalImage final : public Device {
 public:
  JournalImage(const std::string& path, uint64_t size_bytes, bool is_writable)
      : file_(::open(path.c_str(), is_writable ? O_RDWR | O_CREAT | O_EXCL : O_RDONLY, 0600)),
        layout_(store::Superblock{.size_bytes = size_bytes}),
        properties_{size_bytes},
        is_writable_(is_writable) {
    EVAC_CHECK(file_.is_valid());
  }

  Task<Result<void>> read(uint64_t offset, Buffer destination) override {
    const ssize_t size =
        ::pread(file_.get(), destination.data(), destination.size(), static_cast<off_t>(offset));
    std::ranges::fill(destination.get_span().subspan(std::max<ssize_t>(size, 0)), std::byte{0});
    read_byte_count += destination.size();
    co_return {};
  }
  Task<Result<void>> write(uint64_t offset, std::vector<Buffer> buffers) override {
    if (!is_writable_ || !is_stored(offset)) co_return {};
    for (const Buffer& buffer : buffers) {
      EVAC_CHECK(std::cmp_equal(
          ::pwrite(file_.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset)),
          buffer.size()));
      offset += buffer.size();
    }
    co_return {};
  }
  Task<Result<void>> write_volatile(uint64_t offset, std::vector<Buffer> buffers) override {
    return write(offset, std::move(buffers));
  }
  Task<Result<void>> flush() override { co_return {}; }
  const DeviceProperties& get_properties() const override { return properties_; }
  bool is_dead() const override { return false; }
  HealthSample get_health_sample() override { return {}; }
  Result<void> inject_faults(const FaultInjection& /*faults*/) override { return {}; }

  uint64_t read_byte_count = 0;

 private:
  bool is_stored(uint64_t offset) const {
    if (offset < store::kSuperblockAreaSize) return true;
    const uint64_t page_index = (offset - store::kSuperblockAreaSize) / kPageSize;
    return offset < layout_.get_slot_offset(0) && page_index / layout_.half_page_count % 2 == 0;
  }

  FileDescriptor file_;
  store::Layout layout_;
  DeviceProperties properties_;
  bool is_writable_;
};

}  // namespace evac
