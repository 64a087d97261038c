#include "disk/engine/metadata.h"

namespace evac::store {
namespace {

// Shares of the index, in quarters. One quarter holds a data block for every slot, and so
// an entry for every reserved block, which can therefore use the whole index.
constexpr uint64_t kReclamationQuarters = 1;
/// For trim records of blocks that have no entry.
constexpr uint64_t kTrimQuarters = 2;
constexpr uint64_t kDataQuarters = 3;
constexpr uint64_t kAllQuarters = 4;
constexpr uint32_t kSlotsPerTrimRecord = 4;

}  // namespace

Metadata::Metadata(const Layout& layout, IoScheduler& scheduler, RecoveredState state)
    : layout_(layout),
      index_(std::move(state.index)),
      allocator_(std::move(state.allocator).value()),
      space_(layout, index_),
      journal_(layout, scheduler, *this, std::move(state.tail)),
      records_(layout, journal_, std::move(state.records)),
      arm_sequence_(state.arm_sequence) {
  for (const BlockKey key : state.unjournaled_blocks) {
    recovery_position_ = append_put(key, index_.get_entry(key));
  }
  if (state.has_unreadable_armed_slot) {
    journal_.append_record(
        {.type = RecordType::value, .chunk = ValueChunk{std::string(kSalvagedKey)}});
  }
  const std::vector<uint32_t> slots = state.list_armed_slots();
  journal_.append_slots(RecordType::disarm, slots);
  if (!slots.empty()) journal_.request_commit();
}

std::optional<JournalPosition> Metadata::find_superseding_write(BlockKey key,
                                                                Version version) const {
  const IndexEntry durable = index_.get_entry(key);
  if (version < durable.version || (version == durable.version && !index_.is_corrupt(key))) {
    return recovery_position_;
  }
  const auto pending = pending_versions_.find(key);
  const bool is_pending = pending != pending_versions_.end();
  const auto [latest, position] = is_pending ? pending->second : PendingVersion{durable};
  // An equal version with data replaces a lost block.
  if (is_pending &&
      (version < latest.version || (version == latest.version && latest.slot != kLostSlot))) {
    return position;
  }
  if (latest.has_data()) return std::nullopt;
  // Zeros have at least the version of the floor.
  if (version <= index_.get_floor(key.extent)) return position;
  for (const PendingFloor& floor : pending_floors_) {
    if (floor.extent == key.extent && version <= floor.floor)
      return std::max(position, floor.position);
  }
  return std::nullopt;
}

Result<uint32_t> Metadata::find_slot(BlockKey key, Placement placement) {
  if (allocator_.get_free_count() == 0) {
    const bool is_busy = claim_count_ > 0 || !pending_puts_.empty() || !pending_drops_.empty();
    return make_error(is_busy ? ErrorCode::retry : ErrorCode::no_space,
                      "no slot is free: slot_count={}", layout_.slot_count);
  }
  if (placement == Placement::random) {
    return allocator_.find_next_free(
        static_cast<uint32_t>(get_random().draw_below(layout_.slot_count)));
  }
  return allocator_.find_first_free(allocator_.select_zone(key.extent, index_.get_entry(key)));
}

Result<SlotClaim> Metadata::claim_slot(BlockKey key, IndexEntry entry, SpaceClass space_class) {
  const bool is_new = EVAC_TRY(charge_if_new(key, space_class));
  allocator_.take_slot(entry.slot);
  ++claim_count_;
  return SlotClaim{key, entry, is_new};
}

void Metadata::abandon_claim(const SlotClaim& claim) {
  --claim_count_;
  allocator_.free_slot(claim.entry.slot);
  if (claim.is_charged) space_.release_charge();
}

JournalPosition Metadata::complete_claim(const SlotClaim& claim) {
  --claim_count_;
  return queue_put(claim);
}

Result<JournalPosition> Metadata::write_zero(BlockKey key, Version version,
                                             SpaceClass space_class) {
  const IndexEntry previous = index_.get_entry(key);
  if (!previous.has_data()) {
    const bool is_new = previous.version == index_.get_floor(key.extent);
    EVAC_TRY(check_index_space(is_new && space_class != SpaceClass::repair &&
                                       !space_.has_quota(key.extent)
                                   ? kTrimQuarters
                                   : kAllQuarters));
  }
  return queue_put({key, {version, kZeroSlot}});
}

Result<JournalPosition> Metadata::write_lost(BlockKey key, Version version,
                                             SpaceClass space_class) {
  // A corrupt slot of this version can become readable again, so it stays.
  if (index_.get_entry(key).version == version) return 0;
  const bool is_new = EVAC_TRY(charge_if_new(key, space_class));
  return queue_put({.key = key, .entry = {version, kLostSlot}, .is_charged = is_new});
}

Result<bool> Metadata::charge_if_new(BlockKey key, SpaceClass space_class) {
  if (index_.get_entry(key).has_data()) return false;
  EVAC_TRY(check_index_space(space_class == SpaceClass::repair || space_.has_quota(key.extent)
                                 ? kAllQuarters
                                 : kDataQuarters));
  EVAC_TRY(space_.charge_block(key.extent, space_class));
  return true;
}

Result<JournalPosition> Metadata::raise_floor(ExtentId extent, Version floor) {
  const Version previous = index_.get_floor(extent);
  if (floor <= previous) return 0;
  // The floor of an extent with trim records has to succeed on a full index, which it relieves.
  const ExtentIndex* entries = index_.find_extent(extent);
  if (previous == Version{} && (entries == nullptr || entries->get_trim_record_count() == 0)) {
    EVAC_TRY(check_index_space(kAllQuarters));
  }
  const JournalPosition position = journal_.append_record(
      {.type = RecordType::floor, .extent = {extent.volume}, .entries = {{extent.index, floor}}});
  pending_floors_.push_back({extent, floor, position});
  return position;
}

bool Metadata::has_pending_put(ExtentId extent, Version highest_version,
                               std::optional<uint32_t> index) const {
  return std::ranges::any_of(pending_puts_, [&](const PendingPut& put) {
    return put.claim.key.extent == extent && (!index || put.claim.key.index == index) &&
           put.claim.entry.version <= highest_version;
  });
}

TrimPressure Metadata::get_trim_pressure() const {
  const uint64_t record_count = index_.get_trim_record_count();
  if (record_count > 0 && !check_index_space(kReclamationQuarters))
    return TrimPressure::index_space;
  return record_count > layout_.slot_count / kSlotsPerTrimRecord ? TrimPressure::memory
                                                                 : TrimPressure::none;
}

void Metadata::drop_extent(ExtentId extent) {
  allocator_.erase_home_zone(extent);
  PendingDrop drop;
  const ExtentIndex* entries = index_.find_extent(extent);
  bool has_records = entries != nullptr || index_.get_floor(extent) != Version{};
  has_records |= std::erase_if(pending_floors_, [&](const PendingFloor& floor) {
                   return floor.extent == extent;
                 }) > 0;
  if (entries != nullptr) {
    entries->visit_entries(0, [&](uint32_t /*index*/, IndexEntry entry) {
      if (entry.has_slot()) drop.slots.push_back(entry.slot);
      return true;
    });
  }
  index_.erase_extent(extent);
  space_.set_quota(extent, 0);
  for (PendingPut& put : pending_puts_) {
    if (put.claim.key.extent != extent || put.is_dropped) continue;
    has_records = put.is_dropped = true;
    pending_versions_.erase(put.claim.key);
    if (put.claim.entry.has_slot()) drop.slots.push_back(put.claim.entry.slot);
    if (put.claim.is_charged) space_.release_charge();
  }
  if (!has_records) return;
  drop.position = journal_.append_record(
      {.type = RecordType::drop, .extent = extent, .arm_sequence = arm_sequence_});
  pending_drops_.push_back(std::move(drop));
  journal_.request_commit();
}

void Metadata::complete_commit() {
  for (; !pending_puts_.empty() && journal_.is_durable(pending_puts_.front().position);
       pending_puts_.pop_front()) {
    const PendingPut& put = pending_puts_.front();
    if (put.is_dropped) continue;
    apply_claim(put.claim);
    const auto pending = pending_versions_.find(put.claim.key);
    if (pending->second.position == put.position) pending_versions_.erase(pending);
  }
  for (; !pending_floors_.empty() && journal_.is_durable(pending_floors_.front().position);
       pending_floors_.pop_front()) {
    index_.raise_floor(pending_floors_.front().extent, pending_floors_.front().floor);
  }
  for (; !pending_drops_.empty() && journal_.is_durable(pending_drops_.front().position);
       pending_drops_.pop_front()) {
    for (const uint32_t slot : pending_drops_.front().slots) allocator_.free_slot(slot);
  }
}

std::optional<CheckpointCursor> Metadata::append_checkpoint_record(const CheckpointCursor& cursor) {
  if (cursor.record_key)
    return CheckpointCursor{records_.append_checkpoint_record(*cursor.record_key)};
  if (cursor.floor_extent)
    return CheckpointCursor{{}, append_checkpoint_floors(*cursor.floor_extent)};
  const auto& extents = index_.get_extents();
  for (auto it = extents.lower_bound(cursor.block.extent); it != extents.end(); ++it) {
    JournalRecord record{.type = RecordType::checkpoint, .extent = it->first};
    it->second.visit_entries(it->first == cursor.block.extent ? cursor.block.index : 0,
                             [&](uint32_t index, IndexEntry entry) {
                               // The queued record can leave no entry, if a floor covers it.
                               if (pending_versions_.contains({record.extent, index})) return true;
                               record.entries.push_back(JournalEntry::encode(index, entry));
                               return record.entries.size() < kMaximumRecordEntries;
                             });
    if (record.entries.empty()) continue;
    if (const auto end = append_checkpoint_group({record.extent, record.entries.front().index})) {
      return CheckpointCursor{{}, {}, *end};
    }
    journal_.append_record(record);
    return CheckpointCursor{{}, {}, {record.extent, record.entries.back().index + 1}};
  }
  journal_.append_record({.type = RecordType::arm_sequence, .arm_sequence = arm_sequence_});
  return std::nullopt;
}

std::optional<BlockKey> Metadata::append_checkpoint_group(BlockKey first) {
  std::optional<PackedGroup> group =
      layout_.format_version == 1 ? std::nullopt : index_.pack_group(first);
  if (!group || static_cast<uint32_t>(std::countr_zero(group->written_bits)) !=
                    first.index % EntryGroup::kSize)
    return std::nullopt;
  const BlockKey end{first.extent, (group->number + 1) * EntryGroup::kSize};
  for (BlockKey key = first; key < end && !pending_versions_.empty(); ++key.index) {
    if (pending_versions_.contains(key)) return std::nullopt;
  }
  journal_.append_record(
      {.type = RecordType::checkpoint_group, .extent = first.extent, .group = std::move(group)});
  return end;
}

std::optional<ExtentId> Metadata::append_checkpoint_floors(ExtentId first_extent) {
  const std::map<ExtentId, Version>& floors = index_.get_floors();
  auto it = floors.lower_bound(first_extent);
  if (it == floors.end()) return std::nullopt;
  JournalRecord record{.type = RecordType::checkpoint_floor, .extent = {it->first.volume}};
  for (; it != floors.end() && it->first.volume == record.extent.volume &&
         record.entries.size() < kMaximumRecordEntries;
       ++it) {
    record.entries.push_back({it->first.index, it->second});
  }
  journal_.append_record(record);
  return it == floors.end() ? std::nullopt : std::optional(it->first);
}

Result<void> Metadata::check_index_space(uint64_t quarter_count) const {
  const uint64_t pending_size =
      (pending_puts_.size() + claim_count_) * BlockIndex::kMaximumCheckpointSizePerBlock;
  const uint64_t limit = journal_.get_index_size_limit() * quarter_count / kAllQuarters;
  if (index_.get_checkpoint_size() >= limit) {
    return make_error(ErrorCode::no_space,
                      "the disk's index is full of trim records: index_bytes={} limit_bytes={}",
                      index_.get_checkpoint_size(), limit);
  }
  if (index_.get_checkpoint_size() + pending_size >= limit) {
    return make_error(ErrorCode::retry, "the index can be full after the pending commits");
  }
  return {};
}

JournalPosition Metadata::append_put(BlockKey key, IndexEntry entry) {
  return journal_.append_record({.type = RecordType::put,
                                 .extent = key.extent,
                                 .entries = {JournalEntry::encode(key.index, entry)}});
}

JournalPosition Metadata::queue_put(const SlotClaim& claim) {
  const JournalPosition position = append_put(claim.key, claim.entry);
  pending_puts_.push_back({claim, position});
  pending_versions_[claim.key] = {claim.entry, position};
  return position;
}

void Metadata::apply_claim(const SlotClaim& claim) {
  const IndexEntry previous = index_.set_entry(claim.key, claim.entry);
  space_.update_hold(claim.key.extent);
  if (previous.has_slot()) allocator_.free_slot(previous.slot);
  if (claim.is_charged) space_.release_charge();
}

}  // namespace evac::store
