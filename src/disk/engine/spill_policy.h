#pragma once

#include "disk/engine/block_reader.h"
#include "disk/engine/cache_flusher.h"
#include "disk/engine/metadata.h"
#include "disk/engine/slot.h"

namespace evac::store {

/// Decides when a hard disk destages its logged blocks to the spill area, which takes one seek for
/// all, and returns those blocks to their extents' zones in idle time. See
/// docs/design/io-scheduling.md.
class SpillPolicy {
 public:
  SpillPolicy(const Layout& layout, IoScheduler& scheduler, Metadata& metadata, BlockReader& reader,
              CacheFlusher& flusher)
      : layout_(layout),
        scheduler_(scheduler),
        metadata_(metadata),
        reader_(reader),
        flusher_(flusher) {}

  /// `keys` are the data blocks of one destaging round, sorted. They get their slots from
  /// Metadata::find_slot with the result, in that order. `is_urgent` if the round competes with
  /// clients.
  Placement select_placement(std::span<const BlockKey> keys, bool is_urgent);
  /// Scans the spill area after the opening and after each period of spilling.
  Task<void> run_returns();

 private:
  struct SpilledBlock {
    BlockKey key;
    StoredVersion stored;
    ReplicaJoin join;
    /// The header and the data of its slot. The data is released once it is written.
    std::vector<Buffer> pages;
    std::optional<SlotClaim> home;
  };

  Task<void> wait_for_idle_disk() const;
  /// Reads the taken slots among the first of `remaining`, and removes those from it.
  Task<std::vector<SpilledBlock>> read_spilled_blocks(SlotRange& remaining);
  /// Returns nothing unless `bytes` is an intact slot that the index has at `slot`.
  std::optional<SpilledBlock> parse_spilled_block(uint32_t slot, const Buffer& bytes) const;
  bool is_unchanged(const SpilledBlock& spilled) const;
  /// Returns the first blocks of `remaining`, and removes their slots from it.
  Task<void> return_blocks(SlotRange& remaining);
  /// Claims and writes the home slots of `blocks`, and moves those that get one to `written`.
  Task<void> write_home_slots(std::vector<SpilledBlock> blocks, std::vector<SpilledBlock>& written);
  Task<bool> read_back_home_slot(const SpilledBlock& spilled);
  /// Leaves clients their share after work that began at `start_time`. Returns false if the claimed
  /// slots must be given up.
  Task<bool> pause_return(TimePoint start_time) const;

  const Layout& layout_;
  IoScheduler& scheduler_;
  Metadata& metadata_;
  BlockReader& reader_;
  CacheFlusher& flusher_;
  /// No block returns before this time.
  TimePoint return_time_ = get_now();
  bool is_scan_due_ = true;
  Signal spilled_;
};

}  // namespace evac::store
