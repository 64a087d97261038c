#include "client/session_state_machine.h"

namespace evac {
namespace {

bool is_valid_transition(SessionStateMachine::State from, SessionStateMachine::State to) {
  using enum SessionStateMachine::State;
  switch (to) {
    case opening:
      return false;
    case standby:
      return from == opening;
    case active:
      return from == opening || from == inactive || from == writing;
    case writing:
      return from == standby || from == active;
    case inactive:
      return from == standby || from == active || from == writing;
    case refused:
    case disconnected:
      return from < refused;
    case closed:
      return from != closed;
  }
  return false;
}

std::string describe_ineligible_token(const VolumeRecord& volume) {
  return fmt::format(
      "write refused: volume '{}'{} was fenced or has had another writer since this session "
      "began; reconnect to write, attach it again, or print new options",
      volume.name, volume.has_owner() ? fmt::format(" (owned by {})", volume.owner) : "");
}

}  // namespace

const Error& SessionStateMachine::get_error() const {
  EVAC_CHECK(has_ended());
  return error_;
}

std::optional<Generation> SessionStateMachine::get_write_generation() const {
  if (!has_requested_claim_ || has_ended() || state_ == State::inactive) return std::nullopt;
  return generation_;
}

bool SessionStateMachine::needs_release(const VolumeRecord& volume) const {
  return state_ != State::disconnected && (has_requested_claim_ || state_ == State::standby ||
                                           volume.sessions.last_writer == token_.id);
}

ReadView SessionStateMachine::make_read_view(const VolumeRecord& volume,
                                             std::optional<Version> unacknowledged_version) const {
  EVAC_CHECK(state_ != State::opening);
  // An eligible token can write through a later connection, and keeps what this one has read.
  // A controller of release 0.4 regards a refused one as eligible.
  if (has_ended() && !is_eligible(volume, token_) && !is_refused_token(volume, token_)) {
    return ReadView::make_for_reader(volume.generation, volume.settled_generation);
  }
  if (unacknowledged_version && (state_ == State::active || state_ == State::writing)) {
    return ReadView::make_for_session(generation_, volume.settled_generation,
                                      activation_generation_, *unacknowledged_version);
  }
  // No version counts as the session's own, so each fenced one must be decided.
  ReadView view = ReadView::make_for_session(volume.generation, volume.settled_generation,
                                             volume.generation, Version{});
  view.is_for_standby = !token_.predecessors.empty();
  return view;
}

bool SessionStateMachine::can_activate(const VolumeRecord& volume) const {
  return state_ == State::opening || scope_ == TokenScope::local ||
         is_latest_connection(volume, {token_.id, first_activation_id_});
}

void SessionStateMachine::complete_activation(Uuid activation_id, const SessionResponse& response) {
  if (has_ended()) return;
  EVAC_CHECK(state_ == State::opening || state_ == State::inactive);
  const SessionOutcome outcome = response.decision.outcome;
  if (outcome == SessionOutcome::superseded) {
    // The later token can have replaced a dead peer, for which a TCP proxy answers the probes.
    if (state_ == State::inactive && scope_ == TokenScope::exported &&
        !is_latest_open_token(response.volume, {token_.id, first_activation_id_})) {
      disconnect_peer();
    }
    return;
  }
  const bool is_standby = outcome == SessionOutcome::standby && state_ == State::opening;
  if (outcome != SessionOutcome::granted && !is_standby) {
    return refuse_session(response.decision.refusal);
  }
  if (token_.limit == Generation::none) token_.limit = response.volume.sessions.last_claim;
  if (state_ == State::opening) first_activation_id_ = activation_id;
  activation_id_ = activation_id;
  activation_generation_ = generation_ = response.volume.generation;
  standby_generation_ = response.volume.sessions.contender_generation;
  enter_state(is_standby ? State::standby : State::active);
}

void SessionStateMachine::abandon_activation(const VolumeRecord& volume) {
  EVAC_CHECK(state_ == State::opening && token_.limit == Generation::none);
  is_activation_abandoned_ = true;
  refuse_session(fmt::format(
      "write refused: this connection to volume '{}' was opened without a controller; reconnect "
      "to write",
      volume.name));
}

void SessionStateMachine::start_claim() {
  EVAC_CHECK(state_ == State::opening || state_ == State::standby || state_ == State::active);
  has_requested_claim_ = true;
}

void SessionStateMachine::complete_claim(const SessionResponse& response) {
  EVAC_CHECK(has_requested_claim_);
  // A later record has overtaken the response.
  if (has_ended() || state_ == State::inactive) return;
  const SessionOutcome outcome = response.decision.outcome;
  if (outcome == SessionOutcome::superseded) return enter_state(State::inactive);
  if (outcome != SessionOutcome::granted) return refuse_session(response.decision.refusal);
  // No barrier explains the refusal, so the session's own state is outdated.
  if (response.volume.generation <= replica_refusal_.generation) {
    return end_session(State::refused, replica_refusal_.error);
  }
  generation_ = std::max(generation_, response.volume.generation);
  if (state_ == State::standby) activation_generation_ = generation_;
  has_claimed_ = true;
  enter_state(State::writing);
}

void SessionStateMachine::observe_record(const VolumeRecord& volume) {
  if (has_ended() || state_ == State::opening) return;
  if (has_activation(volume, activation_id_)) {
    generation_ = std::max(generation_, volume.generation);
    // After the barrier of a snapshot, the map regards the volume as idle until the next claim.
    if (is_writing() && volume.sessions.claimed_generation < generation_)
      enter_state(State::active);
    return;
  }
  if (!is_eligible(volume, token_)) return refuse_session(describe_ineligible_token(volume));
  const std::optional<Activation>& activation = volume.sessions.activation;
  if (activation && activation->token == token_.id && activation->client == client_name_ &&
      !can_activate(volume)) {
    return disconnect_session(
        "a later connection has the same export name; if this repeats, two programs use one set "
        "of printed options");
  }
  if (state_ == State::active || state_ == State::writing) enter_state(State::inactive);
}

void SessionStateMachine::observe_replica_refusal(Generation generation, Error refusal) {
  EVAC_CHECK(generation <= generation_);
  if (state_ != State::writing || generation < generation_) return;
  replica_refusal_ = {generation, std::move(refusal)};
  enter_state(State::active);
}

void SessionStateMachine::close_session() {
  end_session(State::closed, {ErrorCode::unavailable, "the session has no connection left"});
}

void SessionStateMachine::enter_state(State state) {
  EVAC_CHECK(is_valid_transition(state_, state));
  state_ = state;
  EVAC_CHECK(has_ended() || token_.limit != Generation::none);
  EVAC_CHECK(activation_generation_ <= generation_);
  EVAC_CHECK(!is_writing() || (has_claimed_ && generation_ > replica_refusal_.generation));
}

void SessionStateMachine::end_session(State state, Error error) {
  error_ = std::move(error);
  enter_state(state);
}

void SessionStateMachine::refuse_session(std::string message) {
  end_session(State::refused, {ErrorCode::fenced, std::move(message)});
}

void SessionStateMachine::disconnect_session(std::string_view cause) {
  end_session(State::disconnected,
              {ErrorCode::retry, fmt::format("the client must reconnect: {}", cause)});
}

}  // namespace evac
