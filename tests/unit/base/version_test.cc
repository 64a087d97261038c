#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "base/ids.h"

namespace evac::version_test {
namespace {

/// A map recovery raises the revision to the time in microseconds.
constexpr uint64_t kRecoveredRevision = uint64_t{1} << 51U;

TEST(VersionTest, ReportsKindAndGenerationOfEachConstructor) {
  const Generation generation{kRecoveredRevision};
  const Revision revision{kRecoveredRevision};
  const std::array<std::tuple<Version, VersionKind, Generation>, 5> cases = {{
      {{}, VersionKind::none, Generation::none},
      {Version::make_exclusive(generation, 1), VersionKind::exclusive, generation},
      {Version::make_ballot(generation, revision, 3), VersionKind::ballot, generation},
      {{1'800'000'000'000'000'000, UINT64_MAX}, VersionKind::timestamp, Generation::none},
      {Version::make_reserved(revision, 1, 2), VersionKind::reserved, Generation::none},
  }};
  for (const auto& [version, expected_kind, expected_generation] : cases) {
    EXPECT_EQ(version.get_kind(), expected_kind);
    EXPECT_EQ(version.get_generation(), expected_generation);
    EXPECT_EQ(decode_value<Version>(encode_value(version)).value(), version);
  }
}

TEST(VersionTest, OrdersAllKinds) {
  // The latest possible clock, followed by 2^48 writes.
  const Version highest_timestamp{uint64_t{INT64_MAX} + (uint64_t{4096} << 48U), UINT64_MAX};
  const std::array versions = {
      Version{},
      Version::make_exclusive(Generation{4}, uint64_t{1} << 62U),
      Version::make_ballot(Generation{5}, Revision{6}, Version::kBallotRoundCount - 1),
      Version::make_ballot(Generation{5}, Revision{7}, 0),
      Version::make_exclusive(Generation{5}, 1),
      highest_timestamp,
      Version::make_reserved(Revision::none, 0),
      Version::make_reserved(Revision{1}, 7, Version::kIssuerCount - 1),
      Version::make_reserved(Revision{1}, 7, Version::kIssuerCount - 1).advance_counter(1),
      Version::make_reserved(Revision{1}, 8, 1),
      Version::make_reserved(Revision{2}, 0)};
  EXPECT_EQ(std::ranges::adjacent_find(versions, std::greater_equal()), versions.end());
}

}  // namespace
}  // namespace evac::version_test
