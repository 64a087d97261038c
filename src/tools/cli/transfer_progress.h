#pragma once

#include "client/volume_transfer.h"

namespace evac {

/// Returns a callback that prints on stderr how far a transfer has come: several times a second on
/// a terminal, and otherwise every five seconds. A transfer that ends within a second is silent.
TransferProgress make_progress_printer(std::string label);

}  // namespace evac
