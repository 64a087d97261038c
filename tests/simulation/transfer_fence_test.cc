#include <gmock/gmock.h>

#include "client/volume_transfer.h"
#include "protocol/loss_messages.h"
#include "protocol/snapshot_messages.h"
#include "protocol/storage_messages.h"
#include "simulation/map_recovery_fixture.h"
#include "support/journal_damage.h"

namespace evac::simulation::transfer_fence_test {
namespace {

/// The parameter says whether the volume is shared.
class TransferFenceTest : public MapRecoveryTest, public testing::WithParamInterface<bool> {
 protected:
  TransferFenceTest() : MapRecoveryTest({.server_count = 6, .extent_blocks = kExtentBlocks}) {}

  /// Creates the partial volume "scans", and writes the value 1 to its only extent.
  static Task<Result<TransferTarget>> write_partial_volume(VolumeClient& client) {
    const CreateVolumeRequest request{
        .name = "scans", .size_bytes = kExtentSize, .is_shared = GetParam(), .stripe_width = 1};
    const VolumeTransfer transfer{.source = {1, 1}, .command = "restore"};
    const TransferTarget target =
        EVAC_CO_TRY(co_await begin_creating_transfer(client, request, transfer));
    EVAC_CO_TRY(co_await target.volume->write(0, make_block(1)));
    co_return target;
  }

  Task<Result<void>> expect_repetition(VolumeClient& client, TransferTarget target) {
    const Result<void> result = co_await finish_transfer(client, target);
    EXPECT_TRUE(!result && result.error().code == ErrorCode::fenced);
    EVAC_CO_TRY(
        co_await finish_transfer(client, EVAC_CO_TRY(co_await write_partial_volume(client))));
    co_return co_await expect_value("scans", 1, 1);
  }
};

TEST_P(TransferFenceTest, AcceptedLossFailsTheTransfer) {
  run_operator([&]() -> Task<Result<void>> {
    const auto client = create_client();
    const TransferTarget target = EVAC_CO_TRY(co_await write_partial_volume(*client));
    const std::vector<Machine*> members = stop_members({target.record.id, 0});
    co_await sleep_for(kStartTime);
    EVAC_CO_TRY(co_await change_disks(DiskAction::mark_failed, members));
    EVAC_CO_TRY(co_await call_controller(AcceptLossRequest{target.record.id, {0}}));
    co_return co_await expect_repetition(*client, target);
  });
}

TEST_P(TransferFenceTest, AcceptedSalvageFailsTheTransfer) {
  run_operator([&]() -> Task<Result<void>> {
    const auto client = create_client();
    const TransferTarget target = EVAC_CO_TRY(co_await write_partial_volume(*client));
    const std::vector<Machine*> members = stop_members({target.record.id, 0});
    for (const DiskSlot& slot : cluster.get_slots()) {
      if (!cluster.get_servers()[slot.server_index].is_running()) erase_journal(*slot.image);
    }
    co_await start_servers(members);
    RpcClientPool connections(*client_network);
    const MapState state = load_map();
    for (const DiskId disk : auto(state.find_entry({target.record.id, 0})->current)) {
      AcceptSalvageRequest request;
      request.header.disk = disk;
      const auto result =
          co_await connections.get_client(state.find_disk(disk)->address).call(request);
      if (!result && result.error().code != ErrorCode::conflict) EVAC_CO_TRY(result);
    }
    co_return co_await expect_repetition(*client, target);
  });
}

TEST_P(TransferFenceTest, RebuildOfTheMapFailsTheTransfer) {
  run_operator([&]() -> Task<Result<void>> {
    const auto client = create_client();
    const TransferTarget target = EVAC_CO_TRY(co_await write_partial_volume(*client));
    EVAC_CO_TRY(co_await rebuild_from(list_other_servers({})));
    co_await sleep_for(2 * kStartTime);
    co_return co_await expect_repetition(*client, target);
  });
}

TEST_P(TransferFenceTest, CompletedVolumeIsNotTakenOver) {
  run_operator([&]() -> Task<Result<void>> {
    const auto client = create_client();
    const TransferTarget target = EVAC_CO_TRY(co_await write_partial_volume(*client));
    const VolumeRecord observed = *load_map().find_volume(target.record.id);
    EVAC_CO_TRY(co_await finish_transfer(*client, target));
    const auto second = co_await begin_transfer(*client, observed, {.command = "import"});
    EXPECT_FALSE(second);
    co_return co_await expect_value("scans", 1, 1);
  });
}

INSTANTIATE_TEST_SUITE_P(Sharing, TransferFenceTest, testing::Bool());

}  // namespace
}  // namespace evac::simulation::transfer_fence_test
