#pragma once

#include <string>
#include <vector>

#include "config/client_config.h"
#include "tools/cli/command.h"

namespace evac {

/// No TLS URI suits every NBD program: qemu has no `nbds` scheme, and fio refuses paths in a URI.
enum class NbdProgram : uint8_t { libnbd, qemu, fio, qemu_system, libvirt };

/// Returns the arguments that name the volume to `program`. Without TLS, that is one URI.
/// Warns on stderr if fio would not find the credentials of `config`.
std::vector<std::string> make_nbd_arguments(const ClientConfig& config, size_t gateway_index,
                                            const std::string& volume_name, NbdProgram program);

Result<void> check_gateway_index(const ClientConfig& config, size_t gateway_index);

inline OptionSpecification make_program_option() {
  return {"--program", "NAME",
          "The form for libnbd (default), qemu (its tools), qemu-system, libvirt or fio"};
}
inline Result<NbdProgram> parse_nbd_program(std::string_view text) {
  return make_enumeration_parser<NbdProgram>({"libnbd", "qemu", "fio", "qemu-system", "libvirt"})(
      text);
}

}  // namespace evac
