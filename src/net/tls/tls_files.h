#pragma once

#include <filesystem>

namespace evac {

/// The role in the certificate of an etcd member.
inline constexpr const char* kEtcdRole = "etcd";

/// The PEM files of one TLS endpoint.
struct TlsFiles {
  /// The only certificate authorities that the endpoint trusts: two during a rotation.
  std::filesystem::path authority_certificate;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

}  // namespace evac
