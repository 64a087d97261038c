// Clients that do not know stripes.

#include "protocol/client_messages.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation {
namespace {

using StripeSupportTest = ScriptedClusterTest;

TEST_F(StripeSupportTest, ClientWithoutStripesOpensOnlyContiguousVolumes) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    ControllerClient& controllers = client.get_controllers();
    EVAC_CO_TRY(co_await create_volume(client, "contiguous"));
    EVAC_CO_TRY(co_await controllers.call(CreateVolumeRequest{.name = "striped",
                                                              .size_bytes = 2 * kExtentSize,
                                                              .stripe_width = 2,
                                                              .stripe_unit_blocks = 1}));
    EVAC_CO_TRY(co_await controllers.call(OpenVolumeRequest{"contiguous"}));
    const auto refusal = co_await controllers.call(OpenVolumeRequest{"striped"});
    EXPECT_TRUE(!refusal && refusal.error().message.contains("upgrade this program"));
    EVAC_CO_TRY(co_await client.open_volume("striped"));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation
