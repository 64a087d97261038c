#pragma once

#include "disk/engine/block_reader.h"
#include "disk/engine/cache_flusher.h"

namespace evac::store {

/// Decides where a disk destages its logged blocks.
class SpillPolicy {
 public:
  SpillPolicy(const Layout& /*layout*/, IoScheduler& /*scheduler*/, Metadata& /*metadata*/,
              BlockReader& /*reader*/, CacheFlusher& /*flusher*/) {}

  /// `keys` are the data blocks of one destaging round, sorted. They get their slots from
  /// Metadata::find_slot with the result, in that order.
  Placement select_placement(std::span<const BlockKey> /*keys*/) { return Placement::clustered; }
};

}  // namespace evac::store
