#pragma once

#include "tools/cli/cluster_session.h"

namespace evac {

/// `evac disk remove`: removes the disks from the map, erases the drained plaintext ones, and says
/// on which readable data remains. Repeating it resumes an erasure.
Result<void> remove_disks(Invocation& invocation, ClusterSession& session,
                          const std::vector<std::string>& ids);

}  // namespace evac
