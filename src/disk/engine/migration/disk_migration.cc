#include "disk/engine/migration/disk_migration.h"

#include "base/log.h"
#include "disk/engine/journal_page.h"
#include "disk/engine/migration/armed_slots.h"
#include "disk/engine/migration/journal_conversion.h"
#include "disk/engine/migration/old_journal_decoder.h"
#include "disk/engine/salvage.h"
#include "disk/engine/startup_io.h"
#include "disk/engine/unlocked_disk.h"

namespace evac::store {
namespace {

/// The keys under which releases 0.2 and 0.3 store an extent's map entry, which starts with its
/// epoch, and the highest revision of an entry that a client has offered.
constexpr const char* kOldEntryPrefix = "e";
constexpr const char* kOldOfferKey = "offer";

Task<Result<RecoveredState>> recover_old_state(Device& device, const Layout& layout,
                                               OldJournalDecoder& decoder) {
  if ((layout.required_features & kNewDiskFeature) != 0) co_return RecoveredState();
  StartupDevice startup_device(device);
  EVAC_CO_TRY(co_await decoder.detect_paired_halves(startup_device));
  Result<JournalState> replayed = co_await replay_journal(startup_device, layout, decoder);
  // The replay has probed the device since the first detection.
  if (EVAC_CO_TRY(co_await decoder.detect_paired_halves(startup_device))) {
    co_return make_error(ErrorCode::unavailable,
                         "two reads of the journal's first pages differ: disk_uuid={}",
                         layout.uuid);
  }
  RecoveredState state{EVAC_CO_TRY(std::move(replayed))};
  EVAC_CO_TRY(co_await recover_armed_writes(device, layout, decoder.get_armed_slots(), state));
  co_return state;
}

/// Returns the first field of the key-value record `key`, or 0.
template <typename Number>
Number read_first_field(const RecordStore::Records& records, const std::string& key) {
  const auto record = records.find(key);
  return record == records.end() ? Number{} : Decoder(record->second).read<Number>();
}

/// The epoch of the stored entry is at least that of its join, and below that of every later join.
void assign_stored_joins(RecoveredState& state) {
  for (const ExtentId extent : state.index.list_extents()) {
    state.index.set_join(
        extent, {read_first_field<Epoch>(state.records, kOldEntryPrefix + encode_value(extent))});
  }
}

/// Returns a revision above that of every join of which the disk can hold data.
Revision find_migration_revision(const RecoveredState& state) {
  return std::max({Revision{1}, state.tail.map_revision,
                   read_first_field<Revision>(state.records, kOldOfferKey)});
}

/// This is the commit point of the migration. It moves no region.
Task<Result<void>> switch_superblock(Device& device, Layout& layout, const RecoveredState& state) {
  layout.format_version = kFormatVersion;
  layout.required_features &= ~kNewDiskFeature;
  layout.has_end_copy = layout.get_slot_offset(layout.slot_count) < layout.size_bytes;
  // The destroyed pages of a damaged journal can have had any revision.
  layout.migration_revision =
      state.is_salvaged ? Revision{UINT64_MAX} : find_migration_revision(state);
  if (!state.is_salvaged) {
    layout.migrated_position = {state.tail.replayed_session_id, state.tail.sequence,
                                state.tail.previous_checksum};
  }
  ++layout.rewrite_count;
  return write_superblock(device, layout);
}

/// Copies the pages of a paired half that the new journal would overwrite, and any end marker, to
/// their folded offsets. The first one marks the half as folded, so it is written last.
/// Precondition: the first copy of each page is intact.
Task<Result<void>> fold_paired_half(Device& device, const Layout& layout,
                                    const OldJournalDecoder& decoder, const JournalTail& tail) {
  if (!decoder.is_paired(tail.half) || decoder.is_folded(tail.half)) co_return {};
  for (uint32_t index = std::min(tail.page_index + 1, layout.half_page_count);
       index-- > decoder.get_first_folded_index();) {
    const auto is_valid = [&](const Buffer& bytes) {
      return decoder.parse_page(bytes) ||
             get_page_payload(bytes, PageType::end_marker, layout.uuid);
    };
    const Result<Buffer> page = co_await read_until_stable(
        device, decoder.get_page_offset(tail.half, index, 0), kPageSize, is_valid);
    if (page && is_valid(*page)) {
      EVAC_CO_TRY(co_await write_verified_pages(device, decoder.get_folded_offset(tail.half, index),
                                                {*page}));
    } else if (index < tail.page_index) {
      co_return make_error(ErrorCode::unavailable,
                           "cannot read the journal again: disk_uuid={} page_index={}", layout.uuid,
                           index);
    }
  }
  co_return {};
}

/// The pages of one format are invalid in the other, so both journals can share the region.
Task<Result<void>> replace_journal(Device& device, Layout& layout, const OldJournalDecoder& decoder,
                                   const RecoveredState& state) {
  // The new count makes the pages of this attempt outrank those of an interrupted one.
  ++layout.rewrite_count;
  EVAC_CO_TRY(co_await write_superblock(device, layout));
  const Layout old_layout = layout;

  // During a checkpoint the old journal needs both halves, but only one copy of each page.
  const bool needs_both_halves = state.tail.checkpoint_cursor.has_value();
  const JournalHalf half{state.tail.half.index ^ (needs_both_halves ? 0U : 1U)};
  const auto write_copy = [&](uint32_t copy) {
    return write_converted_journal(device, old_layout, state, half, copy);
  };
  bool has_first_copy = false;
  if (needs_both_halves) {
    for (const PageRepair& repair : state.tail.repairs) {
      EVAC_CO_TRY(co_await write_verified_pages(device, repair.offset, {repair.page}));
    }
    EVAC_CO_TRY(co_await fold_paired_half(device, old_layout, decoder, state.tail));
  } else {
    has_first_copy = (co_await write_copy(0)).has_value();
  }
  Result<void> second_copy = co_await write_copy(1);
  if (!has_first_copy) EVAC_CO_TRY(std::move(second_copy));
  EVAC_CO_TRY(co_await switch_superblock(device, layout, state));
  // One copy suffices, and scrubbing reports the other if it cannot be written.
  if (!has_first_copy) std::ignore = co_await write_copy(0);
  co_return {};
}

/// Here the switch comes first, because the rest of an overwritten old journal can pass for all of
/// it. An interruption leads to a salvage.
Task<Result<void>> overwrite_journal(Device& device, Layout& layout, const RecoveredState& state) {
  EVAC_CO_TRY(co_await switch_superblock(device, layout, state));
  const Result<void> first_copy = co_await write_converted_journal(device, layout, state, {}, 0);
  const Result<void> second_copy = co_await write_converted_journal(device, layout, state, {}, 1);
  co_return first_copy ? first_copy : second_copy;
}

}  // namespace

Task<Result<OldDiskReport>> check_old_disk(Device& device, StoreOptions options) {
  const UnlockedDisk disk = EVAC_CO_TRY(
      co_await unlock_disk(std::make_unique<ForwardingDevice>(device), std::move(options)));
  const uint32_t format_version = disk.layout.format_version;
  if (format_version == kFormatVersion) {
    co_return make_error(ErrorCode::invalid_argument, "the disk already has format_version={}",
                         format_version);
  }
  OldJournalDecoder decoder(disk.layout);
  Result<RecoveredState> result = co_await recover_old_state(*disk.device, disk.layout, decoder);
  if (is_damaged(result)) {
    co_return OldDiskReport{.format_version = format_version, .needs_salvage = true};
  }
  const RecoveredState state = EVAC_CO_TRY(std::move(result));
  co_return OldDiskReport{format_version, state.index.list_extents().size(),
                          state.index.get_data_block_count()};
}

Task<Result<void>> migrate_disk(Device& device, Layout& layout) {
  if (layout.format_version == kFormatVersion) {
    if (layout.migration_revision == Revision::none) co_return {};
    // An interrupted switch leaves copies of the old superblock, which would revive the old journal
    // once the new ones were damaged.
    co_return co_await write_superblock(device, layout);
  }
  const uint32_t old_version = layout.format_version;
  OldJournalDecoder decoder(layout);
  RecoveredState state =
      EVAC_CO_TRY(co_await recover_or_salvage(device, layout, decoder, [&](Device& view) {
        return recover_old_state(view, layout, decoder);
      }));
  assign_stored_joins(state);
  EVAC_CO_TRY(co_await (state.is_salvaged ? overwrite_journal(device, layout, state)
                                          : replace_journal(device, layout, decoder, state)));
  log_message(LogLevel::info,
              "migrated a disk: disk_uuid={} old_format_version={} data_block_count={}",
              layout.uuid, old_version, state.index.get_data_block_count());
  co_return {};
}

}  // namespace evac::store
