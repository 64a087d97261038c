#include <gtest/gtest.h>

#include "simulation/environment/machine.h"
#include "simulation/environment/map_database.h"

namespace evac::simulation::environment_test {
namespace {

/// A sender that writes one byte every millisecond, and a receiver that counts them.
class EnvironmentTest : public testing::Test {
 protected:
  Task<void> receive_bytes(Network& network) {
    const std::unique_ptr<Listener> listener = *network.listen("receiver:1");
    const std::unique_ptr<Stream> stream = co_await listener->accept();
    uint8_t byte = 0;
    const iovec buffer{&byte, 1};
    while (co_await stream->read_some({&buffer, 1})) EXPECT_EQ(byte, received_count++ % 256);
    is_closed = true;
  }

  Task<void> send_bytes(Network& network) {
    const std::unique_ptr<Stream> stream = *co_await network.connect("receiver:1");
    uint8_t byte = 0;
    const iovec buffer{&byte, 1};
    for (; co_await stream->write_some({&buffer, 1}); byte = ++sent_count) co_await sleep_for(1ms);
    is_reset = true;
  }

  void run_for(Duration duration) {
    bool is_over = false;
    simulator.schedule_event(duration, [&] { is_over = true; });
    while (!is_over) simulator.run_event();
  }

  int sent_count = 0;
  int received_count = 0;
  bool is_closed = false;
  bool is_reset = false;
  Simulator simulator{1};
  NetworkFabric fabric{simulator};
  MapDatabase database{simulator, fabric};
  Machine receiver{simulator, fabric, "receiver",
                   [this](Network& network) { return receive_bytes(network); }};
  Machine sender{simulator, fabric, "sender",
                 [this](Network& network) { return send_bytes(network); }};
};

TEST_F(EnvironmentTest, DeliversHeldDataInOrderAfterSenderIsKilled) {
  fabric.set_conditions({.spike_probability = 0.2});
  run_for(1s);
  fabric.block_link("sender", "receiver");
  const int count_before_partition = received_count;
  run_for(1s);
  sender.stop_process(StopKind::kill);
  run_for(1s);
  EXPECT_EQ(received_count, count_before_partition);
  fabric.unblock_link("sender", "receiver");
  run_for(2s);
  EXPECT_EQ(received_count, sent_count + 1);
  EXPECT_TRUE(is_closed);
}

TEST_F(EnvironmentTest, ReportsPowerLossOnlyAfterRestart) {
  run_for(1s);
  receiver.stop_process(StopKind::power_loss);
  run_for(5s);
  EXPECT_FALSE(is_reset);
  receiver.start_process();
  run_for(2s);
  EXPECT_TRUE(is_reset);
}

TEST_F(EnvironmentTest, RunsNothingWhilePaused) {
  run_for(1s);
  receiver.pause_process();
  const int count_before_pause = received_count;
  run_for(1s);
  EXPECT_EQ(received_count, count_before_pause);
  receiver.resume_process();
  run_for(1s);
  EXPECT_GE(received_count, sent_count);
}

TEST_F(EnvironmentTest, ComparesRevisionsAndEndsWatchAfterCompaction) {
  bool is_complete = false;
  const auto use_store = [&](Network& /*network*/) -> Task<void> {
    const std::unique_ptr<MapStore> store = database.create_store("controller");
    const Transaction creation{.conditions = {{"key"}}, .changes = {{"key", "value"}}};
    EXPECT_EQ(*co_await store->commit(creation), Revision{2});
    EXPECT_EQ((co_await store->commit(creation)).error().code, ErrorCode::conflict);
    database.compact_history();
    co_await store->watch_changes(Revision{1}, [](const auto&, Revision) { ADD_FAILURE(); });
    is_complete = true;
  };
  const Machine controller(simulator, fabric, "controller", use_store);
  run_for(1s);
  EXPECT_TRUE(is_complete);
}

}  // namespace
}  // namespace evac::simulation::environment_test
