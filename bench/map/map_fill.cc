#include "etcd/client/etcd_store.h"
#include "map/entry_lineage.h"
#include "map/map_load.h"
#include "map/map_state.h"
#include "map/volume_id.h"
#include "net/tcp.h"

namespace evac::map_load {
namespace {

constexpr size_t kConcurrentVolumes = 8;

/// Draws a disk that shares no rack and no firmware with `others`, so that no repair is due.
DiskId draw_disk(const MapState& state, std::span<const DiskId> others) {
  while (true) {
    const DiskRecord& disk = *state.find_disk(
        DiskId{1 + static_cast<uint32_t>(get_random().draw_below(state.get_disks().size()))});
    const auto shares_domain = [&](DiskId other) {
      return state.find_disk(other)->rack == disk.rack ||
             state.find_disk(other)->firmware == disk.firmware;
    };
    if (std::ranges::none_of(others, shares_domain)) return disk.id;
  }
}

ReplicaSet draw_set(const MapState& state, ReplicaSet disks, size_t kept_count) {
  for (size_t index = kept_count; index < kReplicaCount; ++index) {
    disks[index] = draw_disk(state, std::span(disks).first(index));
  }
  std::ranges::sort(disks);
  return disks;
}

ExtentEntry draw_entry(const MapState& state, double moved_share) {
  ExtentEntry first{Epoch::first, draw_set(state, {}, 0)};
  if (!get_random().draw_bool(moved_share)) return first;
  const Uuid timeline = state.find_timeline(state.get_revision());
  ExtentEntry moving = first.start_transition(draw_set(state, first.current, kReplicaCount - 1));
  for (MemberJoin& join : moving.joins) join.revision = state.get_revision();
  record_member_change(moving, first, timeline);
  ExtentEntry moved = moving.cut_over();
  record_member_change(moved, moving, timeline);
  return moved;
}

Task<Result<void>> write_volume(MapStore& store, const MapState& state, const Options& options,
                                uint32_t index) {
  const VolumeRecord volume{
      .id = make_volume_id(index + 1, 0),
      .name = make_volume_name(index),
      .size_bytes = options.get_volume_size(),
      .state = VolumeState::ready,
      .creation_id = get_random().draw_uuid(),
      .extent_size_shift = static_cast<uint8_t>(std::countr_zero(options.extent_gib))};
  Transaction transaction{.changes = {encode_record(make_volume_key(volume.id), volume)}};
  for (uint32_t first = 0; first < options.extents_per_volume; first += kEntriesPerPage) {
    if (transaction.changes.size() == Transaction::kMaximumSize) {
      EVAC_CO_TRY(co_await store.commit(std::exchange(transaction, {})));
    }
    ExtentPage page(std::min(kEntriesPerPage, options.extents_per_volume - first));
    for (ExtentEntry& entry : page) entry = draw_entry(state, options.moved_share);
    transaction.changes.push_back(encode_record(make_page_key({volume.id, first}), page));
  }
  EVAC_CO_TRY(co_await store.commit(std::move(transaction)));
  co_return {};
}

}  // namespace

Task<Result<void>> fill_map(const Options& options) {
  TcpNetwork network;
  const std::unique_ptr<MapStore> store = create_etcd_store(network, options.etcd);
  MapState state;
  state.advance_revision(
      EVAC_CO_TRY(co_await store->load_snapshot([&](const KeyValue& key, Revision revision) {
        EVAC_CHECK(state.apply(key, revision).has_value());
      })));
  if (!state.get_volumes().empty()) co_return make_error(ErrorCode::conflict, "volumes exist");
  EVAC_CO_TRY(co_await store->commit(
      {.changes = {encode_record(kVolumeCounterKey, make_volume_id(options.volume_count, 0))}}));
  co_return co_await run_concurrently(options.volume_count, kConcurrentVolumes, [&](size_t index) {
    return write_volume(*store, state, options, index);
  });
}

}  // namespace evac::map_load
