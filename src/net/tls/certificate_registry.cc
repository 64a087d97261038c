#include "net/tls/certificate_registry.h"

#include <sys/socket.h>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/log.h"
#include "runtime/runtime.h"

namespace evac {

void CertificateRegistry::revoke_serials(std::span<const std::string> serials) {
  const std::lock_guard lock(mutex_);
  uint64_t digest = revocation_digest_;
  for (const std::string& serial : serials) {
    // The low half counts the serials, so no addition leaves the digest unchanged.
    if (revoked_serials_.insert(serial).second) {
      digest += (uint64_t{compute_crc32c(to_bytes(serial))} << 32U) + 1;
    }
  }
  if (digest == revocation_digest_) return;
  for (Connection& connection : connections_) {
    const CertificateSummary& certificate = connection.certificate;
    if (connection.socket < 0 || !revoked_serials_.contains(certificate.serial)) continue;
    ::shutdown(std::exchange(connection.socket, -1), SHUT_RDWR);
    log_message(LogLevel::info,
                "closing the connection of a revoked certificate: name={} serial={}",
                certificate.name, certificate.serial);
  }
  revocation_digest_ = digest;
}

bool CertificateRegistry::is_revoked(const std::string& serial) const {
  const std::lock_guard lock(mutex_);
  return revoked_serials_.contains(serial);
}

std::vector<std::string> CertificateRegistry::list_revoked_serials() const {
  const std::lock_guard lock(mutex_);
  return {revoked_serials_.begin(), revoked_serials_.end()};
}

Task<void> CertificateRegistry::wait_for_current_list() const {
  constexpr Duration kMaximumPollInterval = 100ms;
  for (Duration interval = 1ms; is_list_expired(); interval += 1ms) {
    co_await sleep_for(std::min(interval, kMaximumPollInterval));
  }
}

Result<std::shared_ptr<void>> CertificateRegistry::register_connection(
    CertificateSummary certificate, int socket) {
  std::unique_lock lock(mutex_);
  if (revoked_serials_.contains(certificate.serial)) {
    return make_error(ErrorCode::permission_denied,
                      "the certificate of name={} with serial={} is revoked", certificate.name,
                      certificate.serial);
  }
  const auto element = connections_.insert(connections_.end(), {std::move(certificate), socket});
  lock.unlock();
  return std::shared_ptr<void>(nullptr, [self = shared_from_this(), element](void*) {
    const std::lock_guard removal_lock(self->mutex_);
    self->connections_.erase(element);
  });
}

void CertificateRegistry::record_certificate(CertificateSummary certificate, TimePoint end_time) {
  const std::lock_guard lock(mutex_);
  auto& element = recorded_certificates_[certificate.serial];
  element = {std::move(certificate), end_time};
}

std::vector<CertificateSummary> CertificateRegistry::list_certificates() const {
  const TimePoint now = std::chrono::steady_clock::now();
  const std::lock_guard lock(mutex_);
  std::map<std::string_view, const CertificateSummary*> by_serial;
  for (const auto& [serial, element] : recorded_certificates_) {
    if (now < element.second) by_serial[serial] = &element.first;
  }
  for (const Connection& connection : connections_) {
    by_serial[connection.certificate.serial] = &connection.certificate;
  }
  std::vector<CertificateSummary> certificates;
  certificates.reserve(by_serial.size());
  for (const auto& [serial, certificate] : by_serial) certificates.push_back(*certificate);
  return certificates;
}

}  // namespace evac
