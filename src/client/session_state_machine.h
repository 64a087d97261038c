#pragma once

#include "client/read_view.h"
#include "protocol/ownership_messages.h"

namespace evac {

/// The client's state of one writable session of an ordinary volume; see docs/design/takeover.md.
/// It performs no I/O: ExclusiveSession sends the requests, and passes their results as events.
class SessionStateMachine {
 public:
  enum class State : uint8_t {
    /// The first activation has no result. The session neither reads nor writes.
    opening,
    /// The token is eligible, and has no activation.
    inactive,
    /// The destination of a migration, before its first write.
    standby,
    /// Has an activation. A write needs a claim first.
    active,
    /// The activation has claimed the volume, and no later generation is known.
    writing,
    // The remaining states never write again.
    /// Writes fail with ErrorCode::fenced.
    refused,
    /// The peer must reconnect and repeat its requests.
    disconnected,
    closed,
  };

  enum class TokenScope : uint8_t {
    /// Only this process uses the token, so the session activates again whenever it has to.
    local,
    /// The token is in an export name. Its peer can have a later connection elsewhere, which this
    /// one must never supersede, so it activates again only while the record excludes that.
    exported,
  };

  /// A `token` without a limit gets one at its activation. `client_name` has the form of an owner.
  SessionStateMachine(SessionToken token, TokenScope scope, std::string client_name)
      : token_(std::move(token)), scope_(scope), client_name_(std::move(client_name)) {}

  State get_state() const { return state_; }
  bool is_writing() const { return state_ == State::writing; }
  bool has_ended() const { return state_ >= State::refused; }
  /// Returns the error of all writes. Precondition: `has_ended()`.
  const Error& get_error() const;
  const SessionToken& get_token() const { return token_; }
  Uuid get_activation_id() const { return activation_id_; }
  /// Returns the generation of the session's writes.
  Generation get_generation() const { return generation_; }
  /// See ClaimVolumeRequest::standby_generation.
  Generation get_standby_generation() const { return standby_generation_; }
  /// See SessionReport::write_generation.
  std::optional<Generation> get_write_generation() const;
  bool has_claimed() const { return has_claimed_; }
  /// True if the map has excluded the session before its first write, possibly for an owner that
  /// has become unreachable since.
  bool can_displace_owner() const {
    return state_ == State::refused && !has_claimed_ && !is_activation_abandoned_;
  }
  /// True if the map can record the session as the writer, now or after a delayed request.
  bool needs_release(const VolumeRecord& volume) const;

  /// Returns the view for a read, given the latest known `volume`. `unacknowledged_version` is
  /// absent if one of its blocks has a write with an unknown outcome; see
  /// ReadView::make_for_session.
  ReadView make_read_view(const VolumeRecord& volume,
                          std::optional<Version> unacknowledged_version) const;

  /// Returns ActivateSessionRequest::first_activation_id for the next activation.
  Uuid get_first_activation_id() const {
    return scope_ == TokenScope::exported ? first_activation_id_ : Uuid();
  }
  /// False if the peer can have a later connection according to `volume`.
  bool can_activate(const VolumeRecord& volume) const;
  /// Ends the connection of an exported token, whose peer then reconnects if it is still there.
  void disconnect_peer() { disconnect_session("another connection has opened the volume"); }
  void complete_activation(Uuid activation_id, const SessionResponse& response);
  /// Completes an open that no controller has answered. The session only reads `volume`.
  void abandon_activation(const VolumeRecord& volume);
  /// Also precedes the activation with which an unreleased writer reconnects.
  void start_claim();
  void complete_claim(const SessionResponse& response);
  /// `volume` is at least as new as every response so far.
  void observe_record(const VolumeRecord& volume);
  /// A replica has refused a write of `generation`. Only the next claim can tell whether that was
  /// a barrier, an open or another writer.
  void observe_replica_refusal(Generation generation, Error refusal);
  void close_session();

 private:
  struct ReplicaRefusal {
    Generation generation = Generation::none;
    Error error;
  };

  void enter_state(State state);
  void end_session(State state, Error error);
  void refuse_session(std::string message);
  void disconnect_session(std::string_view cause);

  State state_ = State::opening;
  SessionToken token_;
  TokenScope scope_;
  std::string client_name_;
  Uuid first_activation_id_;
  Uuid activation_id_;
  /// No other session can have written under the generations from the first to the second.
  Generation activation_generation_ = Generation::none;
  Generation generation_ = Generation::none;
  Generation standby_generation_ = Generation::none;
  bool is_activation_abandoned_ = false;
  bool has_requested_claim_ = false;
  bool has_claimed_ = false;
  ReplicaRefusal replica_refusal_;
  Error error_;
};

}  // namespace evac
