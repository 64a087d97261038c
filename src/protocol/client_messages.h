#pragma once

#include <string>
#include <vector>

#include "base/histogram.h"
#include "map/extent_entry.h"
#include "map/records.h"
#include "protocol/method.h"
#include "protocol/ownership_messages.h"

/// Requests from clients to controllers.
namespace evac {

struct DiskLocation {
  static constexpr size_t kPositionalFieldCount = 4;

  DiskId disk = DiskId::none;
  std::string address;
  DiskPresence presence = DiskPresence::online;
  /// A revision at which the map recorded this.
  Revision revision = Revision::none;
  bool is_nearly_full = false;
  /// As in DiskRecord.
  bool is_failure_assumed = false;
};

/// Returns the current record of a volume, and commits nothing.
struct OpenVolumeRequest {
  static constexpr Method kMethod = Method::open_volume;
  static constexpr size_t kPositionalFieldCount = 1;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 3;

    ClusterRecord cluster;
    VolumeRecord volume;
    Revision revision = Revision::none;
    /// As requested, or because of the sender's certificate.
    bool is_read_only = false;
    /// The name under which the opener owns volumes.
    std::string client_name;
    /// All revoked serial numbers, unless they have `revocation_digest`.
    std::vector<std::string> revoked_serials;
  };

  std::string name;
  bool is_read_only = false;
  ClientIdentity client;
  /// See CertificateRegistry::get_revocation_digest. Absent if the sender needs no serials.
  std::optional<uint64_t> revocation_digest;
};

struct LookupExtentsRequest {
  static constexpr Method kMethod = Method::lookup_extents;
  static constexpr uint32_t kMaximumCount = 4096;
  struct Response {
    Revision revision = Revision::none;
    /// Consecutive entries from `first`; fewer than `count` at the end of the volume.
    std::vector<ExtentEntry> entries;
    std::vector<DiskLocation> disks;
    /// The volume's generation at `revision`.
    Generation generation = Generation::none;
  };

  ExtentId first;
  uint32_t count = 1;
  Revision minimum_revision = Revision::none;
};

struct LookupDisksRequest {
  static constexpr Method kMethod = Method::lookup_disks;
  struct Response {
    std::vector<DiskLocation> disks;
  };

  std::vector<DiskId> disks;
};

/// Asks for a write set without `disk`, and returns the latest entry. The entry is unchanged if the
/// controller finds the disk healthy. ErrorCode::no_space if no other disk can take the extent.
struct ReplaceReplicaRequest {
  static constexpr Method kMethod = Method::replace_replica;
  static constexpr size_t kPositionalFieldCount = 6;
  using Response = LookupExtentsRequest::Response;

  ExtentId extent;
  Epoch epoch = Epoch::none;
  Revision minimum_revision = Revision::none;
  DiskId disk = DiskId::none;
  /// What the replica answered: no_space, io_error or unavailable; timeout if nothing yet.
  ErrorCode cause = ErrorCode::unavailable;
  /// The failure has lasted, and the client reaches the other members.
  bool is_persistent = false;
  /// The connection to the disk is an outlier among the client's connections.
  bool is_unreachable = false;
  /// A read waits, so a short set will do if no other disk can take the extent.
  bool accepts_short_set = false;
};

/// The reads or the writes of one volume.
struct RequestReport {
  static constexpr size_t kPositionalFieldCount = 4;
  static constexpr size_t kMaximumWaitingCount = 1024;

  /// The requests that have ended, successfully or not.
  CoarseHistogram latencies;
  uint64_t failure_count = 0;
  /// Of the successful requests.
  uint64_t byte_count = 0;
  /// The ages of the requests that have been in progress for a whole report interval.
  std::vector<Duration> waiting_times;
};

struct VolumeReport {
  static constexpr size_t kPositionalFieldCount = 4;

  VolumeId volume = VolumeId::none;
  RequestReport reads;
  RequestReport writes;
  /// The waiting requests whose age no load explains.
  uint32_t stalled_count = 0;
};

/// The requests that one client has completed since its last report, and those that still wait.
struct ReportLatencyRequest {
  static constexpr Method kMethod = Method::report_latency;
  static constexpr size_t kPositionalFieldCount = 2;
  struct Response {
    /// The client delays its next report by about this long.
    Duration pause{};
  };

  /// The requests of all volumes that have ended, successfully or not.
  LatencyHistogram reads;
  LatencyHistogram writes;
  std::vector<VolumeReport> volumes;
};

struct ListVolumesRequest {
  static constexpr Method kMethod = Method::list_volumes;
  static constexpr size_t kPositionalFieldCount = 0;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 3;

    ClusterRecord cluster;
    /// The ready volumes, sorted by name.
    std::vector<VolumeRecord> volumes;
    Revision revision = Revision::none;
    VolumeId next_volume = VolumeId::none;
  };

  /// Unless it is empty, the response may omit the volumes with other names.
  std::string name;
  /// See protocol/volume_paging.h.
  std::optional<VolumeId> first_volume;
};

}  // namespace evac
