#pragma once

#include <array>

#include "cli/command.h"

/// Each *_command.cc file defines one registrar.
namespace evac {

void register_volume_commands(Command root);

/// In the order of `evac --help`.
inline constexpr std::array kCommandRegistrars = {
    register_volume_commands,
};

}  // namespace evac
