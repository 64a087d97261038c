#pragma once

#include <string>

#include "runtime/task.h"

namespace evac {

/// Returns the numeric address from which this host would connect to `address`, or an empty string
/// if there is no route. Sends nothing to `address`.
Task<std::string> look_up_source_host(std::string address);

/// Returns a hash of /etc/machine-id, which is confidential, or 0 if that is missing or empty.
uint64_t read_machine_id();

}  // namespace evac
