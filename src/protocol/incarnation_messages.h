#pragma once

#include "map/incarnation.h"
#include "protocol/method.h"

namespace evac {

/// Replaces the disk's incarnation in the map with `next`, if it is still `previous` and
/// `shard_instance` has registered the disk.
struct RenewIncarnationRequest {
  static constexpr Method kMethod = Method::renew_incarnation;
  struct Response {
    /// It equals `next` once the renewal is committed.
    Incarnation recorded;
  };

  DiskId disk = DiskId::none;
  Uuid disk_uuid;
  Uuid shard_instance;
  Incarnation previous;
  Incarnation next;
  /// The response follows the commit. Otherwise it is immediate, and the commit can be omitted.
  bool is_urgent = false;
};

}  // namespace evac
