#pragma once

#include "client/volume_client.h"

namespace evac {

/// Keeps the secondaries in the cluster of `client` up to date. Every gateway runs it, and the
/// first one that finds a new snapshot pulls it.
Task<void> run_mirrors(VolumeClient& client);

}  // namespace evac
