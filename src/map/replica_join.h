#pragma once

#include "base/ids.h"

namespace evac {

/// The start of one disk's uninterrupted membership in one extent. It has the default value if no
/// transition has added the disk, or a rebuild of the map has kept whatever copy the disk holds.
struct ReplicaJoin {
  bool operator==(const ReplicaJoin&) const = default;

  Epoch epoch = Epoch::none;
  /// A map revision shortly before that epoch, if known.
  Revision revision = Revision::none;
};

}  // namespace evac
