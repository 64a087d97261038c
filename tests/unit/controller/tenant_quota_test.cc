#include "controller/services/tenant_quota.h"

#include <gmock/gmock.h>

#include "map/map_keys.h"
#include "protocol/access.h"

namespace evac::tenant_quota_test {
namespace {

TEST(TenantQuotaTest, BoundsTheNumberOfVolumes) {
  const RpcPeer peer{.identity = PeerIdentity{.role = std::string(kProvisionerRole),
                                              .volume_prefix = "acme-",
                                              .quota_bytes = kGiB}};
  const auto make_volume = [](uint64_t number) {
    return VolumeRecord{.id = VolumeId{number}, .name = fmt::format("acme-{}", number)};
  };
  MapState state;
  for (uint64_t number = 1; number <= kMaximumTenantVolumeCount; ++number) {
    const VolumeRecord volume = make_volume(number);
    if (number == kMaximumTenantVolumeCount) EXPECT_TRUE(check_quota(state, peer, volume, 512));
    ASSERT_TRUE(state.apply(encode_record(make_volume_key(volume.id), volume), Revision{number}));
  }
  const Result<void> creation =
      check_quota(state, peer, make_volume(kMaximumTenantVolumeCount + 1), 512);
  ASSERT_FALSE(creation);
  EXPECT_THAT(creation.error().message, testing::HasSubstr("maximum of 16384 volumes"));
  EXPECT_TRUE(check_quota(state, peer, make_volume(1), kMiB));
}

}  // namespace
}  // namespace evac::tenant_quota_test
