#pragma once

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "base/result.h"
#include "net/tls/certificate_summary.h"
#include "runtime/task.h"

namespace evac {

/// The certificates that one process uses and meets, and the serial numbers that it refuses. A
/// revocation is permanent. Thread-safe.
class CertificateRegistry : public std::enable_shared_from_this<CertificateRegistry> {
 public:
  /// Refuses `serials` from now on, and shuts down the sockets of their connections.
  void revoke_serials(std::span<const std::string> serials);
  bool is_revoked(const std::string& serial) const;
  /// Sorted.
  std::vector<std::string> list_revoked_serials() const;
  /// Changes whenever a serial is revoked, and is equal for equal sets.
  uint64_t get_revocation_digest() const { return revocation_digest_; }

  /// From `time` on, the process can have missed a revocation, so its
  /// accepted connections wait until a later call. Without any call, the list never expires.
  void set_list_expiry_time(TimePoint time) { list_expiry_time_ = time; }
  bool is_list_expired() const {
    return std::chrono::steady_clock::now() >= list_expiry_time_.load();
  }
  Task<void> wait_for_current_list() const;

  /// Lists `certificate` until the result is destroyed, which must precede the closing of `socket`.
  /// ErrorCode::permission_denied if it is revoked. `socket` is -1 for a stream without one.
  Result<std::shared_ptr<void>> register_connection(CertificateSummary certificate, int socket);
  /// Lists `certificate` until `end_time`, although no connection uses it.
  void record_certificate(CertificateSummary certificate, TimePoint end_time);
  /// Returns, sorted by serial, this process's certificates, those of its connected peers, and
  /// those that it has recently rejected as expired.
  std::vector<CertificateSummary> list_certificates() const;

 private:
  struct Connection {
    CertificateSummary certificate;
    int socket = -1;
  };

  mutable std::mutex mutex_;
  std::set<std::string> revoked_serials_;
  std::list<Connection> connections_;
  std::map<std::string, std::pair<CertificateSummary, TimePoint>> recorded_certificates_;
  std::atomic<uint64_t> revocation_digest_ = 0;
  std::atomic<TimePoint> list_expiry_time_ = TimePoint::max();
};

}  // namespace evac
