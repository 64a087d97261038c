#include "config/map_key_file.h"

#include <unistd.h>

#include <boost/algorithm/hex.hpp>
#include <sstream>

#include "config/certificate_directory.h"
#include "config/text_file.h"

namespace evac {
namespace {

constexpr size_t kMaximumMapKeyFileSize = 1U << 20U;

void add_other_key(MapKeys& keys, const std::string& key) {
  if (key != keys.current && std::ranges::count(keys.others, key) == 0) keys.others.push_back(key);
}

void add_other_keys(MapKeys& keys, const MapKeys& added) {
  if (added.current) add_other_key(keys, *added.current);
  for (const std::string& key : added.others) add_other_key(keys, key);
}

Result<void> write_map_keys(const std::filesystem::path& directory, const MapKeys& keys) {
  std::string text;
  if (keys.current) text = fmt::format("encrypt {}\n", boost::algorithm::hex(*keys.current));
  for (const std::string& key : keys.others) {
    text += fmt::format("decrypt {}\n", boost::algorithm::hex(key));
  }
  return text.empty() ? Result<void>() : write_text_file(directory / kMapKeyFileName, text);
}

}  // namespace

Result<MapKeys> read_map_keys(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kMapKeyFileName;
  MapKeys keys;
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) return keys;
  std::istringstream words(EVAC_TRY(read_text_file(path, kMaximumMapKeyFileSize)));
  for (std::string use; words >> use;) {
    std::string digits;
    words >> digits;
    if ((use != "encrypt" && use != "decrypt") || digits.size() != 2 * kMapKeySize ||
        digits.find_first_not_of("0123456789ABCDEFabcdef") != std::string::npos) {
      return make_error(ErrorCode::invalid_argument,
                        "{}: each line must be `encrypt` or `decrypt`, and {} hexadecimal digits",
                        path.string(), 2 * kMapKeySize);
    }
    const std::string key = boost::algorithm::unhex(digits);
    if (use == "encrypt" && !keys.current) keys.current = key;
    add_other_key(keys, key);
  }
  return keys;
}

Result<void> create_map_keys(const std::filesystem::path& directory,
                             const std::optional<std::filesystem::path>& former_directory) {
  std::string key(kMapKeySize, '\0');
  EVAC_CHECK(::getentropy(key.data(), key.size()) == 0);
  MapKeys keys{key};
  if (former_directory) add_other_keys(keys, EVAC_TRY(read_map_keys(*former_directory)));
  return write_map_keys(directory, keys);
}

Result<void> install_map_keys(const std::filesystem::path& certificate_directory,
                              const std::filesystem::path& former_directory,
                              const std::filesystem::path& etcd_credential_directory) {
  MapKeys keys = EVAC_TRY(read_map_keys(certificate_directory / kAuthoritiesName));
  add_other_keys(keys, EVAC_TRY(read_map_keys(certificate_directory / kOtherAuthoritiesName)));
  // The installation also repairs a damaged file.
  add_other_keys(keys, read_map_keys(former_directory).value_or(MapKeys()));
  return write_map_keys(etcd_credential_directory, keys);
}

Result<void> introduce_map_key(
    const std::filesystem::path& certificate_directory,
    const std::vector<std::filesystem::path>& etcd_credential_directories) {
  const std::filesystem::path authorities = certificate_directory / kAuthoritiesName;
  // The new authorities of a rotation would lack the key, and retiring the former ones would lose
  // it.
  if (std::error_code error;
      !std::filesystem::exists(authorities, error) ||
      std::filesystem::exists(certificate_directory / kOtherAuthoritiesName, error)) {
    return {};
  }
  const MapKeys keys = EVAC_TRY(read_map_keys(authorities));
  std::vector<std::filesystem::path> keyless_directories;
  for (const std::filesystem::path& directory : etcd_credential_directories) {
    const MapKeys installed = EVAC_TRY(read_map_keys(directory));
    if (installed == MapKeys()) {
      keyless_directories.push_back(directory);
    } else if (installed != keys) {
      return {};
    }
  }
  if (keys == MapKeys()) EVAC_TRY(create_map_keys(authorities, std::nullopt));
  for (const std::filesystem::path& directory : keyless_directories) {
    EVAC_TRY(install_map_keys(certificate_directory, directory, directory));
  }
  return {};
}

}  // namespace evac
