#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

/// The revoked serial numbers that are installed with a server's credentials. They outlast the loss
/// or rollback of every data directory; see docs/operations/certificates.md.
namespace evac {

/// In a credential directory. Each line has one serial number in hexadecimal.
inline constexpr std::string_view kInstalledRevocationsName = "revoked-serials.txt";

/// Returns nothing if the file is missing.
Result<std::vector<std::string>> read_installed_revocations(
    const std::filesystem::path& credential_directory);
/// Returns the file's text for the revocations that `certificate_directory` records.
std::string format_recorded_revocations(const std::filesystem::path& certificate_directory);
/// Writes that text, unless it is empty.
Result<void> install_revocations(const std::filesystem::path& certificate_directory,
                                 const std::filesystem::path& credential_directory);

}  // namespace evac
