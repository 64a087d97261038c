#pragma once

#include "controller/controller_state.h"

/// A client without controllers opens a name if a read quorum of the first extent confirms it. A
/// released name therefore stays unused until no such quorum can be unaware of the release.
namespace evac {

/// Records that `volume` gives up its present name in `transaction`.
void add_name_release(Transaction& transaction, const MapState& state, const VolumeRecord& volume);
/// Returns a retry hint while storage servers can confirm `name` for its former volume.
Result<void> check_name_released(const ControllerState& controller, std::string_view name);
/// Erases the records of the releases that the storage servers know.
Task<void> erase_released_names(ControllerState& controller);

}  // namespace evac
