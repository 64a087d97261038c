#pragma once

#include <variant>

#include "map/records.h"

/// The state machine of a volume's writer sessions; see docs/design/takeover.md.
namespace evac {

enum class SessionPhase : uint8_t {
  /// No activation can claim.
  idle,
  /// One activation reads under the volume's generation, and can claim.
  activated,
  /// That activation has claimed, and can write.
  writing,
};

SessionPhase get_session_phase(const VolumeRecord& volume);
/// True if the session of `activation_id` may adopt the generation of `volume`.
bool has_activation(const VolumeRecord& volume, Uuid activation_id);
/// True if no other connection of its token has activated since `activation`.
bool is_latest_connection(const VolumeRecord& volume, const TokenActivation& activation);
/// True if no token has activated since `activation`, except readers that have closed cleanly.
bool is_latest_open_token(const VolumeRecord& volume, const TokenActivation& activation);
/// True if the latest recorded activation of `client` has another token than `token`.
bool has_later_session(const VolumeRecord& volume, const std::string& client, TokenId token);
/// True if `token` has written last, and has not released `volume`.
bool is_unreleased_writer(const VolumeRecord& volume, TokenId token);
bool is_fenced_client(const VolumeRecord& volume, const std::string& client);
/// Fails if `volume` has an owner or an eligible standby, with a message that ends with `remedy`.
Result<void> check_no_owner(const VolumeRecord& volume, std::string_view remedy);
/// Returns the error message for the writes of a session of `client` that must not write.
std::string describe_refusal(const VolumeRecord& volume, const std::string& client);

/// Returns a token with a random id for a session that begins now.
SessionToken make_session_token(const VolumeRecord& volume);
/// Returns the token for the destination of one live migration from `source`.
SessionToken make_successor_token(const VolumeRecord& volume, const SessionToken& source);
/// True if `token` or one of its predecessors is listed as refused.
bool is_refused_token(const VolumeRecord& volume, const SessionToken& token);
/// True if no other session has claimed `volume`, no eviction has occurred, and `token` was not
/// refused, since `token` began. Once false, it stays false. Also applies to shared volumes. For
/// the latest owner's tokens, the state machine compares the client's name in addition.
bool is_eligible(const VolumeRecord& volume, const SessionToken& token);

/// The sender of an event.
struct SessionIdentity {
  SessionToken token;
  Uuid activation_id;
  std::string client;
};

/// True if `volume` has a writer that is neither `session` nor its predecessor.
bool has_other_writer(const VolumeRecord& volume, const SessionIdentity& session);

/// See ActivateSessionRequest.
struct ActivateEvent {
  SessionIdentity session;
  Generation observed_generation = Generation::none;
  bool is_new_token = false;
  /// The controller's policy permits ending the writer of another token.
  bool may_end_writer = false;
  std::optional<WriterProcess> writer;
  Uuid first_activation_id;
  bool are_controllers_upgraded = false;
};

/// See ClaimVolumeRequest.
struct ClaimEvent {
  SessionIdentity session;
  WriterProcess writer;
  bool is_standby = false;
  Generation standby_generation = Generation::none;
  bool is_persistent_token = false;
};

/// See RaiseBarrierRequest.
struct BarrierEvent {
  SessionIdentity session;
  Generation generation = Generation::none;
};

/// See ReleaseVolumeRequest.
struct ReleaseEvent {
  SessionIdentity session;
  bool has_unknown_write = false;
  bool is_reader = false;
};

/// Fences the owner, if any, and makes every token ineligible.
struct EvictEvent {};

/// An EvictEvent that prepares a deletion. It is pending until the next claim, eviction or
/// SharedOpenEvent, so no write is acknowledged while it is.
struct DeletionEvent {
  Uuid id;
};

/// Precedes a writable open of a shared volume that has a pending DeletionEvent.
struct SharedOpenEvent {};

/// Returns the id of the pending DeletionEvent, if any.
std::optional<Uuid> find_pending_deletion(const VolumeRecord& volume);

/// The record stems from a rebuild of the map, which can have missed claims. Makes every token
/// ineligible, and keeps the owner.
struct RebuildEvent {};

/// Ends the generation of a writer that has not reported for a snapshot. It keeps its activation,
/// and claims again before its next write.
struct SnapshotBarrierEvent {};

/// A controller has seen the connection of the polled process `instance` end.
struct ProcessDisconnectionEvent {
  Uuid instance;
};

using OwnershipEvent =
    std::variant<ActivateEvent, ClaimEvent, BarrierEvent, ReleaseEvent, EvictEvent, DeletionEvent,
                 SharedOpenEvent, RebuildEvent, SnapshotBarrierEvent, ProcessDisconnectionEvent>;

/// The numeric values are part of the wire format.
enum class SessionOutcome : uint8_t {
  /// The event has taken effect, now or earlier.
  granted = 0,
  /// The token is a successor that has not claimed. It has no activation.
  standby = 1,
  /// The token is eligible, but needs a new activation.
  superseded = 2,
  /// The session must not write.
  refused = 3,
};

struct OwnershipDecision {
  static constexpr size_t kPositionalFieldCount = 2;

  SessionOutcome outcome = SessionOutcome::granted;
  /// For SessionOutcome::refused: the error message of the session's writes.
  std::string refusal;
};

/// Applies `event` to `volume`, which the map has at `revision`. A new generation exceeds
/// `revision`. A duplicate of a granted event, at any later time, ends no other activation.
OwnershipDecision apply_ownership_event(VolumeRecord& volume, const OwnershipEvent& event,
                                        Revision revision);

}  // namespace evac
