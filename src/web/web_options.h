#pragma once

#include <string>
#include <vector>

namespace evac {

struct WebOptions {
  /// Empty if the controller has no HTTP listener.
  std::string listen_address;
  /// Without TLS: the names that the Host header may have besides an IP address and localhost.
  std::vector<std::string> host_names;
  std::string controller_name;
  std::string controller_address;
};

}  // namespace evac
