#pragma once

#include <filesystem>

#include "tools/cli/command.h"

namespace evac {

/// Returns `directory`, or if it is empty the certificate directory of the selected cluster.
Result<std::filesystem::path> select_certificate_directory(Invocation& invocation,
                                                           const std::string& directory);

/// Adds `evac certificates list` and `revoke`.
void register_revocation_commands(Command certificates_group);
/// Adds `evac certificates renew` and `rotate`.
void register_renewal_commands(Command certificates_group);

inline OptionSpecification make_certificate_directory_option() {
  return {"--directory", "DIR", "Holds the authority (default: that of the selected cluster)"};
}

}  // namespace evac
