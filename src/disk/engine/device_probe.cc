#include "disk/engine/device_probe.h"

#include "base/checksum.h"
#include "disk/engine/startup_io.h"

namespace evac::store {
namespace {

Task<bool> probe_copy(const ReadFunction& read, uint64_t offset, ReadFault fault,
                      uint32_t read_count) {
  std::optional<uint64_t> last_hash;
  for (uint32_t count = 0; count < read_count; ++count) {
    const Buffer page = Buffer::allocate_zeroed(kPageSize);
    for (RetryBudget budget; !co_await read(offset, page);) {
      if (fault == ReadFault::unstable || !budget.consume_attempt()) co_return false;
    }
    const uint64_t hash = compute_hash(page.get_span());
    const bool has_changed = std::exchange(last_hash, hash).value_or(hash) != hash;
    if (!is_superblock_page(page) || (fault == ReadFault::unstable && has_changed)) co_return false;
  }
  co_return true;
}

}  // namespace

Task<bool> probe_device(ReadFunction read, const Layout& layout, ReadFault fault,
                        uint32_t read_count) {
  if (co_await probe_copy(read, layout.valid_copy_offset, fault, read_count)) co_return true;
  for (const uint64_t offset : layout.list_copy_offsets()) {
    if (offset != layout.valid_copy_offset && co_await probe_copy(read, offset, fault, read_count))
      co_return true;
  }
  co_return false;
}

Task<Result<void>> check_device_reads(Device& device, const Layout& layout, ReadFault fault) {
  if (co_await probe_device(std::bind_front(&Device::read, &device), layout, fault,
                            kProbeReadCount)) {
    co_return {};
  }
  co_return make_error(device.is_dead() ? ErrorCode::io_error : ErrorCode::unavailable,
                       "reads of the whole device fail or return wrong bytes: disk_uuid={}",
                       layout.uuid);
}

}  // namespace evac::store
