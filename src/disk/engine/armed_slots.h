#pragma once

#include "disk/engine/journal_writer.h"
#include "disk/engine/slot_allocator.h"

namespace evac::store {

/// The bounded set of slots that recovery reads. A write into one of them is durable without a
/// journal write. Each recently written zone has a few free slots armed, in proportion to its share
/// of the writes, and every journal commit replaces those that were filled.
class ArmedSlots {
 public:
  ArmedSlots(const Layout& layout, SlotAllocator& allocator, JournalWriter& journal);

  std::optional<uint32_t> find_free_slot(uint32_t zone) const;
  /// Keeps `slot` armed, if it is, until end_write. `is_batch` writes do not raise a zone's share.
  void begin_write(uint32_t slot, bool is_batch);
  /// Makes the next commit arm the end of `zone`, which a copy fills from its start.
  void begin_copy(uint32_t zone);
  /// Returns true if `slot` is durably armed.
  bool end_write(uint32_t slot);
  /// True if the busy zone of `slot` is about to run out, and a commit would arm more.
  bool needs_refill(uint32_t slot) const;

  /// Appends the changes for the zones that were written since the last call.
  void refill_zones();
  void append_snapshot();

 private:
  struct Slot {
    uint32_t slot = 0;
    JournalPosition arm_position = 0;
    bool is_being_written = false;
  };

  struct Zone : ListHook {
    uint32_t id = 0;
    std::vector<Slot> slots;
    /// Free slots to keep armed above the minimum.
    uint32_t extra_count = 0;
    bool is_dirty = false;
    /// Until then a copy counts as filling the zone from its first free slot.
    TimePoint copy_end_time;
    /// Single writes since the last refill.
    uint64_t write_count = 0;
    /// `write_count_` at the last refill.
    uint64_t refill_write_count = 0;
  };

  Zone& mark_zone_dirty(uint32_t id);
  uint32_t count_free_slots(const Zone& zone) const;
  void update_share(Zone& zone) const;
  /// Disarms all but the slots being written and `free_limit` free ones, and returns the number of
  /// those.
  uint32_t trim_zone(Zone& zone, uint32_t free_limit, std::vector<uint32_t>& disarmed);
  void arm_slots(Zone& zone, uint32_t count);
  void evict_zones(std::vector<uint32_t>& disarmed);

  SlotAllocator& allocator_;
  JournalWriter& journal_;
  const uint32_t budget_;
  const uint32_t minimum_per_zone_;
  std::map<uint32_t, Zone> zones_;
  /// Least recently written first, so the dirty zones are at the back.
  IntrusiveList<Zone> zones_by_use_;
  std::vector<bool> is_armed_;
  size_t armed_count_ = 0;
  uint64_t write_count_ = 0;
};

}  // namespace evac::store
