#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/result.h"
#include "protocol/access.h"
#include "runtime/task.h"

namespace evac::nbd {

/// Bounds the connections and the opens of each restricted certificate name, across all threads of
/// a gateway. It must outlive its permits.
class ClientLimits {
 public:
  static constexpr size_t kMaximumConnectionCount = 1024;
  /// Of one host, which need not have a certificate.
  static constexpr size_t kMaximumHandshakeCount = 4096;
  /// The further connections of a name get kMinimumConnectionMemory.
  static constexpr size_t kFullReservationCount = 64;

  /// Counts as one connection until its destruction.
  struct ConnectionPermit {
    ConnectionPermit(ClientLimits& owner, std::string client_name, bool is_full)
        : limits(owner), name(std::move(client_name)), has_full_reservation(is_full) {}
    ConnectionPermit(const ConnectionPermit&) = delete;
    ~ConnectionPermit();

    ClientLimits& limits;
    std::string name;
    bool has_full_reservation;
  };

  /// ErrorCode::overloaded if `name` has kMaximumConnectionCount connections, or a quarter of the
  /// process's file descriptors.
  Result<std::unique_ptr<ConnectionPermit>> admit_connection(const std::string& name);
  /// Likewise for the connections of `host` that have not selected an export.
  Result<std::unique_ptr<ConnectionPermit>> admit_handshake(const std::string& host);
  /// Waits until `name` may cause another request to a controller.
  Task<void> wait_for_request_rate(std::string name);

 private:
  struct Usage {
    size_t connection_count = 0;
    size_t full_reservation_count = 0;
  };

  /// `name` describes the holder in the error.
  Result<std::unique_ptr<ConnectionPermit>> acquire_permit(const std::string& name,
                                                           size_t maximum_count);

  std::mutex mutex_;
  /// Has no element without connections.
  std::map<std::string, Usage> usage_;
  CommitRateLimiter rate_limiter_;
};

}  // namespace evac::nbd
