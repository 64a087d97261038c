#pragma once

#include "tools/cli/cluster_session.h"

namespace evac {

/// `evac disk remove`: removes the disks from the map, erases the drained plaintext ones, and says
/// on which readable data remains. Repeating it resumes an erasure. `is_forced` gives up the writes
/// of absent disks in their write logs.
Result<void> remove_disks(Invocation& invocation, ClusterSession& session,
                          const std::vector<std::string>& ids, bool is_forced);

}  // namespace evac
