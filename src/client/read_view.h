#pragma once

#include <algorithm>
#include <utility>

#include "map/ballot.h"

namespace evac {

/// What a reader knows before it sends a read; see "Read" in docs/design/protocol.md. A read quorum
/// suffices for a version that is known to be saved. Any other needs the whole write set, so the
/// default value is safe for every reader.
struct ReadView {
  /// For a reader that never writes what it has read, and for a shared volume. A block that it has
  /// read can still change by an abandoned write. The arguments are those of any earlier state of
  /// the volume's record.
  static ReadView make_for_reader(Generation generation, Generation settled_generation) {
    // Version 0 is saved from the creation of the volume.
    return {generation, std::max(settled_generation, Generation{1})};
  }

  /// For the session of `generation`, whose blocks change only by its own writes.
  /// `first_generation` is the lowest generation since which no other session can have written.
  /// `unacknowledged_version` is the lowest version of the session's writes to the blocks of the
  /// read that are in progress or have an unknown outcome, or else its next version.
  static ReadView make_for_session(Generation generation, Generation settled_generation,
                                   Generation first_generation, Version unacknowledged_version) {
    // An abandoned write of a generation in between could replace an older, settled version.
    const bool is_settled = settled_generation >= first_generation;
    return {generation,
            is_settled ? settled_generation : Generation::none,
            {std::to_underlying(first_generation), 0},
            unacknowledged_version};
  }

  /// Nothing that a ready snapshot reads is undecided.
  static ReadView make_for_snapshot(Layer limit) { return {.limit = limit}; }

  bool is_for_snapshot() const { return limit != kHeadLimit; }
  /// `reported_generation` is the highest one in the replicas' responses.
  bool is_known_saved(Version version, Generation reported_generation = Generation::none) const {
    if (is_for_standby && reported_generation > generation) return false;
    return is_for_snapshot() || is_fenced_version(version, settled_generation) ||
           (!is_ballot(version) && version >= first_own_version &&
            version < unacknowledged_version);
  }

  /// Fences each replica that answers.
  Generation generation = Generation::none;
  Generation settled_generation = Generation::none;
  Version first_own_version;
  Version unacknowledged_version;
  Layer limit = kHeadLimit;
  /// The reader inherits the cache of the writer, whose failed write a later generation can have
  /// fenced.
  bool is_for_standby = false;
};

}  // namespace evac
