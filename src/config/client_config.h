#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace evac {

/// Name of the client configuration inside a local cluster directory.
inline constexpr std::string_view kClientConfigName = "client.toml";

/// How to reach a cluster; see docs/configuration.md. Addresses have the form "host:port".
struct ClientConfig {
  /// Never empty.
  std::vector<std::string> controllers;
  std::vector<std::string> gateways;
};

/// `path` is a local cluster directory or a client configuration file.
Result<ClientConfig> load_client_config(const std::filesystem::path& path);

}  // namespace evac
