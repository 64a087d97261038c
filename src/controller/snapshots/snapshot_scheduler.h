#pragma once

#include "controller/controller_state.h"

namespace evac {

/// A duty of the leader. It runs the snapshot policies, deletes expired snapshots, finishes
/// interrupted deletions, and has the disks store the cluster time.
Task<void> schedule_snapshots(ControllerState& controller);

}  // namespace evac
