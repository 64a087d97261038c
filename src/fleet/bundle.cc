#include "fleet/bundle.h"

#include <nlohmann/json.hpp>

#include "config/credentials.h"
#include "config/installed_revocations.h"
#include "config/json_depth.h"
#include "config/map_key_file.h"
#include "roles/role_config.h"

namespace evac {
namespace {

using nlohmann::json;

constexpr int kBundleFormat = 1;

}  // namespace

std::vector<CredentialPath> list_credential_paths(std::string_view role) {
  std::vector<CredentialPath> paths = {{std::string(kInstalledRevocationsName), true}};
  if (role == kControllerRole) {
    paths.push_back({std::filesystem::path(kEtcdCredentialsName) / kMapKeyFileName, true});
  }
  for (const std::string_view directory : {std::string_view(), kEtcdCredentialsName}) {
    if (!directory.empty() && role != kControllerRole) continue;
    const TlsFiles files = get_credential_files(directory);
    paths.insert(paths.end(),
                 {{files.authority_certificate}, {files.certificate}, {files.private_key}});
  }
  return paths;
}

std::string format_bundle(const Bundle& bundle) {
  json document = {{"format", kBundleFormat}, {"name", bundle.machine_name}, {"host", bundle.host}};
  for (const auto& [name, role] : bundle.roles) {
    document["roles"][name] = {{"configuration", role.configuration},
                               {"credentials", role.credentials}};
  }
  return document.dump(2) + "\n";
}

Result<Bundle> parse_bundle(std::string_view text) try {
  EVAC_TRY(check_json_depth(text));
  const json document = json::parse(text);
  if (document.at("format") != kBundleFormat) {
    return make_error(ErrorCode::invalid_argument, "the bundle has format={:.20}, expected {}",
                      document.at("format").dump(), kBundleFormat);
  }
  Bundle bundle{document.at("name"), document.at("host")};
  for (const char* name : kServerRoles) {
    if (!document.at("roles").contains(name)) continue;
    const json& role = document.at("roles").at(name);
    bundle.roles[name].configuration = role.at("configuration");
    for (const auto& [path, is_optional] : list_credential_paths(name)) {
      if (is_optional && !role.at("credentials").contains(path)) continue;
      bundle.roles[name].credentials[path] = role.at("credentials").at(path);
    }
  }
  if (!bundle.roles.empty()) return bundle;
  return make_error(ErrorCode::invalid_argument, "the bundle has no role");
} catch (const json::exception& error) {
  // The message of a parse error quotes the input, which can be a private key.
  return make_error(ErrorCode::invalid_argument,
                    "expected a complete bundle of `evac fleet prepare`; JSON error id={}",
                    error.id);
}

}  // namespace evac
