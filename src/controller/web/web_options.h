#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace evac {

struct WebOptions {
  /// Empty if the controller has no HTTP listener.
  std::string listen_address;
  /// Without TLS: the names that the Host header may have besides an IP address and localhost.
  std::vector<std::string> host_names;
  std::string controller_name;
  std::string controller_address;
  /// Absent without TLS.
  std::optional<WallTime> certificate_expiry_time;
};

}  // namespace evac
