#pragma once

#include <optional>

#include "map/session_state.h"

/// Parts of a volume record of format 3. Only migrate_volume_ownership reads them.
namespace evac {

struct OldHostCache {
  static constexpr size_t kPositionalFieldCount = 3;

  /// Its upper half is OldHostCacheHistory::added_count when the export name was printed.
  TokenId id = TokenId::none;
  /// An unfinished writer from this generation on can have changed a block that the host has read.
  Generation uncompared_generation = Generation::none;
  Uuid open_id;
  Generation unsettled_generation = Generation::none;
  /// If either is set, the host can have read a block that was not decided.
  std::optional<Uuid> provisional_open_id;
  bool has_lost_provisional_reads = false;
};

struct OldHostCacheHistory {
  static constexpr size_t kPositionalFieldCount = 3;

  uint32_t added_count = 0;
  /// Above 0 if a record was dropped for lack of space.
  uint32_t displacement_bound = 0;
  /// The latest cache that has written. A writer without a cache id can have followed it.
  TokenId writer_id = TokenId::none;
  uint32_t unsettled_displacement_bound = 0;
};

struct Format3Ownership {
  /// The owner that has released the volume, until it has the next one.
  Reserved<std::string> former_owner;
  /// The volume's generation when the latest owner followed another owner.
  Reserved<Generation> preceding_generation;
  Reserved<std::vector<OldHostCache>> host_caches;
  Reserved<OldHostCacheHistory> host_cache_history;
  ReservedTag challenge_count;
  /// The latest writer that was superseded, or has released the volume after an unanswered write.
  Reserved<Generation> unfinished_generation;
  ReservedTag earlier_unfinished_generation;
  ReservedTag withdrawn_claims;
};

}  // namespace evac
