#pragma once

#include <filesystem>
#include <optional>

#include "base/result.h"

/// The layout of a certificate directory.
namespace evac {

/// Holds the authorities that sign.
inline constexpr std::string_view kAuthoritiesName = "authority";
/// During a rotation, holds the authorities that are trusted but do not sign.
inline constexpr std::string_view kOtherAuthoritiesName = ".other-authority";
/// etcd admits every certificate of its authority, so it has one of its own.
inline constexpr std::string_view kEtcdAuthorityName = "etcd";
inline constexpr std::string_view kClusterAuthorityName = "cluster";
/// Holds NAME/SERIAL.pem for each certificate, so that it can be revoked after its renewal.
inline constexpr std::string_view kIssuedCertificatesName = ".issued";
/// Holds an empty file for each revoked serial number.
inline constexpr std::string_view kRevokedSerialsName = ".revoked";

/// Creates the authorities of the cluster and of etcd in `directory`, with a new key for the map
/// and the map keys of the authorities in `former_directory`.
Result<void> create_authorities(const std::filesystem::path& directory,
                                const std::optional<std::filesystem::path>& former_directory);

}  // namespace evac
