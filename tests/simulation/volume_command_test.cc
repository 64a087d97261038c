// Commands act on the volume that had the name, and succeed only if their effect has happened.

#include "map/ownership.h"
#include "protocol/client_messages.h"
#include "protocol/loss_messages.h"
#include "protocol/recovery_messages.h"
#include "protocol/space_messages.h"
#include "protocol/trash_messages.h"
#include "protocol/volume_deletion.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation::volume_command_test {
namespace {

class VolumeCommandTest : public ScriptedClusterTest {
 protected:
  /// Runs `script` with the record of a new volume named "scans".
  void run_commands(
      const std::function<Task<Result<void>>(ControllerClient&, VolumeRecord)>& script) {
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      const VolumeRecord volume = EVAC_CO_TRY(co_await create_volume(client, "scans"));
      co_return co_await script(client.get_controllers(), volume);
    });
  }

  template <typename Request>
  static Task<void> expect_error(ControllerClient& controllers, Request request,
                                 ErrorCode expected = ErrorCode::not_found) {
    const auto response = co_await controllers.call(std::move(request), 3s);
    EXPECT_TRUE(!response && response.error().code == expected)
        << "method=" << std::to_underlying(Request::kMethod);
  }

  static Task<void> expect_refusals(ControllerClient& controllers, VolumeId id,
                                    VolumeReference reference) {
    co_await expect_error(controllers, GrowVolumeRequest{id, 2 * kExtentSize, reference});
    co_await expect_error(controllers, ReserveVolumeRequest{id, true, reference});
    co_await expect_error(controllers, ReserveVolumeRequest{id, false, reference});
    co_await expect_error(controllers, AcceptLossRequest{id, {}, reference});
    co_await expect_error(controllers, RenameVolumeRequest{id, "scans", "other", reference});
    co_await expect_error(controllers, DeleteVolumeRequest{id, true, true, reference});
  }
};

TEST_F(VolumeCommandTest, ControllerWithoutMapStoreAnswersOnlyMonitoringRequests) {
  run_commands([&](ControllerClient& /*controllers*/, VolumeRecord volume) -> Task<Result<void>> {
    co_await sleep_for(1s);
    fabric.block_link(cluster.get_controllers()[0].get_host(), MapDatabase::kHost);
    RpcClientPool connections(*client_network);
    ControllerClient isolated(connections, {cluster.get_controller_addresses()[0]});
    co_await expect_error(isolated, ListVolumesRequest{}, ErrorCode::unavailable);
    co_await expect_error(isolated, ListTrashRequest{}, ErrorCode::unavailable);
    co_await expect_error(isolated, ListDisksRequest{}, ErrorCode::unavailable);
    co_await expect_error(isolated, BackupMapRequest{}, ErrorCode::unavailable);
    co_await expect_error(isolated, ShowVolumeRequest{volume.id}, ErrorCode::unavailable);
    co_await expect_error(isolated, GetStatusRequest{false}, ErrorCode::unavailable);
    EVAC_CO_TRY(co_await isolated.call(GetStatusRequest{}));
    const ListDisksRequest request{.allows_outdated_map = true};
    DiskSummary disk = EVAC_CO_TRY(co_await isolated.call(request)).disks.at(0);
    disk.state = DiskState::drained;
    disk.extent_count = 0;
    EXPECT_FALSE(disk.is_safe_to_pull());
    co_return {};
  });
}

TEST_F(VolumeCommandTest, DelayedDeletionSparesAVolumeThatALaterSessionHasWritten) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const VolumeRecord record = EVAC_CO_TRY(co_await create_volume(client, "scans"));
    DeleteVolumeRequest request{record.id, false, true, make_reference(record),
                                record.sessions.last_claim};
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("scans"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(1)));
    co_await volume->close();
    co_await expect_error(client.get_controllers(), request, ErrorCode::conflict);
    request.last_claim = map.find_volume(record.id)->sessions.last_claim;
    EVAC_CO_TRY(co_await client.get_controllers().call(request));
    co_return {};
  });
}

/// A forced purge of a volume with a running writer. The parameter is whether the volume is shared.
class PreparedDeletionTest : public VolumeCommandTest, public testing::WithParamInterface<bool> {
 protected:
  Task<Result<void>> start_writer(VolumeClient& client) {
    record_ = EVAC_CO_TRY(co_await client.get_controllers().call(
        CreateVolumeRequest{"scans", kExtentSize, GetParam(), get_random().draw_uuid()}));
    writer_ = EVAC_CO_TRY(co_await client.open_volume("scans"));
    EVAC_CO_TRY(co_await writer_->write(0, make_block(1)));
    record_ = EVAC_CO_TRY(co_await client.get_controllers().call(ListVolumesRequest{"scans"}))
                  .volumes.at(0);
    co_return {};
  }

  DeleteVolumeRequest make_request(bool is_preparation) const {
    DeleteVolumeRequest request{record_.id,   true,       true,          make_reference(record_),
                                std::nullopt, Uuid{1, 1}, is_preparation};
    if (is_preparation) request.last_claim = record_.sessions.last_claim;
    return request;
  }

  void run_writer(const std::function<Task<Result<void>>(VolumeClient&)>& script) {
    run_client([&](VolumeClient& client) -> Task<Result<void>> {
      const ScopeExit close_writer([&] { writer_.reset(); });
      EVAC_CO_TRY(co_await start_writer(client));
      co_return co_await script(client);
    });
  }

  VolumeRecord record_;
  std::shared_ptr<Volume> writer_;
};

INSTANTIATE_TEST_SUITE_P(, PreparedDeletionTest, testing::Bool());

TEST_P(PreparedDeletionTest, DeletesAVolumeBesideItsWriterAfterAPreparation) {
  run_writer([&](VolumeClient& client) -> Task<Result<void>> {
    bool is_prepared = false;
    const auto wait_for_preparation = [&]() -> Task<void> {
      for (; !is_prepared; co_await sleep_for(10us)) {
        const VolumeRecord* volume = map.find_volume(record_.id);
        is_prepared = volume != nullptr && find_pending_deletion(*volume);
      }
    };
    TaskScope observer;
    observer.spawn(wait_for_preparation());
    EVAC_CO_TRY(co_await request_deletion(client.get_controllers(), record_, {true, true, 1min}));
    EXPECT_TRUE(is_prepared);
    EXPECT_FALSE(co_await client.open_volume("scans"));
    co_return {};
  });
}

TEST_P(PreparedDeletionTest, DelayedRequestsDeleteNoLaterWrite) {
  run_writer([&](VolumeClient& client) -> Task<Result<void>> {
    ControllerClient& controllers = client.get_controllers();
    co_await expect_error(controllers, make_request(false), ErrorCode::conflict);
    EVAC_CO_TRY(co_await controllers.call(make_request(true)));
    EVAC_CO_TRY(co_await controllers.call(make_request(true)));
    EXPECT_FALSE(co_await writer_->write(0, make_block(2)));
    for (const std::string& owner : auto(map.find_volume(record_.id)->fences.owners)) {
      EVAC_CO_TRY(co_await controllers.call(UnfenceVolumeRequest{record_.id, owner}));
    }
    writer_ = EVAC_CO_TRY(co_await client.open_volume("scans"));
    EVAC_CO_TRY(co_await writer_->write(0, make_block(3)));
    co_await expect_error(controllers, make_request(true), ErrorCode::conflict);
    co_await expect_error(controllers, make_request(false), ErrorCode::conflict);
    co_return co_await writer_->write(0, make_block(4));
  });
}

TEST_P(PreparedDeletionTest, NoWriteIsAcknowledgedWithoutAController) {
  run_writer([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await client.get_controllers().call(make_request(true)));
    // The client learns the record from the answer to a report.
    co_await sleep_for(2 * kSessionReportInterval);
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
    const auto reopened = co_await client.open_volume("scans");
    if (reopened) EXPECT_FALSE(co_await (*reopened)->write(0, make_block(2)));
    co_return {};
  });
}

TEST_F(VolumeCommandTest, RefusesVolumeThatWasRenamedSinceItsLookup) {
  run_commands([&](ControllerClient& controllers, VolumeRecord volume) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await controllers.call(RenameVolumeRequest{volume.id, "scans", "archive"}));
    co_await expect_refusals(controllers, volume.id, make_reference(volume));
    EVAC_CO_TRY(co_await controllers.call(RenameVolumeRequest{volume.id, "archive", "scans"}));
    co_await expect_refusals(controllers, volume.id, make_reference(volume));
    co_return {};
  });
}

TEST_F(VolumeCommandTest, RefusesAnotherCreationWithTheSameIdAndName) {
  run_commands([&](ControllerClient& controllers, VolumeRecord volume) -> Task<Result<void>> {
    volume.creation_id = get_random().draw_uuid();
    co_await expect_refusals(controllers, volume.id, make_reference(volume));
    co_return {};
  });
}

TEST_F(VolumeCommandTest, DelayedRequestsDoNotUndoARestore) {
  run_commands([&](ControllerClient& controllers, VolumeRecord volume) -> Task<Result<void>> {
    const DeleteVolumeRequest deletion{.volume = volume.id, .reference = make_reference(volume)};
    EVAC_CO_TRY(co_await controllers.call(deletion));
    const PurgeVolumeRequest purge{volume.id, make_reference(*map.find_volume(volume.id))};
    EVAC_CO_TRY(co_await controllers.call(RestoreVolumeRequest{volume.id, "scans"}));
    co_await expect_error(controllers, deletion);
    EVAC_CO_TRY(co_await controllers.call(DeleteVolumeRequest{volume.id}));
    co_await expect_error(controllers, purge);
    co_return {};
  });
}

TEST_F(VolumeCommandTest, DuplicatesSucceedAndCommandsWithAnotherEffectFail) {
  run_commands([&](ControllerClient& controllers, VolumeRecord volume) -> Task<Result<void>> {
    const DeleteVolumeRequest deletion{volume.id, false, false, make_reference(volume)};
    for (int count = 0; count < 2; ++count) EVAC_CO_TRY(co_await controllers.call(deletion));
    co_await expect_error(controllers,
                          DeleteVolumeRequest{volume.id, false, true, deletion.reference});

    RestoreVolumeRequest restore{volume.id, "first", make_reference(*map.find_volume(volume.id))};
    for (int count = 0; count < 2; ++count) EVAC_CO_TRY(co_await controllers.call(restore));
    restore.name = "second";
    co_await expect_error(controllers, restore);

    const DeleteVolumeRequest purge{volume.id, false, true,
                                    make_reference(*map.find_volume(volume.id))};
    for (int count = 0; count < 2; ++count) EVAC_CO_TRY(co_await controllers.call(purge));
    co_await expect_error(controllers,
                          DeleteVolumeRequest{volume.id, false, false, purge.reference});
    co_return {};
  });
}

TEST_F(VolumeCommandTest, ExtentIsLostOnceItsDisksAreListedAsFailed) {
  run_commands([&](ControllerClient& controllers, VolumeRecord volume) -> Task<Result<void>> {
    for (const DiskId disk : auto(map.find_entry({volume.id, 0})->current)) {
      for (DiskSlot& slot : cluster.get_slots()) {
        if (&cluster.get_servers()[slot.server_index] != &get_server(disk)) continue;
        cluster.inject_faults(slot, {.fail = true});
      }
    }
    std::vector<DiskSummary> disks;
    while (std::ranges::count(disks, DiskState::failed, &DiskSummary::state) < 3) {
      disks = EVAC_CO_TRY(co_await controllers.call(ListDisksRequest{})).disks;
    }
    const auto lost = EVAC_CO_TRY(co_await controllers.call(ListLostExtentsRequest{volume.id}));
    EXPECT_EQ(lost.extent_indices.size(), 1);
    co_return {};
  });
}

TEST_F(VolumeCommandTest, TransferReplacesAnInterruptedCreationOfAnotherSize) {
  run_commands([&](ControllerClient& controllers, VolumeRecord volume) -> Task<Result<void>> {
    volume.state = VolumeState::creating;
    volume.transfer = VolumeTransfer{.command = "import"};
    const std::unique_ptr<MapStore> store = database.create_store("client");
    EVAC_CO_TRY(
        co_await store->commit({.changes = {encode_record(make_volume_key(volume.id), volume)}}));
    co_await sleep_for(1s);
    CreateVolumeRequest request{"scans", 2 * volume.size_bytes, false, get_random().draw_uuid()};
    co_await expect_error(controllers, request, ErrorCode::already_exists);
    request.transfer = volume.transfer;
    EXPECT_EQ(EVAC_CO_TRY(co_await controllers.call(request)).size_bytes, request.size_bytes);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::volume_command_test
