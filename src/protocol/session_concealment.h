#pragma once

#include "map/volume_record.h"
#include "net/network.h"

/// A token or an activation id authorizes whoever presents it, so a restricted certificate learns
/// only those of its own sessions; see "Sessions of other certificates" in docs/design/takeover.md.
namespace evac {

/// Returns `volume` as `receiver` may see it. A concealed id keeps a few bits, so that equal ids
/// stay equal.
VolumeRecord conceal_sessions(VolumeRecord volume, const std::optional<PeerIdentity>& receiver);

/// Restores the concealed ids of the owner's tokens that match `token` or its predecessors.
VolumeRecord reveal_token(VolumeRecord volume, const SessionToken& token);

}  // namespace evac
