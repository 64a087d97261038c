#pragma once

#include "disk/engine/cache_flusher.h"
#include "disk/engine/metadata.h"
#include "disk/engine/slot.h"

namespace evac::store {

/// Decides when a hard disk destages its logged blocks to the spill area, which takes one seek for
/// all, and returns those blocks to their extents' zones in idle time. See docs/io-scheduling.md.
class SpillPolicy {
 public:
  SpillPolicy(const Layout& layout, IoScheduler& scheduler, Metadata& metadata,
              CacheFlusher& flusher)
      : layout_(layout), scheduler_(scheduler), metadata_(metadata), flusher_(flusher) {}

  /// `keys` are the data blocks of one destaging round, sorted. They get their slots from
  /// Metadata::find_slot with the result, in that order.
  Placement select_placement(std::span<const BlockKey> keys);
  /// Scans the spill area after the opening and after each period of spilling.
  Task<void> run_returns();

 private:
  struct SpilledBlock {
    BlockKey key;
    IndexEntry entry;
    ReplicaJoin join;
    Block block;
  };

  Task<void> wait_for_idle_disk() const;
  /// Reads the taken slots among the first of `remaining`, and removes those from it.
  Task<std::vector<SpilledBlock>> read_spilled_blocks(SlotRange& remaining);
  /// Returns nothing unless `bytes` is an intact slot that the index has at `slot`.
  std::optional<SpilledBlock> parse_spilled_block(uint32_t slot, const Buffer& bytes) const;
  Task<void> return_blocks(std::vector<SpilledBlock> blocks);

  const Layout& layout_;
  IoScheduler& scheduler_;
  Metadata& metadata_;
  CacheFlusher& flusher_;
  /// No block returns before this time.
  TimePoint return_time_ = get_now();
  bool is_scan_due_ = true;
  Signal spilled_;
};

}  // namespace evac::store
