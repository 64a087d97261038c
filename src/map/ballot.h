#pragma once

#include "base/ids.h"

/// A ballot is a version under which the replicas decide a block after a takeover. The ballots of a
/// generation lie above all versions of earlier generations, and below its own writes; see
/// docs/design/takeover.md.
namespace evac {

/// The major part of a shared volume's version is a time in nanoseconds. A generation is a map
/// revision, which a recovery raises to the time in microseconds. A wrong clock that is below this
/// only causes a repeated read.
inline constexpr uint64_t kMinimumSharedMajor = uint64_t{1} << 56U;

/// True if `version` precedes the writes of `generation`, as its ballots do.
inline bool is_fenced_version(Version version, Generation generation) {
  return Generation{version.major} < generation;
}

/// Whether a lower generation can still change the fenced version that a replica reports. The
/// numeric values are part of the wire format.
enum class BallotState : uint8_t {
  /// The replica has a higher promise or an incomplete fenced write, or has not checked.
  unstable = 0,
  stable = 1,
  /// In addition, the version is a ballot that the replica accepts at its epoch and generation.
  accepted = 2,
};

bool is_ballot(Version version);
/// Precondition: `is_ballot(ballot)`.
inline Generation get_ballot_generation(Version ballot) { return Generation{ballot.major + 1}; }

/// Returns a ballot of `generation` above all that were chosen before the map reached `revision`,
/// or zero for Generation::none.
Version make_first_ballot(Generation generation, Revision revision);
/// Fails if the revision of `ballot` has no further ballot.
Result<Version> make_next_ballot(Version ballot);

}  // namespace evac
