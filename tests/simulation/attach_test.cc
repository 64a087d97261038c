#include "net/rpc/rpc_server.h"
#include "protocol/client_messages.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation {
namespace {

using AttachTest = ScriptedClusterTest;

TEST_F(AttachTest, WritesWholeBlockWhileControllersRefuseAttachForOverload) {
  run_script([&](Network& network) -> Task<Result<void>> {
    co_await sleep_for(kStartTime);
    std::vector<std::string> addresses = cluster.get_controller_addresses();
    addresses.emplace_back("client:7000");
    VolumeClient client(network, {.controllers = addresses});
    EVAC_CO_TRY(co_await create_volume(client, "volume"));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->read(0, 1));

    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    size_t refusal_count = 0;
    const auto refuse_attach = [&](const AttachVolumeRequest&,
                                   const RpcServer::Peer&) -> Task<Result<EmptyResponse>> {
      ++refusal_count;
      co_return make_error(ErrorCode::overloaded, "the admission queue is full");
    };
    RpcServer overloaded_controller;
    overloaded_controller.add_handler<AttachVolumeRequest>(refuse_attach);
    overloaded_controller.start(EVAC_CO_TRY(network.listen(addresses.back())));

    const TimePoint start_time = get_now();
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    EXPECT_LT(get_now() - start_time, 1200ms);
    EXPECT_GT(refusal_count, 0);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation
