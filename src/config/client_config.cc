#include "config/client_config.h"

#include "config/config_table.h"

namespace evac {

Result<ClientConfig> load_client_config(const std::filesystem::path& path) {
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
  EVAC_TRY(table->finish());
  return config;
}

}  // namespace evac
