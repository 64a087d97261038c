#pragma once

#include <set>

#include "map/volume_record.h"
#include "protocol/controller_client.h"

namespace evac {

/// Keeps one hold on the snapshots of a volume that a series of incremental transfers needs.
class SnapshotHolder {
 public:
  /// `volume` has the details of its snapshots.
  SnapshotHolder(ControllerClient& controllers, const VolumeRecord& volume, std::string hold);

  /// Moves the hold to `snapshot`. `base` keeps it if it has it, and all others lose it first, so
  /// at most two have it at any time.
  Task<Result<void>> hold_only(Uuid snapshot, Uuid base);
  Task<Result<void>> release_all();

 private:
  Task<Result<void>> change_hold(Uuid snapshot, bool is_release);

  ControllerClient& controllers_;
  VolumeId volume_;
  std::string hold_;
  std::set<Uuid> held_snapshots_;
};

}  // namespace evac
