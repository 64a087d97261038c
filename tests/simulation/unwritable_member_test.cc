// A member that stays in a move cannot store the transition's entry, or a ballot.

#include "protocol/ownership_messages.h"
#include "simulation/scripted_extent.h"

namespace evac::simulation::unwritable_member_test {
namespace {

class UnwritableMemberTest : public ScriptedExtentTest {};

TEST_F(UnwritableMemberTest, DrainOfAnotherMemberFinishes) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(7)));
    co_await sleep_for(kStartTime);
    cluster.inject_faults(get_slot(entry.current[0]), {.write_error_rate = 1});
    const ChangeDisksRequest drain{DiskAction::drain, {entry.current[1]}};
    EVAC_CO_TRY(co_await client.get_controllers().call(drain));
    co_await sleep_for(20s);
    EXPECT_FALSE(map.find_entry(extent)->is_moving());
    EXPECT_FALSE(map.find_entry(extent)->has_member(entry.current[0]));
    EXPECT_FALSE(map.find_entry(extent)->has_member(entry.current[1]));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 7);
    co_return {};
  });
}

TEST_F(UnwritableMemberTest, RepairFinishesAlthoughTheMemberCannotStoreItsBallot) {
  run_client([&](VolumeClient& client) -> Task<Result<void>> {
    EVAC_CO_TRY(co_await create_extent(client));
    const auto volume = EVAC_CO_TRY(co_await client.open_volume("volume"));
    EVAC_CO_TRY(co_await volume->write(0, make_block(7)));
    co_await sleep_for(kStartTime);
    VolumeRecord record = *map.find_volume(extent.volume);
    EVAC_CO_TRY(co_await write_block(client, entry.current[2], record.generation, 8, 2));
    // `volume fence` would leave the leader's sweep the time to discard that write.
    apply_ownership_event(record, EvictEvent{}, database.get_revision());
    const std::unique_ptr<MapStore> store = database.create_store("client");
    EVAC_CO_TRY(
        co_await store->commit({.changes = {encode_record(make_volume_key(record.id), record)}}));
    cluster.inject_faults(get_slot(entry.current[0]), {.write_error_rate = 1});
    cluster.inject_faults(get_slot(entry.current[1]), {.fail = true});
    co_await sleep_for(20s);
    EXPECT_FALSE(map.find_entry(extent)->has_member(entry.current[0]));
    EXPECT_FALSE(map.find_entry(extent)->has_member(entry.current[1]));
    EXPECT_EQ(EVAC_CO_TRY(co_await read_value(client)), 8);
    co_return {};
  });
}

}  // namespace
}  // namespace evac::simulation::unwritable_member_test
