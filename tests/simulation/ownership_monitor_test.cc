#include "simulation/scenario/ownership_monitor.h"

#include <gtest/gtest.h>

namespace evac::simulation::ownership_monitor_test {
namespace {

using Connection = OwnershipMonitor::Connection;

/// One block of a volume that the host "owner" owns.
class OwnershipMonitorTest : public testing::Test {
 protected:
  OwnershipMonitorTest() {
    volume.sessions.is_initialized = true;
    EVAC_CHECK(
        map_.apply(encode_record(kClusterKey, ClusterRecord{.extent_blocks = 1}), Revision{1})
            .has_value());
    commit_volume();
  }

  void commit_volume() {
    const Revision revision{std::to_underlying(map_.get_revision()) + 1};
    EVAC_CHECK(map_.apply(encode_record(make_volume_key(volume.id), volume), revision).has_value());
    monitor.observe_commit();
  }

  Connection& open_session(std::string host = "owner") {
    return connect_cache(monitor.add_cache(volume.id), {TokenId{1}}, std::move(host));
  }

  Connection& connect_cache(OwnershipMonitor::Cache& cache, SessionToken token = {TokenId{1}},
                            std::string host = "owner") {
    Connection& connection =
        monitor.add_connection(cache, std::move(host), std::move(token),
                               monitor.get_state_index(volume.id), volume.generation);
    cache.connection_number = connection.number;
    return connection;
  }

  Operation& add_write(const Connection& connection, WriteId id) {
    return history_.emplace_back(make_operation(connection, true, id));
  }

  void check_read(Connection& connection, WriteId id) {
    monitor.check_operation(connection, {}, make_operation(connection, false, id), history_);
  }

  bool accepts_write(Connection& connection) {
    monitor.check_operation(connection, {}, make_operation(connection, true, 99), history_);
    return !has_failure();
  }

  bool has_failure() const { return simulator_.get_failure().has_value(); }

 private:
  Operation make_operation(const Connection& connection, bool is_write, WriteId id) {
    return {.is_write = is_write,
            .value = {id, id, id, id},
            .start = time_ += 1s,
            .end = time_ += 1s,
            .connection_number = connection.number};
  }

  Simulator simulator_{1};
  MapState map_;
  std::deque<Operation> history_;
  Duration time_{};

 protected:
  VolumeRecord volume{
      .id = VolumeId{1}, .name = "volume", .size_bytes = kBlockSize, .owner = "owner"};
  OwnershipMonitor monitor{simulator_, map_};
};

TEST_F(OwnershipMonitorTest, RejectsWriteOfAnotherHost) {
  Connection& connection = open_session("other");
  EXPECT_FALSE(accepts_write(connection));
}

TEST_F(OwnershipMonitorTest, RejectsWriteAfterAFence) {
  Connection& connection = open_session();
  monitor.record_fence(volume.id, volume.generation);
  EXPECT_FALSE(accepts_write(connection));
}

TEST_F(OwnershipMonitorTest, RejectsFirstWriteAfterAnotherSessionHasWritten) {
  Connection& reader = open_session();
  check_read(reader, 1);
  EXPECT_TRUE(accepts_write(open_session()));
  EXPECT_FALSE(accepts_write(reader));
}

TEST_F(OwnershipMonitorTest, RejectsAlternatingSessionsOfOneHost) {
  Connection& first = open_session();
  EXPECT_TRUE(accepts_write(first));
  EXPECT_TRUE(accepts_write(open_session()));
  EXPECT_FALSE(accepts_write(first));
}

TEST_F(OwnershipMonitorTest, RejectsWriteOfAReplacedConnection) {
  Connection& first = open_session();
  EXPECT_TRUE(accepts_write(connect_cache(first.cache)));
  EXPECT_FALSE(accepts_write(first));
}

TEST_F(OwnershipMonitorTest, RejectsWriteAfterZerosOfAnotherSession) {
  add_write(open_session(), 0).end = Duration::max();
  Connection& connection = open_session();
  check_read(connection, 1);
  check_read(connection, 0);
  EXPECT_FALSE(accepts_write(connection));
}

TEST_F(OwnershipMonitorTest, RejectsChangeUnderTheLastWriterWithoutAFurtherWrite) {
  add_write(open_session(), 2).end = Duration::max();
  Connection& connection = open_session();
  volume.sessions.last_writer = connection.token.id;
  commit_volume();
  check_read(connection, 1);
  EXPECT_FALSE(has_failure());
  check_read(connection, 2);
  EXPECT_TRUE(has_failure());
}

TEST_F(OwnershipMonitorTest, AcceptsChangeByAWriteInProgress) {
  Connection& connection = open_session();
  add_write(connection, 0).end = Duration::max();
  check_read(connection, 1);
  check_read(connection, 0);
  EXPECT_TRUE(accepts_write(connection));
}

TEST_F(OwnershipMonitorTest, RejectsChangeByAWriteThatFailedBeforeTheRead) {
  Connection& connection = open_session();
  add_write(connection, 2);
  check_read(connection, 1);
  check_read(connection, 2);
  EXPECT_FALSE(accepts_write(connection));
}

TEST_F(OwnershipMonitorTest, RejectsChangeByAWriteOfAnEarlierConnection) {
  Connection& first = open_session();
  add_write(first, 2).end = Duration::max();
  Connection& second = connect_cache(first.cache);
  check_read(second, 1);
  check_read(second, 2);
  EXPECT_FALSE(accepts_write(second));
}

TEST_F(OwnershipMonitorTest, RejectsFailedWriteOfTheSourceBeforeTheDestinationWrites) {
  Connection& source = open_session();
  add_write(source, 2);
  Connection& destination = connect_cache(source.cache, {TokenId{2}, {}, {TokenId{1}}});
  check_read(destination, 1);
  check_read(destination, 2);
  EXPECT_FALSE(accepts_write(destination));
}

TEST_F(OwnershipMonitorTest, RejectsFailedWriteFromBeforeTheSourcesReconnection) {
  Connection& former = open_session();
  add_write(former, 2);
  connect_cache(former.cache);
  Connection& destination = connect_cache(former.cache, {TokenId{2}, {}, {TokenId{1}}});
  check_read(destination, 1);
  check_read(destination, 2);
  EXPECT_FALSE(accepts_write(destination));
}

TEST_F(OwnershipMonitorTest, RejectsFailedWriteOfTheSourceOfAnEarlierMigration) {
  Connection& first = open_session();
  add_write(first, 2);
  connect_cache(first.cache, {TokenId{2}, {}, {TokenId{1}}});
  // The second session has claimed the volume, so the token does not name the first one.
  Connection& destination = connect_cache(first.cache, {TokenId{3}, {}, {TokenId{2}}});
  check_read(destination, 1);
  check_read(destination, 2);
  EXPECT_FALSE(accepts_write(destination));
}

TEST_F(OwnershipMonitorTest, AcceptsRefusalOfAMigratedGuestOnlyIfAnotherHostOwnedItsVolume) {
  for (const std::string boot_host : {"owner", "other"}) {
    const Connection& destination =
        connect_cache(open_session(boot_host).cache, {TokenId{2}, {}, {TokenId{1}}}, "destination");
    EXPECT_EQ(monitor.can_be_refused(destination), boot_host == "other");
  }
}

TEST_F(OwnershipMonitorTest, IgnoresReadsOfAClosedConnection) {
  add_write(open_session(), 2).end = Duration::max();
  Connection& closed = open_session();
  closed.cache.connection_number = 0;
  check_read(closed, 1);
  check_read(closed, 2);
  EXPECT_TRUE(accepts_write(connect_cache(closed.cache)));
}

TEST_F(OwnershipMonitorTest, AcceptsRefusalAfterAClaimButNotAfterANewGeneration) {
  const Connection& connection = open_session();
  volume.generation = Generation{5};
  commit_volume();
  EXPECT_FALSE(monitor.can_be_refused(connection));
  volume.sessions.last_claim = Generation{6};
  commit_volume();
  EXPECT_TRUE(monitor.can_be_refused(connection));
}

}  // namespace
}  // namespace evac::simulation::ownership_monitor_test
