// The request slots of a disk that one client name may hold.

#include "protocol/access.h"
#include "protocol/heartbeat_timing.h"
#include "protocol/range_messages.h"
#include "simulation/scripted_extent.h"

namespace evac::simulation::client_share_test {
namespace {

class ClientShareTest : public ScriptedExtentTest {
 protected:
  static constexpr uint32_t kSlotCount = 1024;
  /// A read with a generation that the map lacks holds its slots for kRevisionDeliveryTimeout.
  static constexpr Generation kFalseGeneration{1ULL << 40U};
  static constexpr Duration kResponseTime = kRevisionDeliveryTimeout / 10;

  struct Tenant {
    std::unique_ptr<Network> network;
    std::unique_ptr<VolumeClient> client;
    uint32_t served_block_count = 0;
    uint32_t refused_block_count = 0;
    TaskScope reads;
  };

  void run_tenants(const std::function<Task<void>(Tenant&, Tenant&)>& script) {
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await create_extent(client));
      std::map<std::string, Tenant> tenants;
      for (const char* name : {"alice", "bob"}) {
        fabric.set_identity(name, {kClientRole, name, {"volume"}});
        Tenant& tenant = tenants[name];
        tenant.network = fabric.create_network(name);
        tenant.client = std::make_unique<VolumeClient>(
            *tenant.network,
            VolumeClientOptions{.controllers = cluster.get_controller_addresses()});
      }
      co_await script(tenants["alice"], tenants["bob"]);
      co_return {};
    });
  }

  Task<void> read_range(Tenant& tenant, uint32_t block_count, Generation generation) {
    const auto response =
        co_await call_replica(*tenant.client, entry.current[0], generation,
                              ReadRangeRequest{.range = BlockRange::cover_blocks(block_count)});
    if (response) {
      tenant.served_block_count += block_count;
    } else if (response.error().code == ErrorCode::overloaded) {
      tenant.refused_block_count += block_count;
    }
  }

  /// Starts reads of `block_count` blocks in total, and waits for kResponseTime.
  Task<void> start_reads(Tenant& tenant, uint32_t block_count,
                         Generation generation = Generation::none) {
    for (uint32_t first = 0; first < block_count; first += kExtentBlocks) {
      tenant.reads.spawn(
          read_range(tenant, std::min(kExtentBlocks, block_count - first), generation));
    }
    co_await sleep_for(kResponseTime);
  }
};

TEST_F(ClientShareTest, ClientHoldsExactlyHalfOfTheSlots) {
  run_tenants([&](Tenant& tenant, Tenant&) -> Task<void> {
    co_await start_reads(tenant, kSlotCount / 2 - 1, kFalseGeneration);
    co_await start_reads(tenant, 1);
    EXPECT_EQ(tenant.served_block_count, 1);
    co_await start_reads(tenant, 1, kFalseGeneration);
    co_await start_reads(tenant, 1);
    EXPECT_EQ(tenant.served_block_count, 1);
    co_await tenant.reads.join();
    EXPECT_EQ(tenant.served_block_count, 2);
  });
}

TEST_F(ClientShareTest, ClientWithFullQueueLeavesTheOtherHalfOfTheSlots) {
  run_tenants([&](Tenant& tenant, Tenant& other) -> Task<void> {
    co_await start_reads(tenant, kSlotCount + 1, kFalseGeneration);
    EXPECT_EQ(tenant.refused_block_count, 1);
    co_await start_reads(other, kSlotCount / 2 - 1, kFalseGeneration);
    co_await start_reads(other, 1);
    EXPECT_EQ(other.served_block_count, 1);
    EXPECT_EQ(other.refused_block_count, 0);
  });
}

}  // namespace
}  // namespace evac::simulation::client_share_test
