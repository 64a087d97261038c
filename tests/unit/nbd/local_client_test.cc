#include "nbd/local_client.h"

#include <gtest/gtest.h>

namespace evac::nbd::local_client_test {
namespace {

constexpr uint32_t kSubnetMask = 0xffffff00;
constexpr uint32_t kOwnAddress = 0x0a000001;
constexpr uint32_t kFloatingAddress = 0x0a000032;
constexpr uint32_t kOtherNetworkAddress = 0x0a000101;

TEST(LocalClientTest, FloatingAddressResolvesToThePrimaryAddressOfItsSubnet) {
  const InterfaceAddress other{kOtherNetworkAddress, kSubnetMask};
  const InterfaceAddress own{kOwnAddress, kSubnetMask};
  EXPECT_EQ(select_primary_address({other, {kFloatingAddress, UINT32_MAX}, own}, kFloatingAddress),
            kOwnAddress);
  EXPECT_EQ(select_primary_address({own, {kFloatingAddress, kSubnetMask}}, kFloatingAddress),
            kOwnAddress);
  EXPECT_EQ(select_primary_address({other, own}, kOwnAddress), kOwnAddress);
  EXPECT_EQ(select_primary_address({other, {kFloatingAddress, UINT32_MAX}}, kFloatingAddress),
            kFloatingAddress);
}

}  // namespace
}  // namespace evac::nbd::local_client_test
