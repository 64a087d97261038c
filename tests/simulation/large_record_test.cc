// Maps whose volume records exceed one message or one transaction.

#include "map/snapshots.h"
#include "net/rpc/rpc_server.h"
#include "protocol/shard_messages.h"
#include "protocol/snapshot_messages.h"
#include "server/omitted_records.h"
#include "simulation/map_recovery_fixture.h"

namespace evac::simulation::large_record_test {
namespace {

class LargeRecordTest : public MapRecoveryTest {
 protected:
  static constexpr size_t kVolumeCount = 40;
  static constexpr size_t kRecordSize = 150 * kKiB;
  /// A page ends with the record that reaches its limit.
  static constexpr size_t kMaximumResponseSize = kMiB + 2 * kRecordSize;

  LargeRecordTest()
      : MapRecoveryTest(
            {.server_count = 3, .disk_size = 16 * kGiB, .extent_blocks = kExtentBlocks}) {}

  /// The order of the names is the reverse of that of the ids.
  static std::string make_name(size_t index) { return fmt::format("volume-{}", 99 - index); }

  Task<Result<void>> create_large_records() {
    for (size_t index = 0; index < kVolumeCount; ++index) {
      EVAC_CO_TRY(co_await create_filled_volume(make_name(index), index + 1, 1));
    }
    co_await sleep_for(kStartTime);
    for (auto [id, volume] : auto(load_map().get_volumes())) {
      volume.mirror.source.assign(kRecordSize, 'x');
      EVAC_CO_TRY(co_await commit_change(encode_record(make_volume_key(id), volume)));
      co_await sleep_for(100ms);
    }
    co_await sleep_for(kStartTime);
    co_return {};
  }

  static void expect_all_volumes(const std::vector<VolumeRecord>& volumes) {
    ASSERT_EQ(volumes.size(), kVolumeCount);
    for (size_t index = kVolumeCount; const VolumeRecord& volume : volumes) {
      EXPECT_EQ(volume.name, make_name(--index));
      EXPECT_EQ(volume.mirror.source.size(), kRecordSize);
    }
  }

  Task<Result<void>> expect_all_values() {
    for (size_t index = 0; index < kVolumeCount; ++index) {
      EVAC_CO_TRY(co_await expect_value(make_name(index), static_cast<int>(index + 1), 1));
    }
    co_return {};
  }

  template <typename Request>
  Task<Result<typename Request::Response>> fetch_one_page(Request request) {
    RpcClient connection(*client_network, cluster.get_controller_addresses()[0]);
    auto response = EVAC_CO_TRY(co_await connection.call(request));
    EXPECT_LE(encode_value(response).size(), kMaximumResponseSize);
    co_return response;
  }

  Task<Result<HeartbeatRequest::Response>> fetch_snapshot() {
    return fetch_one_page(HeartbeatRequest{.cluster_id = load_map().get_cluster()->id,
                                           .shard_instance = get_random().draw_uuid(),
                                           .needs_snapshot = true,
                                           .disks = {{DiskId{1}}},
                                           .accepts_omitted_records = true});
  }

  template <typename Request>
  Task<Result<void>> expect_paged_list() {
    EVAC_CO_TRY(co_await fetch_one_page(Request{.first_volume = VolumeId::none}));
    expect_all_volumes(EVAC_CO_TRY(co_await call_controller(Request{})).volumes);
    // A program that knows no pages must not take the first one for the whole list.
    RpcClient connection(*client_network, cluster.get_controller_addresses()[0]);
    EXPECT_EQ(EVAC_CO_TRY(co_await connection.call(Request{})).volumes.size(), kVolumeCount);
    co_return {};
  }
};

TEST_F(LargeRecordTest, ListsAndBackupHaveEveryVolumeInBoundedPages) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_large_records());
    EVAC_CO_TRY(co_await expect_paged_list<ListVolumesRequest>());
    EVAC_CO_TRY(co_await expect_paged_list<ListSnapshotsRequest>());
    EVAC_CO_TRY(co_await expect_paged_list<BackupMapRequest>());
    EXPECT_EQ(EVAC_CO_TRY(co_await call_controller(BackupMapRequest{})).disks.size(), 3);
    const auto named = EVAC_CO_TRY(co_await fetch_one_page(ListVolumesRequest{make_name(30)}));
    EXPECT_EQ(named.volumes.at(0).name, make_name(30));
    co_return {};
  });
}

TEST_F(LargeRecordTest, RevisionOfAListPrecedesNoneOfItsRecords) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_large_records());
    VolumeRecord last = *load_map().find_volume(make_name(kVolumeCount - 1));
    RpcClient controller(*client_network, cluster.get_controller_addresses()[0]);
    RpcServer proxy;
    proxy.add_handler<ListVolumesRequest>(
        [&](const ListVolumesRequest& request) -> Task<Result<ListVolumesRequest::Response>> {
          last.settings.revision = database.get_revision();
          EVAC_CO_TRY(co_await commit_change(encode_record(make_volume_key(last.id), last)));
          co_return co_await controller.call(request);
        });
    proxy.start(EVAC_CO_TRY(client_network->listen("client:1")));
    RpcClientPool connections(*client_network);
    ControllerClient controllers(connections, {"client:1"});
    const auto listing = EVAC_CO_TRY(co_await controllers.call(ListVolumesRequest{}));
    EXPECT_EQ(listing.volumes.front().settings.revision, last.settings.revision);
    EXPECT_GT(listing.revision, last.settings.revision);
    co_return {};
  });
}

TEST_F(LargeRecordTest, HeartbeatResponseOmitsTheRecordsBeyondOnePage) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_large_records());
    const auto update = EVAC_CO_TRY(co_await fetch_snapshot());
    FetchVolumeRecordsRequest request;
    for (const RecordCopy& copy : update.copies->omitted_records) request.keys.push_back(copy.key);
    EXPECT_EQ(request.keys.size(), kVolumeCount - divide_rounding_up(kMiB, kRecordSize));
    const std::vector<RecordCopy> page = EVAC_CO_TRY(co_await fetch_one_page(request));
    EXPECT_EQ(page.at(0).revision, update.copies->omitted_records.at(0).revision);
    co_return {};
  });
}

TEST_F(LargeRecordTest, UpdateTakesNoRecordOfALaterRevision) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_large_records());
    RecordUpdate update = *EVAC_CO_TRY(co_await fetch_snapshot()).copies;
    VolumeRecord volume = *load_map().find_volume(make_name(0));
    volume.settings.limits.iops = 1000;
    const KeyValue change = encode_record(make_volume_key(volume.id), volume);
    EVAC_CO_TRY(co_await commit_change(change));
    co_await sleep_for(1s);
    RpcClient connection(*client_network, cluster.get_controller_addresses()[0]);
    OmittedRecordFetcher fetcher(connection);
    EXPECT_FALSE(EVAC_CO_TRY(co_await fetcher.complete_update(update)));

    update = *EVAC_CO_TRY(co_await fetch_snapshot()).copies;
    EXPECT_TRUE(EVAC_CO_TRY(co_await fetcher.complete_update(update)));
    std::erase_if(update.records,
                  [](const RecordCopy& copy) { return copy.value.size() < kRecordSize; });
    EXPECT_EQ(update.records.size(), kVolumeCount);
    EXPECT_EQ(std::ranges::count(update.records, *change.value, &RecordCopy::value), 1);
    co_return {};
  });
}

TEST_F(LargeRecordTest, ServersStartWhileTheirRecordsChange) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_large_records());
    const auto change_limits = [&]() -> Task<void> {
      const MapState state = load_map();
      for (uint64_t count = 0;; ++count, co_await sleep_for(40ms)) {
        VolumeRecord volume = *state.find_volume(make_name(count % kVolumeCount));
        volume.settings.limits.iops = 1'000'000 + count;
        EXPECT_TRUE(co_await commit_change(encode_record(make_volume_key(volume.id), volume)));
      }
    };
    stop_machines(cluster.get_servers());
    TaskScope changes;
    changes.spawn(change_limits());
    start_machines(cluster.get_servers());
    co_await sleep_for(2s);
    EVAC_CO_TRY(co_await wait_until_healthy());
    changes.cancel_all();
    co_return co_await expect_all_values();
  });
}

TEST_F(LargeRecordTest, RebuildRestoresRecordsThatExceedOneTransaction) {
  run_operator([&]() -> Task<Result<void>> {
    static_assert(kVolumeCount * kRecordSize > Transaction::kMaximumRequestBytes);
    EVAC_CO_TRY(co_await create_large_records());
    replace_map();
    EVAC_CO_TRY(co_await call_controller(ReconcileMapRequest{}, 1min));
    expect_all_volumes(EVAC_CO_TRY(co_await call_controller(ListVolumesRequest{})).volumes);
    EVAC_CO_TRY(co_await wait_until_healthy());
    co_return co_await expect_all_values();
  });
}

TEST_F(LargeRecordTest, ConcurrentChangesShareNoOversizedTransaction) {
  run_operator([&]() -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_large_records());
    RpcClient connection(*client_network, cluster.get_controller_addresses()[0]);
    co_return co_await run_concurrently(
        kVolumeCount, kVolumeCount, [&](size_t index) -> Task<Result<void>> {
          EVAC_CO_TRY(co_await connection.call(
              CreateSnapshotRequest{make_name(index), "snapshot", get_random().draw_uuid()}));
          co_return {};
        });
  });
}

TEST_F(LargeRecordTest, CreationRefusesALongCommand) {
  run_operator([&]() -> Task<Result<void>> {
    CreateVolumeRequest request{"volume", kBlockSize, false, get_random().draw_uuid()};
    request.transfer = {.token = TokenId{1}, .command = std::string(4097, 'x')};
    const Result<VolumeRecord> refused = co_await call_controller(request);
    EXPECT_TRUE(!refused && refused.error().code == ErrorCode::invalid_argument);
    request.transfer->command.pop_back();
    EVAC_CO_TRY(co_await call_controller(request));
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::large_record_test
