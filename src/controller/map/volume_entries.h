#pragma once

#include <functional>

#include "map/map_state.h"

namespace evac {

/// Leaves room for one condition on the volume's record and one more guarded key.
inline constexpr size_t kPagesPerTransaction = Transaction::kMaximumSize - 2;

bool has_all_entries(const MapState& state, const VolumeRecord& volume);
/// Adds to `transaction` as many as fit of the entries that `volume` lacks for its size.
Result<void> add_missing_entries(const MapState& state, const VolumeRecord& volume,
                                 Transaction& transaction,
                                 const std::function<Result<ExtentEntry>(ExtentId)>& make_entry);

}  // namespace evac
