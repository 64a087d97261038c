#include "controller/services/revocation_witnesses.h"

#include "support/fleet_fixture.h"

namespace evac::revocation_witnesses_test {
namespace {

using RevocationWitnessesTest = FleetFixture;

TEST_F(RevocationWitnessesTest, AreNineOnlineServersFromAllRacks) {
  for (int server = 0; server < 30; ++server) {
    for (int disk_index = 0; disk_index < 2; ++disk_index) {
      change_disk(std::to_underlying(add_disk(server, server / 10)), [&](DiskRecord& record) {
        record.address = fmt::to_string(server);
        if (server == 1) record.presence = DiskPresence::offline;
      });
    }
  }
  EXPECT_EQ(select_revocation_witnesses(get_map()),
            (std::vector<std::string>{"0", "10", "20", "2", "11", "21", "3", "12", "22"}));
}

TEST_F(RevocationWitnessesTest, AreCachedOnlyOnceThreeServersHaveRegistered) {
  RevocationWitnessCache cache;
  const TimePoint now = TimePoint() + 1s;
  for (int server = 0; server < 3; ++server) {
    EXPECT_EQ(cache.list_witnesses(get_map(), now).size(), server);
    add_disk(server, server);
  }
  EXPECT_EQ(cache.list_witnesses(get_map(), now).size(), 3);
  add_disk(3, 3);
  EXPECT_EQ(cache.list_witnesses(get_map(), now).size(), 3);
  EXPECT_EQ(cache.list_witnesses(get_map(), now + 1s).size(), 4);
}

}  // namespace
}  // namespace evac::revocation_witnesses_test
