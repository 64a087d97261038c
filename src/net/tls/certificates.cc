#include "net/tls/certificates.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/file_descriptor.h"
#include "net/tls/tls_stream.h"

namespace evac {
namespace {

using Bio = OpensslPointer<BIO, BIO_free>;
using Certificate = OpensslPointer<X509, X509_free>;
using Path = std::filesystem::path;

constexpr Duration kAuthorityLifetime = 20 * 365 * 24h;
/// Certificates are backdated, so that a host with a slow clock accepts them.
constexpr Duration kClockTolerance = 24h;

struct Credentials {
  Certificate certificate;
  OpensslPointer<EVP_PKEY, EVP_PKEY_free> key;
};

Path add_suffix(Path stem, std::string_view suffix) { return stem.concat(suffix); }

Result<void> add_subject_field(X509* certificate, int field, std::string_view label,
                               const std::string& value) {
  const auto* bytes = reinterpret_cast<const unsigned char*>(value.data());
  if (X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field, MBSTRING_UTF8, bytes,
                                 static_cast<int>(value.size()), -1, 0) == 1) {
    return {};
  }
  return make_openssl_error(ErrorCode::invalid_argument,
                            fmt::format("invalid certificate {}='{}'", label, value));
}

/// Returns a new key and its certificate, which still lacks extensions and a signature.
Result<Credentials> create_credentials(const PeerIdentity& identity, Duration lifetime) {
  Credentials result;
  result.certificate.reset(X509_new());
  result.key.reset(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  X509* certificate = result.certificate.get();
  uint64_t serial = 0;
  EVAC_CHECK(certificate != nullptr && result.key != nullptr &&
             RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1);
  X509_set_version(certificate, X509_VERSION_3);
  X509_set_pubkey(certificate, result.key.get());
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial);
  X509_gmtime_adj(X509_getm_notBefore(certificate), -kClockTolerance / 1s);
  X509_gmtime_adj(X509_getm_notAfter(certificate), lifetime / 1s);
  EVAC_TRY(add_subject_field(certificate, NID_organizationalUnitName, "role", identity.role));
  EVAC_TRY(add_subject_field(certificate, NID_commonName, "name", identity.name));
  for (const std::string& volume : identity.volumes) {
    EVAC_TRY(add_subject_field(certificate, NID_description, "volume", volume));
  }
  if (!identity.volume_prefix.empty()) {
    EVAC_TRY(
        add_subject_field(certificate, NID_businessCategory, "prefix", identity.volume_prefix));
  }
  if (identity.quota_bytes > 0) {
    EVAC_TRY(
        add_subject_field(certificate, NID_title, "quota", std::to_string(identity.quota_bytes)));
  }
  return result;
}

Result<void> sign_certificate(X509* certificate, const Credentials& issuer,
                              std::vector<std::pair<int, std::string>> extensions) {
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get()));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid:always");
  for (const auto& [field, value] : extensions) {
    const OpensslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, field, value.c_str()));
    if (!extension || X509_add_ext(certificate, extension.get(), -1) != 1) {
      return make_openssl_error(ErrorCode::invalid_argument, "cannot add extension " + value);
    }
  }
  if (X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0) return {};
  return make_openssl_error(ErrorCode::invalid_argument, "cannot sign the certificate");
}

Result<std::string> format_alternative_names(const std::vector<std::string>& hosts) {
  std::string names;
  for (const std::string& host : hosts) {
    const OpensslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> ip(a2i_IPADDRESS(host.c_str()));
    const auto is_name_character = [](unsigned char character) {
      return std::isalnum(character) != 0 || character == '.' || character == '-';
    };
    if (!ip && (host.empty() || !std::ranges::all_of(host, is_name_character))) {
      return make_error(ErrorCode::invalid_argument,
                        "host='{}' is neither an IP address nor a DNS name", host);
    }
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", ip ? "IP" : "DNS", host);
  }
  return names;
}

template <typename WritePem>
Result<void> write_new_file(const Path& path, mode_t mode, WritePem write_pem) {
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (file.is_valid()) {
    const Bio bio(BIO_new_fd(file.get(), BIO_NOCLOSE));
    if (write_pem(bio.get()) == 1 && ::fsync(file.get()) == 0) return {};
  }
  const int error_number = errno;
  ERR_clear_error();
  if (file.is_valid()) ::unlink(path.c_str());
  return make_system_error(error_number == EEXIST ? ErrorCode::already_exists : ErrorCode::io_error,
                           "cannot write " + path.string(), error_number);
}

Result<void> write_credentials(const Credentials& credentials, const Path& stem) {
  std::error_code ignored;  // Opening the first file reports the cause.
  if (std::filesystem::create_directories(stem.parent_path(), ignored)) {
    ::chmod(stem.parent_path().c_str(), S_IRWXU);
  }
  EVAC_TRY(write_new_file(add_suffix(stem, ".key"), 0600, [&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, credentials.key.get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  }));
  Result<void> status = write_new_file(add_suffix(stem, ".crt"), 0644, [&](BIO* bio) {
    return PEM_write_bio_X509(bio, credentials.certificate.get());
  });
  if (!status) std::filesystem::remove(add_suffix(stem, ".key"), ignored);
  return status;
}

/// Returns null on an error, which stays in OpenSSL's queue.
Certificate load_certificate(const Path& path) {
  const Bio file(BIO_new_file(path.c_str(), "r"));
  return Certificate(file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr);
}

std::vector<std::string> list_hosts(const X509& certificate) {
  const OpensslPointer<GENERAL_NAMES, GENERAL_NAMES_free> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)));
  std::vector<std::string> hosts;
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    int type = 0;
    const auto* value = static_cast<const ASN1_STRING*>(
        GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), index), &type));
    if (type != GEN_DNS && type != GEN_IPADD) continue;
    const std::string bytes(reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
                            ASN1_STRING_length(value));
    std::array<char, INET6_ADDRSTRLEN> text{};
    if (type == GEN_DNS) {
      hosts.push_back(bytes);
    } else if (bytes.size() == sizeof(in_addr) || bytes.size() == sizeof(in6_addr)) {
      const int family = bytes.size() == sizeof(in_addr) ? AF_INET : AF_INET6;
      hosts.emplace_back(::inet_ntop(family, bytes.data(), text.data(), text.size()));
    }
  }
  return hosts;
}

Result<Credentials> read_authority(const Path& directory) {
  Credentials authority{load_certificate(directory / "ca.crt")};
  if (const Bio file(BIO_new_file((directory / "ca.key").c_str(), "r")); file) {
    authority.key.reset(PEM_read_bio_PrivateKey(file.get(), nullptr, nullptr, nullptr));
  }
  if (authority.certificate && authority.key &&
      X509_check_private_key(authority.certificate.get(), authority.key.get()) == 1) {
    return authority;
  }
  return make_openssl_error(ErrorCode::invalid_argument,
                            "cannot use ca.crt and ca.key in " + directory.string());
}

}  // namespace

Result<IssuedCertificate> read_certificate(const Path& path) {
  const Certificate certificate = load_certificate(path);
  if (!certificate) {
    return make_openssl_error(ErrorCode::invalid_argument,
                              "cannot read a certificate from " + path.string());
  }
  // A Duration overflows at 292 years.
  constexpr int kMaximumDays = 200 * 365;
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, X509_get0_notBefore(certificate.get()),
                 X509_get0_notAfter(certificate.get()));
  return IssuedCertificate{
      {read_identity(*certificate), list_hosts(*certificate),
       std::clamp(days, 0, kMaximumDays) * 24h + seconds * 1s - kClockTolerance},
      summarize_certificate(*certificate)};
}

bool is_trusted_peer_certificate(const Path& path, const Path& authorities_path) {
  const Certificate certificate = load_certificate(path);
  const OpensslPointer<X509_STORE, X509_STORE_free> store(X509_STORE_new());
  const OpensslPointer<X509_STORE_CTX, X509_STORE_CTX_free> context(X509_STORE_CTX_new());
  const bool is_trusted =
      certificate && store && context && X509_check_ca(certificate.get()) == 0 &&
      X509_STORE_load_file(store.get(), authorities_path.c_str()) == 1 &&
      X509_STORE_set_flags(store.get(), X509_V_FLAG_NO_CHECK_TIME) == 1 &&
      X509_STORE_CTX_init(context.get(), store.get(), certificate.get(), nullptr) == 1 &&
      X509_verify_cert(context.get()) == 1;
  ERR_clear_error();
  return is_trusted;
}

bool is_issued_by(const Path& path, const Path& authority_directory) {
  const Certificate certificate = load_certificate(path);
  const Certificate authority = load_certificate(authority_directory / "ca.crt");
  const bool is_issued = certificate && authority &&
                         X509_verify(certificate.get(), X509_get0_pubkey(authority.get())) == 1;
  ERR_clear_error();
  return is_issued;
}

Result<void> create_certificate_authority(const Path& directory) {
  // Some TLS libraries tell the authorities of a bundle apart only by their subjects.
  uint32_t suffix = 0;
  EVAC_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&suffix), sizeof suffix) == 1);
  const Credentials authority = EVAC_TRY(create_credentials(
      {"authority", fmt::format("evacstore-{:08x}", suffix)}, kAuthorityLifetime));
  EVAC_TRY(sign_certificate(authority.certificate.get(), authority,
                            {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                             {NID_key_usage, "critical,keyCertSign,cRLSign"}}));
  return write_credentials(authority, directory / "ca");
}

Result<TlsFiles> issue_certificate(const Path& authority_directory,
                                   const CertificateRequest& request, const Path& output_stem) {
  const Credentials authority = EVAC_TRY(read_authority(authority_directory));
  const Credentials issued = EVAC_TRY(create_credentials(request.identity, request.lifetime));
  std::vector<std::pair<int, std::string>> extensions = {
      {NID_basic_constraints, "critical,CA:FALSE"},
      // If this were critical, qemu would demand keyEncipherment, which ECDSA keys must not have.
      {NID_key_usage, "digitalSignature"},
      {NID_ext_key_usage, request.is_server ? "serverAuth,clientAuth" : "clientAuth"}};
  const std::string names = EVAC_TRY(format_alternative_names(request.hosts));
  if (!names.empty()) extensions.emplace_back(NID_subject_alt_name, names);
  EVAC_TRY(sign_certificate(issued.certificate.get(), authority, std::move(extensions)));
  EVAC_TRY(write_credentials(issued, output_stem));
  return TlsFiles{authority_directory / "ca.crt", add_suffix(output_stem, ".crt"),
                  add_suffix(output_stem, ".key")};
}

}  // namespace evac
