#pragma once

#include <string>
#include <vector>

#include "config/client_config.h"

namespace evac {

/// No TLS URI suits every NBD program: qemu has no `nbds` scheme, and fio refuses paths in a URI.
enum class NbdProgram : uint8_t { libnbd, qemu, fio, qemu_system };

/// Returns the arguments that name the volume to `program`. Without TLS, that is one URI.
/// Warns on stderr if fio would not find the credentials of `config`.
std::vector<std::string> make_nbd_arguments(const ClientConfig& config, size_t gateway_index,
                                            const std::string& volume_name, NbdProgram program);

}  // namespace evac
