#pragma once

#include <cstddef>

#include "protocol/method.h"

namespace evac {

/// Switches the cluster to the controller's format, after which older programs are refused. It is a
/// retry hint while a process is known to be older, or a disk's server does not run.
struct FinishUpgradeRequest {
  static constexpr Method kMethod = Method::finish_upgrade;
  static constexpr size_t kPositionalFieldCount = 0;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 1;

    uint8_t format_version = 0;
  };
};

}  // namespace evac
