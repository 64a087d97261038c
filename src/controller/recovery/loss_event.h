#pragma once

#include "map/map_keys.h"
#include "map/records.h"

namespace evac {

/// Returns the event that records the byte ranges of an extent whose loss an operator has accepted.
KeyValue encode_loss_event(const ClusterRecord& cluster, const VolumeRecord& volume,
                           uint32_t extent_index);

/// Returns the refusal of a loss for which `disk`, which is absent but not failed, can have data.
std::unexpected<Error> make_absent_disk_error(const DiskRecord& disk);

}  // namespace evac
