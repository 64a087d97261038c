#include "simulation/scenario/ownership_monitor.h"

#include <gtest/gtest.h>

namespace evac::simulation::ownership_monitor_test {
namespace {

/// One connection of the host "owner", which has opened the volume but not yet written.
class OwnershipMonitorTest : public testing::Test {
 protected:
  OwnershipMonitorTest() {
    VolumeRecord volume{.id = connection_.volume, .name = "volume", .size_bytes = kBlockSize};
    volume.generation = kGeneration;
    volume.owner = connection_.host;
    EVAC_CHECK(
        map_.apply(encode_record(kClusterKey, ClusterRecord{.extent_blocks = 1}), Revision{1})
            .has_value());
    EVAC_CHECK(
        map_.apply(encode_record(make_volume_key(volume.id), volume), Revision{2}).has_value());
    monitor_.observe_commit();
  }

  void take_ownership() {
    connection_.generation = kGeneration;
    connection_.owner_time = time_ += 1s;
  }

  void add_pending_write(const std::string& host, WriteId id) {
    history_.push_back(
        {.is_write = true, .value = {id, id, id, id}, .attachment = {{.host = host}}});
  }

  bool accepts_read(WriteId id) {
    const Operation read{.value = {id, id, id, id},
                         .start = time_ += 1s,
                         .attachment = {{.host = connection_.host}}};
    monitor_.check_operation(connection_, {}, read, history_);
    return !simulator_.get_failure();
  }

 private:
  static constexpr Generation kGeneration{2};

  Simulator simulator_{1};
  MapState map_;
  CopyMonitor copies_{simulator_, map_};
  OwnershipMonitor monitor_{simulator_, map_, copies_};
  OwnershipMonitor::Connection connection_{VolumeId{1}, "owner"};
  std::deque<Operation> history_;
  Duration time_{};
};

TEST_F(OwnershipMonitorTest, RejectsZerosOfAnotherHost) {
  take_ownership();
  add_pending_write("other", 0);
  EXPECT_TRUE(accepts_read(1));
  EXPECT_FALSE(accepts_read(0));
}

TEST_F(OwnershipMonitorTest, AcceptsZerosOfTheOwner) {
  take_ownership();
  add_pending_write("owner", 0);
  EXPECT_TRUE(accepts_read(1));
  EXPECT_TRUE(accepts_read(0));
}

TEST_F(OwnershipMonitorTest, RejectsChangeSinceAReadBeforeTheFirstWrite) {
  add_pending_write("other", 2);
  EXPECT_TRUE(accepts_read(1));
  EXPECT_TRUE(accepts_read(2));
  take_ownership();
  EXPECT_FALSE(accepts_read(2));
}

}  // namespace
}  // namespace evac::simulation::ownership_monitor_test
