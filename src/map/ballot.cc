#include "map/ballot.h"

namespace evac {
namespace {

/// The minor part of a ballot is this bit, a revision of 52 bits, and a round.
constexpr uint64_t kBallotBit = uint64_t{1} << 63U;
constexpr uint64_t kRoundCount = uint64_t{1} << 11U;

}  // namespace

bool is_ballot(Version version) {
  return version.minor >= kBallotBit && version.major < kMinimumSharedMajor;
}

Version make_first_ballot(Generation generation, Revision revision) {
  if (generation == Generation::none) return {};
  return {std::to_underlying(generation) - 1,
          kBallotBit | std::to_underlying(revision) * kRoundCount};
}

Result<Version> make_next_ballot(Version ballot) {
  if ((ballot.minor + 1) % kRoundCount != 0) return Version{ballot.major, ballot.minor + 1};
  return make_error(ErrorCode::unavailable, "ballot={} is the last one until the map changes",
                    ballot);
}

}  // namespace evac
