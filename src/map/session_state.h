#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"

/// The part of a volume's record that orders its writer sessions; see docs/design/takeover.md.
namespace evac {

enum class TokenId : uint64_t { none = 0 };

/// The `last_claim` of a new volume.
inline constexpr Generation kInitialClaim{1};
/// Identifies the last writer of a migrated record, if that had no token.
inline constexpr TokenId kMigratedWriterToken{UINT64_MAX};
inline constexpr size_t kMaximumPredecessorCount = 2;
inline constexpr size_t kMaximumOwnerTokenCount = 8;
inline constexpr size_t kMaximumStandbyCount = 8;
inline constexpr size_t kMaximumRefusedTokenCount = 32;
inline constexpr size_t kMaximumTokenActivationCount = 16;
inline constexpr size_t kMaximumEarlierActivationCount = 4;

/// Identifies a session, which is one cache of a volume's blocks, across its connections.
struct SessionToken {
  static constexpr size_t kPositionalFieldCount = 3;

  auto operator<=>(const SessionToken&) const = default;

  TokenId id = TokenId::none;
  /// The volume's `last_claim` when the session began.
  Generation limit = Generation::none;
  /// Set for the destination of a live migration: the sessions whose cache it inherits.
  std::vector<TokenId> predecessors;
};

/// One writable open or reconnection of a session.
struct Activation {
  static constexpr size_t kPositionalFieldCount = 3;

  /// Random, and chosen by the session.
  Uuid id;
  TokenId token = TokenId::none;
  /// Has the form of VolumeRecord::owner.
  std::string client;
};

/// The activation with which the latest connection of a token has begun.
struct TokenActivation {
  static constexpr size_t kPositionalFieldCount = 2;

  bool operator==(const TokenActivation&) const = default;

  TokenId token = TokenId::none;
  Uuid id;
};

/// The open of the destination of a live migration, which has not claimed the volume.
struct Standby {
  static constexpr size_t kPositionalFieldCount = 3;

  Uuid activation_id;
  SessionToken token;
  /// Has the form of VolumeRecord::owner.
  std::string client;
};

/// The client thread that sends the writes of an activation.
struct WriterProcess {
  static constexpr size_t kPositionalFieldCount = 2;

  Uuid instance;
  /// Every report of `instance` with a higher sequence number lists the session while it has a
  /// connection.
  uint64_t report_sequence_number = 0;
  /// The process reports only within its application's calls, and no controller has seen its
  /// connection end. Its silence is then no evidence of a failure.
  bool is_polled = false;
};

/// Only apply_ownership_event changes it.
struct SessionState {
  static constexpr size_t kPositionalFieldCount = 6;

  /// The only activation that can claim or write.
  std::optional<Activation> activation;
  /// Present once `activation` has claimed the volume, or has inherited the claim of its token.
  std::optional<WriterProcess> writer;
  /// The token and the client of the latest claim. An eviction clears them.
  TokenId last_writer = TokenId::none;
  std::string last_owner;
  /// Raised whenever the caches of all sessions other than `last_writer` can become outdated.
  Generation last_claim = kInitialClaim;
  /// False until the first generation, and in a record of formats 1 to 3.
  bool is_initialized = false;
  /// Identifies a pending query whether any controller still receives the owner's reports.
  Revision challenge = Revision::none;
  /// The latest activation of `last_writer`. Only its release ends the ownership. Without a
  /// `last_writer`, it is the id of a pending DeletionEvent.
  Uuid last_writer_activation;
  /// Of a migrated record: `last_writer` or one of `owner_tokens` has missed another session's
  /// writes unless its limit exceeds this.
  Generation outdated_limit = Generation::none;
  /// The other tokens that `last_owner` has activated since `last_claim` rose, oldest first. Like
  /// `last_writer`, each is eligible on that host, and passes the ownership on to its successors.
  std::vector<TokenId> owner_tokens;
  /// Raised by each open of an existing token other than `last_writer`. It supersedes the standbys
  /// that have opened before.
  Generation contender_generation = Generation::none;
  /// The latest generation under which a writer may send. A snapshot waits for the writer's report
  /// while this is the volume's generation.
  Generation claimed_generation = Generation::none;
  /// The latest one of each token, until its claim or release; oldest first. Its guest can be
  /// running while the token is eligible, also after the source has released the volume.
  std::vector<Standby> standbys;
  /// The tokens that were refused since `last_claim` rose. They and their successors are
  /// ineligible.
  std::vector<TokenId> refused_tokens;
  /// Oldest first. Only these connections of exported tokens can activate again.
  std::vector<TokenActivation> token_activations;
  /// For each of the last clients, its latest activation that another client's has ended since the
  /// latest claim; oldest first.
  std::vector<Activation> earlier_activations;
  /// The last refused tokens with predecessors, which a claim of one of those would make eligible.
  std::vector<TokenId> refused_successors;
  /// An activation has shown that the cluster has no controller of release 0.4.
  bool are_controllers_upgraded = false;
  UnknownFields unknown_fields;
};

}  // namespace evac
