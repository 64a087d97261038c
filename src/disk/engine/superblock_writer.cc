#include "disk/engine/superblock_writer.h"

#include "disk/engine/startup_io.h"

namespace evac::store {
namespace {

/// In the order in which copies are written.
enum class CopyState : uint8_t { invalid, outdated, current };

struct Copy {
  auto operator<=>(const Copy&) const = default;

  CopyState state;
  uint64_t offset;
};

Task<CopyState> read_copy_state(Device& device, uint64_t offset, Buffer expected) {
  const auto page = co_await read_until_stable(device, offset, kPageSize, is_superblock_page);
  if (!page || !is_superblock_page(*page)) co_return CopyState::invalid;
  co_return std::ranges::equal(page->get_span(), expected.get_span()) ? CopyState::current
                                                                      : CopyState::outdated;
}

Task<std::vector<Copy>> read_copies(Device& device, const Superblock& superblock) {
  const Buffer page = build_superblock_page(superblock);
  std::vector<Copy> copies;
  for (const uint64_t offset : superblock.list_copy_offsets()) {
    copies.push_back({co_await read_copy_state(device, offset, page), offset});
  }
  co_return copies;
}

uint32_t count_copies(const std::vector<Copy>& copies, CopyState state) {
  return std::ranges::count(copies, state, &Copy::state);
}

Task<void> rewrite_copies(Device& device, const Superblock& superblock, std::vector<Copy>& copies) {
  const Buffer page = build_superblock_page(superblock);
  std::ranges::sort(copies);
  for (Copy& copy : copies) {
    const bool is_last_valid = copy.state != CopyState::invalid &&
                               count_copies(copies, CopyState::invalid) == copies.size() - 1;
    if (is_last_valid) co_return;
    for (RetryBudget budget; copy.state != CopyState::current;) {
      const bool is_durable = (co_await device.write(copy.offset, {page})).has_value();
      copy.state = co_await read_copy_state(device, copy.offset, page);
      if (!is_durable && copy.state == CopyState::current) copy.state = CopyState::invalid;
      if (!budget.consume_attempt()) break;
    }
  }
}

}  // namespace

Task<Result<void>> write_superblock(Device& device, Superblock superblock) {
  std::vector<Copy> copies = co_await read_copies(device, superblock);
  co_await rewrite_copies(device, superblock, copies);
  if (count_copies(copies, CopyState::current) == 0 ||
      count_copies(copies, CopyState::outdated) > 0) {
    co_return make_error(ErrorCode::unavailable, "cannot write the superblock of disk_uuid={}",
                         superblock.uuid);
  }
  co_return {};
}

Task<Result<void>> SuperblockWriter::apply_change(std::function<void(Superblock&)> change) {
  const Semaphore::Permit permit = co_await lock_.acquire();
  // Also after a failure, which can have left the new count in some copies.
  ++superblock_.rewrite_count;
  Superblock changed = superblock_;
  change(changed);
  EVAC_CO_TRY(co_await write_superblock(device_, changed));
  superblock_ = std::move(changed);
  co_return {};
}

Task<SuperblockRepair> SuperblockWriter::repair_copies() {
  const Semaphore::Permit permit = co_await lock_.acquire();
  std::vector<Copy> copies = co_await read_copies(device_, superblock_);
  const auto count_damaged = [&]() -> uint32_t {
    return copies.size() - count_copies(copies, CopyState::current);
  };
  const uint32_t damaged_count = count_damaged();
  co_await rewrite_copies(device_, superblock_, copies);
  co_return SuperblockRepair{damaged_count, count_damaged()};
}

}  // namespace evac::store
