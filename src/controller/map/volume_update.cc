#include "controller/map/volume_update.h"

namespace evac {

void add_volume_change(Transaction& transaction, const MapState& state,
                       const VolumeRecord& volume) {
  add_guarded_change(transaction, state, encode_record(make_volume_key(volume.id), volume));
}

Result<VolumeRecord> find_live_volume(const MapState& state, VolumeId id,
                                      const std::optional<VolumeReference>& reference) {
  const VolumeRecord* volume = state.find_volume(id);
  if (volume != nullptr) EVAC_TRY(check_reference(*volume, reference));
  if (volume != nullptr && volume->holds_name()) return *volume;
  return make_error(ErrorCode::not_found, "volume={} was deleted", id);
}

Result<VolumeRecord> find_ready_volume(const MapState& state, VolumeId id) {
  EVAC_TRY(check_reconciled(*state.get_cluster()));
  const VolumeRecord* volume = state.find_volume(id);
  if (volume != nullptr && volume->state == VolumeState::ready) return *volume;
  return make_error(ErrorCode::not_found, "volume={} was deleted", id);
}

Result<void> check_command_length(const VolumeTransfer& transfer) {
  constexpr size_t kMaximumCommandLength = 4096;
  if (transfer.command.size() <= kMaximumCommandLength) return {};
  return make_error(ErrorCode::invalid_argument, "command_length={} is above the maximum of {}",
                    transfer.command.size(), kMaximumCommandLength);
}

Result<void> check_no_group(const MapState& state, const std::string& name) {
  if (state.list_group_members(name).empty()) return {};
  return make_error(ErrorCode::already_exists, "a group is named '{}'", name);
}

Task<Result<Revision>> update_volume(GroupCommitter& committer, VolumeId id, VolumeEditor edit) {
  co_return co_await committer.update(
      [&](const MapState& state, Transaction& transaction) -> Result<void> {
        VolumeRecord volume = EVAC_TRY(find_ready_volume(state, id));
        const std::string previous_encoding = encode_value(volume);
        EVAC_TRY(edit(volume, transaction));
        if (encode_value(volume) == previous_encoding) return {};
        add_volume_change(transaction, state, volume);
        return {};
      });
}

}  // namespace evac
