#pragma once

#include <optional>
#include <string>
#include <vector>

#include "net/tls/certificate_summary.h"
#include "protocol/method.h"
#include "protocol/ownership_messages.h"

/// Requests to controllers about processes, the traffic of volumes and the audit log; see
/// docs/operations/monitoring.md.
namespace evac {

inline constexpr Duration kProcessReportInterval = 1s;

/// What a controller tells a reporting process about itself.
struct ControllerIdentity {
  static constexpr size_t kPositionalFieldCount = 2;

  std::string name;
  /// Absent without TLS.
  std::optional<CertificateSummary> certificate;
};

/// The outcome of a process's reports to one controller.
struct ControllerContact {
  static constexpr size_t kPositionalFieldCount = 4;

  std::string address;
  /// From the latest answer.
  ControllerIdentity identity;
  /// Why the latest report failed, and for how long they have failed. Empty after an answer.
  std::string error;
  Duration outage_duration{};
};

/// Sent to every controller by each storage server and gateway. Controllers do not connect to each
/// other, so they learn of each other from these reports.
struct ReportProcessRequest {
  static constexpr Method kMethod = Method::report_process;
  static constexpr size_t kPositionalFieldCount = 3;
  using Response = ControllerIdentity;

  std::string name;
  bool is_gateway = false;
  std::vector<ControllerContact> controllers;
};

struct ProcessSummary {
  static constexpr size_t kPositionalFieldCount = 5;

  bool is_up() const { return error.empty(); }

  /// "controller", "etcd" or "gateway".
  std::string role;
  /// Empty if it is unknown.
  std::string name;
  /// Of a gateway: only the host.
  std::string address;
  std::string error;
  /// As far as this controller has observed it.
  Duration outage_duration{};
};

struct ListProcessesRequest {
  static constexpr Method kMethod = Method::list_processes;
  static constexpr size_t kPositionalFieldCount = 0;
  using Response = std::vector<ProcessSummary>;
};

/// Removes a stopped gateway from the list. Succeeds if it is not listed.
struct ForgetProcessRequest {
  static constexpr Method kMethod = Method::forget_process;
  static constexpr size_t kPositionalFieldCount = 1;
  using Response = EmptyResponse;

  std::string name;
};

/// The reads or the writes of one volume.
struct RequestStatistics {
  static constexpr size_t kPositionalFieldCount = 6;

  /// Totals since the controller started.
  uint64_t request_count = 0;
  uint64_t failure_count = 0;
  uint64_t byte_count = 0;
  /// Over the last seconds. The p99 includes failed and waiting requests.
  double requests_per_second = 0;
  double bytes_per_second = 0;
  Duration p99{};
};

struct VolumeStatistics {
  static constexpr size_t kPositionalFieldCount = 7;

  std::string name;
  uint64_t size_bytes = 0;
  /// Before replication.
  uint64_t used_bytes = 0;
  uint64_t reserved_bytes = 0;
  RequestStatistics reads;
  RequestStatistics writes;
  uint64_t stalled_count = 0;
  uint64_t snapshot_count = 0;
  /// The data that only snapshots retain, before replication.
  uint64_t snapshot_bytes = 0;
};

struct ListVolumeStatisticsRequest {
  static constexpr Method kMethod = Method::list_volume_statistics;
  static constexpr size_t kPositionalFieldCount = 1;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 2;

    /// Those with stalled requests first, then by descending traffic and used space.
    std::vector<VolumeStatistics> volumes;
    /// Includes those beyond `maximum_count`.
    uint64_t volume_count = 0;
  };

  uint32_t maximum_count = UINT32_MAX;
};

struct AuditRecord {
  static constexpr size_t kPositionalFieldCount = 8;
  /// The `error` of a command that is running, or whose controller ended during it.
  static constexpr const char* kUnknownOutcome = "outcome unknown";

  /// When the request arrived, by the clock of a controller.
  WallTime time;
  /// Has the form of an owner.
  std::string client;
  /// The process that vouches for `client`, in the same form; empty if `client` sent the request.
  std::string via;
  std::string action;
  std::string volume;
  std::string details;
  /// Empty if the request succeeded.
  std::string error;
  /// Equal for the retries of a request.
  uint64_t request_hash = 0;
  /// See protocol/invocation_id.h; 0 if the request has none.
  uint64_t invocation_id = 0;
};

/// Passes on an operator's request that a storage server has handled.
struct AppendAuditRequest {
  static constexpr Method kMethod = Method::append_audit;
  static constexpr size_t kPositionalFieldCount = 4;
  using Response = EmptyResponse;

  ClientIdentity client;
  uint16_t method = 0;
  std::string body;
  std::string error;
};

struct ListAuditRequest {
  static constexpr Method kMethod = Method::list_audit;
  static constexpr size_t kPositionalFieldCount = 0;
  /// Oldest first.
  using Response = std::vector<AuditRecord>;
};

}  // namespace evac
