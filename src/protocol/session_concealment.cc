#include "protocol/session_concealment.h"

#include "protocol/access.h"

namespace evac {
namespace {

/// Leaves 48 bits of a token to guess.
constexpr uint64_t kVisibleIdMask = 0xffff;

uint64_t conceal_bits(uint64_t bits) { return (bits & kVisibleIdMask) | (kVisibleIdMask + 1); }

TokenId conceal_id(TokenId id) {
  return id == TokenId::none ? id : TokenId{conceal_bits(std::to_underlying(id))};
}

Uuid conceal_id(Uuid id) { return id == Uuid() ? id : Uuid{.low = conceal_bits(id.low)}; }

}  // namespace

VolumeRecord conceal_sessions(VolumeRecord volume, const std::optional<PeerIdentity>& receiver) {
  if (!is_restricted(receiver)) return volume;
  const auto is_foreign = [prefix = receiver->name + "@"](const std::string& client) {
    return !client.starts_with(prefix);
  };
  const auto conceal = [](auto& id) { id = conceal_id(id); };
  SessionState& state = volume.sessions;
  const bool is_writer_active =
      volume.has_owner() || (state.activation && state.activation->token == state.last_writer);
  if (state.activation && is_foreign(state.activation->client)) {
    conceal(state.activation->id);
    conceal(state.activation->token);
  }
  if (state.last_writer != TokenId::none && is_foreign(state.last_owner)) {
    conceal(state.last_writer);
    // A released session never uses the id again, and `volume export` compares it across
    // opens of other sessions, and across controllers of release 0.4, which conceal nothing.
    if (is_writer_active) conceal(state.last_writer_activation);
  }
  if (is_foreign(state.last_owner)) std::ranges::for_each(state.owner_tokens, conceal);
  for (Standby& standby : state.standbys) {
    if (!is_foreign(standby.client)) continue;
    conceal(standby.activation_id);
    conceal(standby.token.id);
    std::ranges::for_each(standby.token.predecessors, conceal);
  }
  // Only gateways need them.
  state.token_activations.clear();
  state.earlier_activations.clear();
  // No restricted role runs a transfer.
  if (volume.transfer) conceal(volume.transfer->token);
  return volume;
}

VolumeRecord reveal_token(VolumeRecord volume, const SessionToken& token) {
  const auto reveal = [&sessions = volume.sessions](TokenId id) {
    if (sessions.last_writer == conceal_id(id)) sessions.last_writer = id;
    std::ranges::replace(sessions.owner_tokens, conceal_id(id), id);
  };
  reveal(token.id);
  std::ranges::for_each(token.predecessors, reveal);
  return volume;
}

}  // namespace evac
