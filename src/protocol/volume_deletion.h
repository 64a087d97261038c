#pragma once

#include "map/volume_record.h"
#include "protocol/controller_client.h"

namespace evac {

struct DeletionOptions {
  /// See DeleteVolumeRequest.
  bool is_forced = false;
  bool is_purge = false;
  Duration timeout{};
};

/// Deletes the volume whose lookup has returned `volume`. A request that arrives after this call
/// has failed can end the volume's sessions, but deletes no write that was sent since.
Task<Result<void>> request_deletion(ControllerClient& controllers, VolumeRecord volume,
                                    DeletionOptions options);

}  // namespace evac
