#include "config/installed_revocations.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <set>
#include <sstream>

#include "config/certificate_directory.h"
#include "config/text_file.h"
#include "net/tls/certificate_summary.h"

namespace evac {

Result<std::vector<std::string>> read_installed_revocations(
    const std::filesystem::path& credential_directory) {
  constexpr size_t kMaximumFileSize = 16U << 20U;
  const std::filesystem::path path = credential_directory / kInstalledRevocationsName;
  std::vector<std::string> serials;
  const Result<std::string> text = read_text_file(path, kMaximumFileSize);
  if (!text && text.error().code == ErrorCode::not_found) return serials;
  std::istringstream lines(EVAC_TRY(text));
  for (std::string serial; lines >> serial;) {
    if (!is_valid_serial(serials.emplace_back(boost::to_upper_copy(serial)))) {
      return make_error(ErrorCode::invalid_argument,
                        "path={} has '{:.64}', expected a hexadecimal serial number", path.string(),
                        serial);
    }
  }
  return serials;
}

std::string format_recorded_revocations(const std::filesystem::path& certificate_directory) {
  std::set<std::string> serials;
  std::error_code absence;
  for (const std::filesystem::path& path :
       std::filesystem::directory_iterator(certificate_directory / kRevokedSerialsName, absence)) {
    if (is_valid_serial(path.filename().string())) serials.insert(path.filename());
  }
  return serials.empty() ? "" : fmt::format("{}\n", fmt::join(serials, "\n"));
}

Result<void> install_revocations(const std::filesystem::path& certificate_directory,
                                 const std::filesystem::path& credential_directory) {
  const std::string text = format_recorded_revocations(certificate_directory);
  if (text.empty()) return {};
  return write_text_file(credential_directory / kInstalledRevocationsName, text);
}

}  // namespace evac
