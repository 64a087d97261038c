#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "protocol/cluster_network.h"

namespace evac {

/// Name of the client configuration inside a local cluster directory.
inline constexpr std::string_view kClientConfigName = "client.toml";

/// How to reach a cluster; see docs/reference/configuration.md. Addresses have the form
/// "host:port".
struct ClientConfig {
  /// Never empty.
  std::vector<std::string> controllers;
  std::vector<std::string> gateways;
  /// The credential directory; empty without TLS.
  std::filesystem::path certificates;
  /// Holds the loaded `certificates`.
  TransportSecurity security;
};

/// `path` is a local cluster directory or a client configuration file.
Result<ClientConfig> load_client_config(const std::filesystem::path& path);
/// Like load_client_config, but leaves `security` unset, so the credentials need not exist.
Result<ClientConfig> parse_client_config(const std::filesystem::path& path);

/// With TLS, the URI names the credential directory in the form that libnbd defines.
std::string format_nbd_uri(const ClientConfig& config, size_t gateway_index,
                           std::string_view volume_name);

/// Returns the content of a client configuration file.
std::string format_client_config(const ClientConfig& config);

}  // namespace evac
