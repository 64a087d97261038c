#include "config/client_config.h"

#include <sys/stat.h>
#include <unistd.h>

#include "config/config_table.h"
#include "config/credentials.h"

namespace evac {
namespace {

/// Encodes all but '/' and the unreserved characters of RFC 3986.
std::string encode_uri_component(std::string_view text) {
  std::string encoded;
  for (const char letter : text) {
    const auto byte = static_cast<unsigned char>(letter);
    if (std::isalnum(byte) != 0 || std::string_view("-._~/@").contains(letter)) {
      encoded += letter;
    } else {
      encoded += fmt::format("%{:02X}", byte);
    }
  }
  return encoded;
}

bool is_own_directory(const std::filesystem::path& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
         status.st_uid == ::geteuid();
}

}  // namespace

Result<ClientConfig> parse_client_config(const std::filesystem::path& path) {
  std::error_code ignored_error;
  const bool is_directory = std::filesystem::is_directory(path, ignored_error);
  Result<ConfigTable> table =
      ConfigTable::load_file(is_directory ? path / kClientConfigName : path);
  if (!table && table.error().code == ErrorCode::not_found) {
    return make_error(ErrorCode::not_found,
                      "no cluster at {}: expected a directory created by `evac cluster up` or a "
                      "client configuration file",
                      path.string());
  }
  if (!table) return std::unexpected(table.error());
  ClientConfig config;
  table->require_key("controllers");
  table->read_list("controllers", config.controllers, parse_address_text);
  table->read_list("gateways", config.gateways, parse_address_text);
  table->read_path("certificates", config.certificates);
  EVAC_TRY(table->finish());
  return config;
}

Result<ClientConfig> load_client_config(const std::filesystem::path& path) {
  ClientConfig config = EVAC_TRY(parse_client_config(path));
  config.security.tls = EVAC_TRY(load_credentials(config.certificates));
  // Root may also use the local cluster of another user.
  if (!config.security.tls && is_own_directory(path)) {
    config.security.admission = Admission::same_user;
  }
  return config;
}

std::string format_nbd_uri(const ClientConfig& config, size_t gateway_index,
                           std::string_view volume_name) {
  const std::string location =
      fmt::format("{}/{}", config.gateways.at(gateway_index), encode_uri_component(volume_name));
  if (config.certificates.empty()) return "nbd://" + location;
  return fmt::format("nbds://{}?tls-certificates={}", location,
                     encode_uri_component(config.certificates.string()));
}

std::string format_client_config(const ClientConfig& config) {
  std::string text = fmt::format("controllers = {}\ngateways = {}\n",
                                 quote_toml(config.controllers), quote_toml(config.gateways));
  if (config.certificates.empty()) return text;
  return text + fmt::format("certificates = {}\n", quote_toml(config.certificates.string()));
}

}  // namespace evac
