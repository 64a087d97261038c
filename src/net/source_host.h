#pragma once

#include <string>

#include "runtime/task.h"

namespace evac {

/// Returns the numeric address from which this host would connect to `address`, or an empty string
/// if there is no route. Sends nothing to `address`.
Task<std::string> look_up_source_host(std::string address);

}  // namespace evac
