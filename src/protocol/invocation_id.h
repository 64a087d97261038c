#pragma once

#include "base/codec.h"

/// An invocation id is a random number that all requests of one run of a command share. It is the
/// last tagged field of a request of any type, with an index that no structure has.
namespace evac {

void append_invocation_id(Encoder& request, uint64_t invocation_id);
/// Removes the id from the end of a request's `body`. Returns 0 if there is none.
uint64_t take_invocation_id(std::string_view& body);

}  // namespace evac
