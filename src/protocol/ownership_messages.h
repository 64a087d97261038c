#pragma once

#include <string>
#include <vector>

#include "map/ownership.h"
#include "map/volume_reference.h"
#include "protocol/method.h"

/// Requests to controllers about the sessions and owners of volumes; see docs/design/takeover.md.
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
  static constexpr size_t kPositionalFieldCount = 3;

  /// The controller's name, and the address that it sees. Empty until it has answered.
  std::string controller;
  std::string host;
  /// The address before any translation. Empty if it is unknown.
  std::string source_host;
  /// See Network::get_machine_id.
  uint64_t machine_id = 0;
};

/// They differ on a host with several interfaces.
using SenderHosts = std::vector<SenderHost>;

/// Identifies one activation of a session of an ordinary volume. Every request that has it is
/// idempotent, also if a duplicate arrives after later requests.
struct SessionHeader {
  static constexpr size_t kPositionalFieldCount = 5;

  VolumeId volume = VolumeId::none;
  SessionToken token;
  /// Random, and new for each ActivateSessionRequest.
  Uuid activation_id;
  ClientIdentity client;
  SenderHosts hosts;
};

/// A refusal is a decision, not an error. After a transient error the outcome is unknown, and the
/// sender repeats the request.
struct SessionResponse {
  static constexpr size_t kPositionalFieldCount = 3;

  OwnershipDecision decision;
  /// The record after the request. A granted session uses its `generation`.
  VolumeRecord volume;
  /// At or above the commit of that generation. Only extent entries that were observed at this
  /// revision or later can make a read final.
  Revision revision = Revision::none;
};

/// Precedes the first read of each writable open or reconnection. Takes up to 4 s if the same
/// client has a writer with another token.
///
/// - granted: a new generation is committed, and any former writer has ended.
/// - standby: only earlier standbys are ended. The first write sends a claim with `is_standby`.
/// - superseded: `observed_generation` is outdated. While its connection is still being opened, or
///   if its token is in no export name, the sender repeats the request with the new generation.
/// - refused: the connection only reads, and the token becomes ineligible.
///
/// After standby and refused too, reads carry the returned generation and return only decided
/// versions, because the token can activate later with its cache.
struct ActivateSessionRequest {
  static constexpr Method kMethod = Method::activate_session;
  static constexpr size_t kPositionalFieldCount = 3;
  using Response = SessionResponse;

  SessionHeader header;
  /// The volume's latest generation that the sender knows.
  Generation observed_generation = Generation::none;
  /// The token was made for this open, and its `limit` is ignored. If the request is granted, the
  /// limit is the returned `sessions.last_claim`. If it is refused, the token never activates.
  bool is_new_token = false;
  /// Set at the reconnection of an unreleased writer, which remains the writer unless another
  /// session has ended it. Its writes still need a claim. See ClaimVolumeRequest::writer.
  std::optional<WriterProcess> writer;
  /// Set if the connection of an exported token activates again. The outcome is superseded unless
  /// it is the last of the record's `token_activations`.
  Uuid first_activation_id;
  /// Every controller has responded to the sender's reports with `is_upgraded`.
  bool are_controllers_upgraded = false;
};

/// Precedes the first write of an activation, and takes the ownership. It returns once no former
/// writer can get an acknowledgement.
///
/// - granted: the session writes under the returned generation, which a barrier can have raised.
/// - superseded: the session activates again, or closes a connection that can have a successor.
/// - refused: the write fails with ErrorCode::fenced.
///
/// A connection whose activation was refused sends it too, and fails the write whatever the
/// response: the request is never granted, but displaces an owner that is unreachable.
struct ClaimVolumeRequest {
  static constexpr Method kMethod = Method::claim_volume;
  static constexpr size_t kPositionalFieldCount = 3;
  using Response = SessionResponse;

  SessionHeader header;
  /// The `instance` of the sender's reports, and the highest `sequence_number` that it has used.
  WriterProcess writer;
  /// The activation's outcome was standby. One commit then activates, claims and transfers the
  /// ownership.
  bool is_standby = false;
  /// The `contender_generation` that the open of a standby has returned.
  Generation standby_generation = Generation::none;
  /// The token can have later connections, so a refusal must make it ineligible.
  bool is_persistent_token = false;
};

/// Ends `generation`, in which a write has an unknown outcome, and keeps the activation and its
/// claim. If granted, the returned generation is higher. The other outcomes are those of a claim.
struct RaiseBarrierRequest {
  static constexpr Method kMethod = Method::raise_barrier;
  static constexpr size_t kPositionalFieldCount = 2;
  using Response = SessionResponse;

  SessionHeader header;
  Generation generation = Generation::none;
  /// The response waits until every read quorum of the volume knows the returned generation.
  bool awaits_read_quorums = false;
};

/// The session has closed cleanly, and has no write in progress. Ends its activation, so that a
/// delayed claim fails, and the ownership if the token is the last writer. Always granted.
struct ReleaseVolumeRequest {
  static constexpr Method kMethod = Method::release_volume;
  static constexpr size_t kPositionalFieldCount = 2;
  using Response = SessionResponse;

  SessionHeader header;
  /// Since its latest barrier, the activation has sent a write that was not acknowledged, and that
  /// a replica can hold or still receive.
  bool has_unknown_write = false;
  /// The session has sent no claim. The request then only erases it from `token_activations`.
  bool is_reader = false;
};

/// The connections of one session, or none if the sender only caches the volume.
struct SessionReport {
  static constexpr size_t kPositionalFieldCount = 6;

  VolumeId volume = VolumeId::none;
  ClientIdentity client;
  /// As opened. A writable open whose activation was refused does not count as read-only.
  bool is_read_only = false;
  uint32_t connection_count = 0;
  TokenId token = TokenId::none;
  /// The generation under which the session sends writes without asking a controller, or for which
  /// its claim is in progress. `volume fence` waits until it is absent or current.
  std::optional<Generation> write_generation;
  /// The challenge in the sender's record. It proves that the report is not older than that.
  Revision challenge = Revision::none;
};

inline constexpr Duration kSessionReportInterval = 2s;
inline constexpr Duration kReportLifetime = 2 * kSessionReportInterval;

/// Replaces the previous report of `instance` and its certificate. Sent to every controller at each
/// interval, and at once when a connection opens or ends.
struct ReportSessionsRequest {
  static constexpr Method kMethod = Method::report_sessions;
  static constexpr size_t kPositionalFieldCount = 2;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 2;

    /// One element for each of `sessions`. Absent if the volume does not exist, is in the trash, or
    /// is not for the sender.
    std::vector<std::optional<VolumeRecord>> volumes;
    /// A controller can lag, so the sender ignores records that are older than those it has.
    Revision revision = Revision::none;
    /// The address under which this controller sees the sender.
    std::string sender_host;
    /// All revoked serial numbers, unless they have `revocation_digest`.
    std::vector<std::string> revoked_serials;
    std::string controller_name;
    /// False from a controller of release 0.4, which ignores `refused_tokens` and
    /// `token_activations`.
    bool is_upgraded = false;
    /// The controller has lost etcd, so `volumes` can lack a fence.
    bool is_stale = false;
  };

  Uuid instance;
  std::vector<SessionReport> sessions;
  /// The sender runs only within its application's calls, so the report stays valid for as long as
  /// its connection is open.
  bool is_polled = false;
  SenderHosts hosts;
  /// See CertificateRegistry::get_revocation_digest. Absent if the sender needs no serials.
  std::optional<uint64_t> revocation_digest;
  /// One counter for all controllers, incremented whenever `sessions` is collected.
  uint64_t sequence_number = 0;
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
    /// The data that only snapshots retain, which `used_bytes` omits.
    uint64_t snapshot_bytes = 0;
  };

  VolumeId volume = VolumeId::none;
};

/// Evicts the owner, if any, and makes every token ineligible, as of `revision`. The request is
/// thus idempotent, and spares a later owner.
struct FenceVolumeRequest {
  static constexpr Method kMethod = Method::fence_volume;
  static constexpr size_t kPositionalFieldCount = 3;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 1;

    /// If there are any, they may not know of the fence, and can together acknowledge a write.
    std::vector<std::string> unreachable_servers;
    /// False from a controller of release 0.4, which fences nothing in an ordinary volume without
    /// an owner.
    bool ends_all_sessions = false;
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
