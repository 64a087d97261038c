#include "map/ownership.h"

#include <ranges>

#include "map/snapshot_creation.h"
#include "runtime/runtime.h"

namespace evac {
namespace {

bool has_predecessor(const SessionToken& token, TokenId id) {
  return id != TokenId::none && std::ranges::count(token.predecessors, id) > 0;
}

/// True if the session `id`, whose cache began at `limit`, has run on the latest owner's host and
/// has missed no claim.
bool is_owner_token(const SessionState& state, TokenId id, Generation limit) {
  return id != TokenId::none && limit > state.outdated_limit &&
         (id == state.last_writer || std::ranges::count(state.owner_tokens, id) > 0);
}

/// Two hosts with one export name have two caches.
bool is_owner_session(const SessionState& state, const SessionIdentity& session) {
  return is_owner_token(state, session.token.id, session.token.limit) &&
         state.last_owner == session.client;
}

bool is_last_writer(const SessionState& state, const SessionIdentity& session) {
  return is_owner_session(state, session) && state.last_writer == session.token.id;
}

/// Returns the predecessor through which `token` inherits the ownership, or TokenId::none.
TokenId find_owner_predecessor(const SessionState& state, const SessionToken& token) {
  const auto found = std::ranges::find_if(
      token.predecessors, [&](TokenId id) { return is_owner_token(state, id, token.limit); });
  return found != token.predecessors.end() ? *found : TokenId::none;
}

bool succeeds_owner(const SessionState& state, const SessionToken& token) {
  return find_owner_predecessor(state, token) != TokenId::none;
}

bool has_unchanged_history(const SessionState& state, const SessionToken& token) {
  return state.last_claim == token.limit || succeeds_owner(state, token);
}

/// Only the session of its transfer writes to a partial, demoted or secondary volume.
bool may_write_contents(const VolumeRecord& volume, TokenId token) {
  return volume.transfer ? volume.transfer->token == token
                         : volume.mirror.role == MirrorRole::primary;
}

/// The transitions of one record at one revision of the map.
class OwnershipMachine {
 public:
  OwnershipMachine(VolumeRecord& volume, Revision revision)
      : volume_(volume), state_(volume.sessions), revision_(revision) {}

  OwnershipDecision operator()(const ActivateEvent& event) {
    const SessionIdentity& session = event.session;
    if (is_activated(session)) return {};
    state_.are_controllers_upgraded |= event.are_controllers_upgraded;
    const bool is_contended = has_other_writer(volume_, session);
    if (!may_write_contents(volume_, session.token.id) ||
        (!event.is_new_token && !has_eligible_token(session)) || is_fenced_session(session) ||
        (is_contended && !event.may_end_writer)) {
      if (event.is_new_token) return make_refusal(session);
      // The session will cache blocks that the writer changes under its present claim, and a
      // controller of release 0.4 ignores `refused_tokens`.
      if (is_contended && !state_.are_controllers_upgraded && has_valid_history(session))
        raise_claim();
      record_refusal(session);
      return make_refusal(session);
    }
    const bool is_successor =
        !session.token.predecessors.empty() && !is_last_writer(state_, session);
    if (is_successor && !is_contended) {
      supersede_standbys();
      record_standby(session);
      return {SessionOutcome::standby};
    }
    const bool is_reactivation = event.first_activation_id != Uuid();
    const TokenActivation connection{
        session.token.id, is_reactivation ? event.first_activation_id : session.activation_id};
    if (is_reactivation && !is_latest_open_token(volume_, connection))
      return {SessionOutcome::superseded};
    if (event.observed_generation != volume_.generation) return {SessionOutcome::superseded};
    const bool had_writer = state_.writer.has_value();
    start_activation(session);
    if (!event.is_new_token && state_.are_controllers_upgraded) record_connection(connection);
    // No eligible token has read since the claim of an uninterrupted writer.
    if (had_writer && is_last_writer(state_, session)) state_.writer = event.writer;
    // A token that the gateway has just made, as for nbdinfo, belongs to no guest.
    if (!event.is_new_token && session.token.id != state_.last_writer) record_contender(session);
    return {};
  }

  OwnershipDecision operator()(const ClaimEvent& event) {
    const SessionIdentity& session = event.session;
    const bool is_succession = event.is_standby && !is_last_writer(state_, session);
    if (!may_own(session, is_succession) || (is_succession && has_other_writer(volume_, session))) {
      if (event.is_persistent_token) record_refusal(session);
      return make_refusal(session);
    }
    if (is_succession) {
      // The destination can have reconnected, or another guest can have replaced it.
      if (event.standby_generation < state_.contender_generation)
        return {SessionOutcome::superseded};
      start_activation(session);
    }
    if (!is_activated(session)) return {SessionOutcome::superseded};
    state_.claimed_generation = volume_.generation;
    if (state_.writer) return {};
    state_.writer = event.writer;
    state_.last_writer = session.token.id;
    state_.last_owner = volume_.owner = session.client;
    state_.last_writer_activation = session.activation_id;
    state_.challenge = Revision::none;
    raise_claim();
    erase_standbys(session.token.id);
    std::erase_if(state_.token_activations, [&](const TokenActivation& activation) {
      return activation.token != session.token.id;
    });
    return {};
  }

  OwnershipDecision operator()(const BarrierEvent& event) {
    if (!is_activated(event.session)) {
      return may_own(event.session, false) ? OwnershipDecision{SessionOutcome::superseded}
                                           : make_refusal(event.session);
    }
    if (event.generation == volume_.generation) raise_own_barrier();
    return {};
  }

  OwnershipDecision operator()(const SnapshotBarrierEvent&) {
    raise_generation(true);
    return {};
  }

  OwnershipDecision operator()(const ProcessDisconnectionEvent& event) {
    if (state_.writer && state_.writer->instance == event.instance)
      state_.writer->is_polled = false;
    return {};
  }

  OwnershipDecision operator()(const ReleaseEvent& event) {
    if (event.is_reader) {
      std::erase(state_.token_activations,
                 TokenActivation{event.session.token.id, event.session.activation_id});
      return {};
    }
    std::erase_if(state_.standbys, [&](const Standby& standby) {
      return standby.activation_id == event.session.activation_id &&
             standby.token.id == event.session.token.id;
    });
    if (is_activated(event.session)) {
      // On a settled volume, this makes the writer's versions known as saved.
      if (state_.writer) raise_generation(event.has_unknown_write);
      state_.writer.reset();
      state_.activation.reset();
      erase_connection(event.session.token.id);
    }
    if (state_.last_writer == event.session.token.id &&
        state_.last_writer_activation == event.session.activation_id) {
      volume_.owner.clear();
      state_.challenge = Revision::none;
    }
    return {};
  }

  OwnershipDecision operator()(const EvictEvent&) {
    if (volume_.has_owner()) {
      if (!is_fenced_client(volume_, volume_.owner)) volume_.fences.owners.push_back(volume_.owner);
      volume_.owner.clear();
      volume_.fences.addition_revision = Revision{std::to_underlying(revision_) + 1};
    }
    end_all_sessions(state_.writer || volume_.is_shared);
    return {};
  }

  OwnershipDecision operator()(const DeletionEvent& event) {
    (*this)(EvictEvent{});
    state_.last_writer_activation = event.id;
    return {};
  }

  OwnershipDecision operator()(const SharedOpenEvent&) {
    if (find_pending_deletion(volume_)) state_.last_writer_activation = {};
    return {};
  }

  OwnershipDecision operator()(const RebuildEvent&) {
    end_all_sessions(true);
    // The transfer to a shared volume has no session that would end, and its writes can be lost.
    if (volume_.transfer) volume_.transfer->token = TokenId::none;
    // The values of a lost or diverged history are not comparable with those of this map.
    volume_.generation = state_.last_claim = Generation{std::to_underlying(revision_) + 1};
    // The rebuilt entries can have other members than those that were settled.
    volume_.settled_generation = Generation::none;
    abandon_snapshot_creation(volume_);
    return {};
  }

 private:
  bool is_activated(const SessionIdentity& session) const {
    return has_activation(volume_, session.activation_id) &&
           state_.activation->token == session.token.id;
  }

  bool has_valid_history(const SessionIdentity& session) const {
    return is_owner_session(state_, session) || has_unchanged_history(state_, session.token);
  }

  bool has_eligible_token(const SessionIdentity& session) const {
    return has_valid_history(session) && !is_refused_token(volume_, session.token);
  }

  /// A transfer that began after the fence of its host is not the writer that was fenced.
  bool is_fenced_session(const SessionIdentity& session) const {
    const bool is_later_transfer = volume_.transfer &&
                                   volume_.transfer->token == session.token.id &&
                                   has_eligible_token(session);
    return is_fenced_client(volume_, session.client) && !is_later_transfer;
  }

  bool may_own(const SessionIdentity& session, bool is_succession) const {
    return has_eligible_token(session) && !is_fenced_session(session) &&
           may_write_contents(volume_, session.token.id) &&
           (!volume_.has_owner() || volume_.owner == session.client ||
            (is_succession && succeeds_owner(state_, session.token)));
  }

  OwnershipDecision make_refusal(const SessionIdentity& session) const {
    return {SessionOutcome::refused, describe_refusal(volume_, session.client)};
  }

  Generation get_successor(Generation generation) const {
    return Generation{std::max(std::to_underlying(generation), std::to_underlying(revision_)) + 1};
  }

  void raise_claim() {
    state_.last_claim = get_successor(state_.last_claim);
    state_.outdated_limit = Generation::none;
    state_.owner_tokens.clear();
    state_.refused_tokens.clear();
    state_.earlier_activations.clear();
  }

  /// Makes the token of `session` ineligible, and no other unless the list is full.
  void record_refusal(const SessionIdentity& session) {
    std::vector<TokenId>& tokens = state_.refused_tokens;
    if (!has_valid_history(session) || session.token.id == state_.last_writer ||
        std::ranges::count(tokens, session.token.id) > 0) {
      return;
    }
    if (tokens.size() >= kMaximumRefusedTokenCount) raise_claim();
    tokens.push_back(session.token.id);
    std::vector<TokenId>& successors = state_.refused_successors;
    if (session.token.predecessors.empty() || std::ranges::count(successors, session.token.id) > 0)
      return;
    if (successors.size() >= kMaximumStandbyCount) successors.erase(successors.begin());
    successors.push_back(session.token.id);
  }

  void erase_connection(TokenId token) {
    std::erase_if(state_.token_activations,
                  [&](const TokenActivation& activation) { return activation.token == token; });
  }

  void record_connection(const TokenActivation& connection) {
    std::vector<TokenActivation>& activations = state_.token_activations;
    if (activations.size() >= kMaximumTokenActivationCount) activations.erase(activations.begin());
    activations.push_back(connection);
  }

  void supersede_standbys() {
    state_.contender_generation = get_successor(state_.contender_generation);
  }

  /// Erases the standby of `token`, and those that can no longer write.
  void erase_standbys(TokenId token) {
    std::erase_if(state_.standbys, [&](const Standby& standby) {
      return standby.token.id == token || !is_eligible(volume_, standby.token);
    });
  }

  void record_standby(const SessionIdentity& session) {
    erase_standbys(session.token.id);
    std::vector<Standby>& standbys = state_.standbys;
    if (standbys.size() >= kMaximumStandbyCount) standbys.erase(standbys.begin());
    standbys.push_back({session.activation_id, session.token, session.client});
  }

  void record_contender(const SessionIdentity& session) {
    supersede_standbys();
    if (session.client != state_.last_owner) return;
    std::vector<TokenId>& tokens = state_.owner_tokens;
    std::erase(tokens, session.token.id);
    if (tokens.size() >= kMaximumOwnerTokenCount) tokens.erase(tokens.begin());
    tokens.push_back(session.token.id);
  }

  /// `can_have_unknown_write` concerns the generation that ends.
  void raise_generation(bool can_have_unknown_write) {
    const bool stays_settled = volume_.is_settled() && !can_have_unknown_write;
    volume_.generation = get_successor(volume_.generation);
    if (stays_settled) volume_.settled_generation = volume_.generation;
    abort_snapshot_attempt(volume_);
  }

  /// The session learns the new generation from the response, so it needs no further claim.
  void raise_own_barrier() {
    raise_generation(state_.writer.has_value());
    if (state_.writer) state_.claimed_generation = volume_.generation;
  }

  void end_activation(bool can_have_writer) {
    raise_generation(can_have_writer);
    volume_.fences.is_unconfirmed |= can_have_writer;
    if (can_have_writer) state_.challenge = Revision::none;
    state_.writer.reset();
    state_.activation.reset();
  }

  void record_earlier_activation(const std::string& next_client) {
    std::vector<Activation>& activations = state_.earlier_activations;
    std::erase_if(activations,
                  [&](const Activation& activation) { return activation.client == next_client; });
    if (!state_.activation || state_.activation->client == next_client) return;
    if (activations.size() >= kMaximumEarlierActivationCount)
      activations.erase(activations.begin());
    activations.push_back(*state_.activation);
  }

  void start_activation(const SessionIdentity& session) {
    record_earlier_activation(session.client);
    end_activation(state_.writer.has_value());
    state_.activation = {session.activation_id, session.token.id, session.client};
    erase_connection(session.token.id);
    if (!is_last_writer(state_, session)) return;
    // The writer of a migrated record has not crashed, so `owner_tokens` have read beside it.
    if (state_.last_writer_activation == Uuid()) state_.owner_tokens.clear();
    state_.last_writer_activation = session.activation_id;
  }

  void end_all_sessions(bool can_have_writer) {
    end_activation(can_have_writer);
    state_.last_writer = TokenId::none;
    state_.last_owner.clear();
    state_.last_writer_activation = {};
    state_.challenge = Revision::none;
    state_.standbys.clear();
    state_.token_activations.clear();
    state_.refused_successors.clear();
    raise_claim();
  }

  VolumeRecord& volume_;
  SessionState& state_;
  Revision revision_;
};

}  // namespace

SessionPhase get_session_phase(const VolumeRecord& volume) {
  if (volume.sessions.writer) return SessionPhase::writing;
  return volume.sessions.activation ? SessionPhase::activated : SessionPhase::idle;
}

bool has_activation(const VolumeRecord& volume, Uuid activation_id) {
  return volume.sessions.activation && volume.sessions.activation->id == activation_id;
}

bool is_latest_connection(const VolumeRecord& volume, const TokenActivation& activation) {
  return std::ranges::count(volume.sessions.token_activations, activation) > 0;
}

bool is_latest_open_token(const VolumeRecord& volume, const TokenActivation& activation) {
  const SessionState& state = volume.sessions;
  for (const TokenActivation& other : std::views::reverse(state.token_activations)) {
    if (other == activation) return true;
    // The last writer has replaced no session that is still eligible.
    if (other.token != state.last_writer) break;
  }
  return false;
}

bool has_later_session(const VolumeRecord& volume, const std::string& client, TokenId token) {
  const SessionState& state = volume.sessions;
  const auto is_later = [&](const Activation& activation) {
    return activation.client == client && activation.token != token;
  };
  return (state.activation && is_later(*state.activation)) ||
         std::ranges::any_of(state.earlier_activations, is_later);
}

bool is_unreleased_writer(const VolumeRecord& volume, TokenId token) {
  return volume.has_owner() && volume.sessions.last_writer == token;
}

std::optional<Uuid> find_pending_deletion(const VolumeRecord& volume) {
  const SessionState& state = volume.sessions;
  if (state.last_writer != TokenId::none || state.last_writer_activation == Uuid()) return {};
  return state.last_writer_activation;
}

bool is_fenced_client(const VolumeRecord& volume, const std::string& client) {
  return std::ranges::count(volume.fences.owners, client) > 0;
}

Result<void> check_no_owner(const VolumeRecord& volume, std::string_view remedy) {
  if (volume.has_owner()) {
    return make_error(ErrorCode::fenced,
                      "volume '{}' is in use by its owner {}; disconnect it, or {}", volume.name,
                      volume.owner, remedy);
  }
  for (const Standby& standby : volume.sessions.standbys) {
    if (!is_eligible(volume, standby.token)) continue;
    return make_error(ErrorCode::fenced,
                      "volume '{}' is in use by {}, the destination of a live migration; "
                      "disconnect it, or {}",
                      volume.name, standby.client, remedy);
  }
  return {};
}

std::string describe_refusal(const VolumeRecord& volume, const std::string& client) {
  const std::string owner = volume.has_owner() ? fmt::format(" (owned by {})", volume.owner) : "";
  if (is_fenced_client(volume, client)) {
    return fmt::format(
        "write refused: {0} is fenced from volume '{1}'{2} until an operator runs "
        "`evac volume unfence {1} {0}`",
        client, volume.name, owner);
  }
  if (volume.mirror.role != MirrorRole::primary) {
    return fmt::format("write refused: volume '{}' is not a primary; see `evac mirror status`",
                       volume.name);
  }
  if (const Result<void> complete = check_complete(volume); !complete) {
    return "write refused: " + complete.error().message;
  }
  if (volume.has_owner() && volume.owner != client) {
    return fmt::format("write refused: volume '{}' is owned by {}", volume.name, volume.owner);
  }
  return fmt::format(
      "write refused: volume '{}'{} has refused this session, or was fenced or has had another "
      "writer since this session began; reconnect to write, with newly printed options or a new "
      "attachment",
      volume.name, owner);
}

SessionToken make_session_token(const VolumeRecord& volume) {
  return {TokenId{std::max<uint64_t>(get_random().draw_uuid().low, 1)}, volume.sessions.last_claim};
}

SessionToken make_successor_token(const VolumeRecord& volume, const SessionToken& source) {
  SessionToken token{make_session_token(volume).id, source.limit, {source.id}};
  // The guest has not written since its previous migration.
  if (const TokenId id = find_owner_predecessor(volume.sessions, source); id != TokenId::none) {
    token.predecessors.push_back(id);
  }
  return token;
}

bool is_refused_token(const VolumeRecord& volume, const SessionToken& token) {
  const SessionState& state = volume.sessions;
  const auto is_in_lineage = [&](TokenId id) {
    return id == token.id || has_predecessor(token, id);
  };
  return token.id != state.last_writer &&
         (std::ranges::any_of(state.refused_tokens, is_in_lineage) ||
          std::ranges::any_of(state.refused_successors, is_in_lineage));
}

bool is_eligible(const VolumeRecord& volume, const SessionToken& token) {
  return (is_owner_token(volume.sessions, token.id, token.limit) ||
          has_unchanged_history(volume.sessions, token)) &&
         !is_refused_token(volume, token);
}

bool has_other_writer(const VolumeRecord& volume, const SessionIdentity& session) {
  const SessionState& state = volume.sessions;
  return state.writer && !is_last_writer(state, session) &&
         !has_predecessor(session.token, state.last_writer);
}

OwnershipDecision apply_ownership_event(VolumeRecord& volume, const OwnershipEvent& event,
                                        Revision revision) {
  const Generation previous_generation = volume.generation;
  OwnershipDecision decision = std::visit(OwnershipMachine(volume, revision), event);
  SessionState& state = volume.sessions;
  state.is_initialized |= volume.generation != previous_generation;
  EVAC_CHECK(volume.settled_generation <= volume.generation);
  EVAC_CHECK(!state.writer || (state.activation && state.activation->token == state.last_writer &&
                               volume.owner == state.last_owner));
  return decision;
}

}  // namespace evac
