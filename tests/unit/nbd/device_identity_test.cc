#include "nbd/kernel/device_identity.h"

#include <gtest/gtest.h>

#include "nbd/export_name.h"

namespace evac::nbd::device_identity_test {
namespace {

TEST(DeviceIdentityTest, BackendKeepsTheLimitOfTheFirstOpen) {
  const DeviceIdentity identity{"scans", {1, 2}, {{{3, 4}, {5, 6}, Generation{7}, HostCacheId{9}}}};
  EXPECT_EQ(parse_backend(format_backend(identity))->binding->cache_id, HostCacheId{9});
  const VolumeRecord volume{.generation = Generation{50}};
  EXPECT_EQ(parse_backend(format_backend(identity))->get_generation_limit(volume), Generation{7});
  EXPECT_FALSE(parse_backend(format_backend(identity) + " 8"));
}

TEST(DeviceIdentityTest, BackendOfEarlierReleasePermitsOnlyTheLatestOwner) {
  const DeviceIdentity identity =
      parse_backend(fmt::format("evacstore scans {}", Uuid{1, 2})).value();
  EXPECT_TRUE(identity.matches_volume({}, {.creation_id = {1, 2}}));
  EXPECT_FALSE(identity.matches_volume({}, {.creation_id = {1, 3}}));
  EXPECT_EQ(identity.get_generation_limit({.generation = Generation{50}, .former_owner = "b"}),
            Generation{50});
}

TEST(ExportNameTest, MalformedGenerationLimitSelectsNoVolume) {
  const std::string prefix = fmt::format("a.1@{}", Uuid{1, 2});
  const ExportName name = parse_export_name(prefix + ".17");
  EXPECT_EQ(name.volume_name, "a.1");
  EXPECT_EQ(name.generation_limit, Generation{17});
  EXPECT_EQ(parse_export_name(prefix + ".17.5").cache_id, HostCacheId{5});
  for (const char* suffix :
       {".17.", ".17.0", ".0.5", ".17.5.5", ".", ".0", ".17x", ".-1", ".99999999999999999999"}) {
    EXPECT_EQ(parse_export_name(prefix + suffix).volume_name, prefix + suffix);
  }
}

}  // namespace
}  // namespace evac::nbd::device_identity_test
