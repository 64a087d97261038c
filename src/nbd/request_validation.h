#pragma once

#include "nbd/transmission.h"
#include "nbd/wire_format.h"

namespace evac::nbd {

/// Checks the command, flags, range and alignment of a request. The error code selects the error
/// number that the protocol prescribes.
Result<void> validate_request(const Request& request, const Volume& volume,
                              const SessionFeatures& features);

ErrorNumber to_error_number(ErrorCode code);

}  // namespace evac::nbd
