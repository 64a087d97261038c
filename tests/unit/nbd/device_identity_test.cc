#include "nbd/kernel/device_identity.h"

#include <gtest/gtest.h>

#include "nbd/export_name.h"

namespace evac::nbd::device_identity_test {
namespace {

TEST(DeviceIdentityTest, BackendKeepsTheTokenOfTheFirstOpen) {
  const SessionToken token{TokenId{9}, Generation{7}};
  const DeviceIdentity identity{"scans", {1, 2}, {{{3, 4}, {5, 6}, token}}};
  EXPECT_EQ(parse_backend(format_backend(identity))->get_token(), token);
  EXPECT_FALSE(parse_backend(format_backend(identity) + " 8"));
}

TEST(DeviceIdentityTest, BackendOfEarlierReleasePermitsOnlyTheLatestOwner) {
  const DeviceIdentity identity =
      parse_backend(fmt::format("evacstore scans {}", Uuid{1, 2})).value();
  EXPECT_TRUE(identity.matches_volume({}, {.creation_id = {1, 2}}));
  EXPECT_FALSE(identity.matches_volume({}, {.creation_id = {1, 3}}));
  EXPECT_EQ(identity.get_token(), (SessionToken{kMigratedWriterToken, kInitialClaim}));
}

TEST(ExportNameTest, MalformedTokenSelectsNoVolume) {
  const std::string prefix = fmt::format("a.1@{}", Uuid{1, 2});
  const ExportName name = parse_export_name(prefix + ".17");
  EXPECT_EQ(name.volume_name, "a.1");
  EXPECT_EQ(name.token.limit, Generation{17});
  EXPECT_EQ(parse_export_name(prefix + ".17.5").token.id, TokenId{5});
  EXPECT_EQ(parse_export_name(prefix + ".17.5.6").token.predecessors, std::vector{TokenId{6}});
  for (const char* suffix : {".17.", ".17.0", ".0.5", ".17.5.5.5.5", ".", ".0", ".17x", ".-1",
                             ".99999999999999999999"}) {
    EXPECT_EQ(parse_export_name(prefix + suffix).volume_name, prefix + suffix);
  }
}

}  // namespace
}  // namespace evac::nbd::device_identity_test
