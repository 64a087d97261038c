#pragma once

#include <string>
#include <vector>

#include "map/ownership.h"
#include "map/volume_reference.h"
#include "protocol/method.h"

/// Requests to controllers about the owners and connections of volumes; see "Ownership" in
/// docs/protocol.md.
namespace evac {

/// The NBD client for which a gateway acts. If `host` is empty, the sender acts for itself.
struct ClientIdentity {
  auto operator<=>(const ClientIdentity&) const = default;

  /// Empty without TLS.
  std::string certificate_name;
  std::string host;
};

/// A sender's address on its route to one controller.
struct SenderHost {
  /// The controller's name, and the address that it sees. Empty until it has answered.
  std::string controller;
  std::string host;
  /// The address before any translation. Empty if it is unknown.
  std::string source_host;
};

/// They differ on a host with several interfaces.
using SenderHosts = std::vector<SenderHost>;

/// Takes the ownership of an ordinary volume. A refusal is ErrorCode::fenced.
struct AttachVolumeRequest {
  static constexpr Method kMethod = Method::attach_volume;
  static constexpr size_t kPositionalFieldCount = 2;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 0;

    /// The name of the client.
    std::string owner;
    /// `held_generation` is still that of the volume.
    bool is_held = false;
    bool is_settled = false;
    /// If set, nothing was changed: the sender must repeat the request with this
    /// `confirmed_generation`.
    Generation unconfirmed_generation = Generation::none;
    /// See VolumeRecord.
    Generation unfinished_generation = Generation::none;
    Generation earlier_unfinished_generation = Generation::none;
  };

  VolumeId volume = VolumeId::none;
  /// These three and `was_fenced` form an OwnershipClaim.
  Generation generation = Generation::none;
  Generation observed_generation = Generation::none;
  std::string observed_owner;
  ClientIdentity client;
  /// The generation with which the sender writes for other connections of `client`. If there is
  /// one, the request only checks it.
  Generation held_generation = Generation::none;
  bool was_fenced = false;
  SenderHosts hosts;
  /// Present if `client` can have closed the connection without the sender's knowledge. A writer
  /// that has existed since the open is then superseded only if it has at most this generation.
  std::optional<Generation> confirmed_generation;
  HostCacheId cache_id = HostCacheId::none;
};

/// A connection with `cache_id` was opened without controllers, has got a writer or has closed
/// cleanly; see map/host_caches.h.
struct UpdateHostCacheRequest {
  static constexpr Method kMethod = Method::update_host_cache;
  static constexpr size_t kPositionalFieldCount = 5;
  using Response = EmptyResponse;

  VolumeId volume = VolumeId::none;
  HostCacheId cache_id = HostCacheId::none;
  Uuid open_id;
  /// None if the connection has not written.
  Generation writer_generation = Generation::none;
  bool is_closed = false;
  /// Set only for an open; see HostCache.
  Generation uncompared_generation = Generation::none;
};

/// The sender's last writable connection of `client` has closed cleanly. Ends the writer of
/// `generation`, if any, and then the ownership, unless the owner has another writer or connection.
struct ReleaseVolumeRequest {
  static constexpr Method kMethod = Method::release_volume;
  static constexpr size_t kPositionalFieldCount = 3;
  using Response = EmptyResponse;

  VolumeId volume = VolumeId::none;
  Generation generation = Generation::none;
  bool has_failed_write = false;
  ClientIdentity client;
  /// The connections that `instance` has reported with up to this `latest_claim` are closed.
  Uuid instance;
  Generation latest_claim = Generation::none;
  SenderHosts hosts;
  /// The writer of `generation` has had no failed write and no unanswered one.
  bool is_completed = false;
  /// A connection of that writer has ended before it had the replies to all its writes.
  bool has_unanswered_write = false;
  /// The generations whose AttachVolumeRequest has no result, and can still be granted.
  std::vector<Generation> unanswered_claims;
};

/// Records that the replicas of every extent agree on the versions below `generation`. Has no
/// effect unless the volume still has that generation and `extent_count`.
struct MarkSettledRequest {
  static constexpr Method kMethod = Method::mark_settled;
  static constexpr size_t kPositionalFieldCount = 3;
  using Response = EmptyResponse;

  VolumeId volume = VolumeId::none;
  Generation generation = Generation::none;
  uint32_t extent_count = 0;
};

/// The connections of one client to one volume, or none if the sender only caches the volume.
struct SessionReport {
  static constexpr size_t kPositionalFieldCount = 5;

  VolumeId volume = VolumeId::none;
  ClientIdentity client;
  bool is_read_only = false;
  uint32_t connection_count = 0;
  /// The generation with which they write, if any.
  Generation generation = Generation::none;
  /// The highest generation that opening them allocated.
  Generation latest_claim = Generation::none;
  /// The last connection has recently ended without a clean close.
  bool is_interrupted = false;
  /// The writer of a shared volume can have no generation.
  bool has_writer = false;
  /// The session sends no write of a lower generation.
  std::optional<Generation> known_generation;
  /// That of the latest writer which was superseded without a failed or unanswered write.
  Generation completed_generation = Generation::none;
};

struct SessionStatus {
  static constexpr size_t kPositionalFieldCount = 5;

  /// The volume does not exist, is in the trash, or is not for the sender.
  bool is_deleted = false;
  Generation generation = Generation::none;
  Generation settled_generation = Generation::none;
  std::string owner;
  std::string name;
  uint64_t size_bytes = 0;
  std::string former_owner;
  Generation preceding_generation = Generation::none;
  /// The highest one that the owner's sessions have reported.
  Generation completed_generation = Generation::none;
  std::vector<std::string> fenced_owners;
  Generation unfinished_generation = Generation::none;
  std::vector<HostCache> host_caches;
  HostCacheHistory host_cache_history;
};

inline constexpr Duration kSessionReportInterval = 2s;
inline constexpr Duration kReportLifetime = 2 * kSessionReportInterval;

/// Replaces the previous report of `instance`. Sent to every controller.
struct ReportSessionsRequest {
  static constexpr Method kMethod = Method::report_sessions;
  static constexpr size_t kPositionalFieldCount = 2;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 3;

    /// One element for each of `sessions`.
    std::vector<SessionStatus> statuses;
    Revision revision = Revision::none;
    /// The address under which this controller sees the sender.
    std::string sender_host;
    /// All revoked serial numbers, unless they have `revocation_digest`.
    std::vector<std::string> revoked_serials;
    std::string controller_name;
  };

  Uuid instance;
  std::vector<SessionReport> sessions;
  /// The sender runs only within its application's calls, so the report stays valid for as long as
  /// its connection is open.
  bool is_polled = false;
  SenderHosts hosts;
  /// See CertificateRegistry::get_revocation_digest. Absent if the sender needs no serials.
  std::optional<uint64_t> revocation_digest;
};

struct ConnectionInfo {
  static constexpr size_t kPositionalFieldCount = 4;

  /// Has the form of an owner.
  std::string client;
  /// Has the same form. Empty for a client that uses the library.
  std::string gateway;
  bool is_read_only = false;
  uint32_t connection_count = 0;
};

struct ShowVolumeRequest {
  static constexpr Method kMethod = Method::show_volume;
  static constexpr size_t kPositionalFieldCount = 1;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 4;

    VolumeRecord volume;
    std::vector<ConnectionInfo> connections;
    /// Before replication, and without the extents of which no replica answered.
    uint64_t used_bytes = 0;
    uint64_t unreachable_extent_count = 0;
  };

  VolumeId volume = VolumeId::none;
};

/// Evicts the owner, or fences the connections of a shared volume, as of `revision`. The request is
/// thus idempotent, and spares a later owner.
struct FenceVolumeRequest {
  static constexpr Method kMethod = Method::fence_volume;
  static constexpr size_t kPositionalFieldCount = 3;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 1;

    /// If there are any, they may not know of the fence, and can together acknowledge a write.
    std::vector<std::string> unreachable_servers;
  };

  VolumeId volume = VolumeId::none;
  Revision revision = Revision::none;
  /// The owner at `revision`.
  std::string owner;
  std::optional<VolumeReference> reference;
};

/// Has no effect unless `owner` is fenced.
struct UnfenceVolumeRequest {
  static constexpr Method kMethod = Method::unfence_volume;
  static constexpr size_t kPositionalFieldCount = 2;
  using Response = EmptyResponse;

  VolumeId volume = VolumeId::none;
  std::string owner;
  std::optional<VolumeReference> reference;
};

}  // namespace evac
