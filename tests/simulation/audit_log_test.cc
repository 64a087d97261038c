#include "controller/map/audit_log.h"

#include <gmock/gmock.h>

#include "simulation/scripted_cluster.h"

namespace evac::simulation::audit_log_test {
namespace {

using testing::ElementsAre;

constexpr size_t kRecordLimit = 200;

/// The audit log of one controller.
struct LoggingController {
  explicit LoggingController(MapStore& store) : cache(store, Revision::none) {
    follower.spawn(follow_map());
  }

  Task<void> follow_map() { std::ignore = co_await cache.run(); }

  void append_request(AuditClass audit_class, const std::string& action, std::string error = "") {
    log.append_record(audit_class, {.time = get_wall_time(),
                                    .client = "operator",
                                    .action = action,
                                    .error = std::move(error),
                                    .request_hash = std::hash<std::string>()(action)});
  }

  std::vector<std::string> list_outcomes() const {
    std::vector<std::string> outcomes;
    for (const AuditRecord& record : log.list_records()) {
      outcomes.push_back(record.action + record.error);
    }
    return outcomes;
  }

  MapCache cache;
  AuditLog log{cache, kRecordLimit};
  TaskScope follower;
};

class AuditLogTest : public ScriptedTest {
 protected:
  void run_controllers(
      const std::function<Task<void>(LoggingController&, LoggingController&)>& script) {
    run_script([&](Network& /*network*/) -> Task<Result<void>> {
      const std::unique_ptr<MapStore> store = database.create_store("client");
      const ClusterRecord cluster{.extent_blocks = 1, .format_version = kMapFormatVersion};
      EVAC_CO_TRY(co_await store->commit({.changes = {encode_record(kClusterKey, cluster)}}));
      LoggingController first(*store);
      LoggingController second(*store);
      co_await sleep_for(1s);
      co_await script(first, second);
      co_return {};
    });
  }

  MapDatabase database{simulator, fabric};
};

TEST_F(AuditLogTest, KeepsTheLatestRecordsAndNoOpenDisplacesACommand) {
  run_controllers([](LoggingController& first, LoggingController& second) -> Task<void> {
    first.append_request(AuditClass::command, "delete");
    for (size_t index = 0; index < 5 * kRecordLimit; ++index) {
      co_await sleep_for(index == 4 * kRecordLimit ? 1min : 1ms);
      first.append_request(AuditClass::access, fmt::format("open {}", index));
    }
    co_await sleep_for(1s);
    const std::vector<std::string> outcomes = second.list_outcomes();
    EXPECT_EQ(outcomes.size(), 1 + kRecordLimit);
    EXPECT_EQ(outcomes.at(0), "delete");
    EXPECT_EQ(outcomes.at(1), fmt::format("open {}", 4 * kRecordLimit));
  });
}

TEST_F(AuditLogTest, TenantDisplacesOnlyItsOwnRecords) {
  run_controllers([](LoggingController& first, LoggingController& second) -> Task<void> {
    const auto append_command = [&](const std::string& tenant, size_t index) {
      first.log.append_record(
          AuditClass::command,
          {.time = get_wall_time(), .client = tenant, .action = tenant, .request_hash = index},
          tenant);
    };
    first.append_request(AuditClass::command, "purge");
    co_await sleep_for(1s);
    append_command("beta", 0);
    for (size_t index = 0; index < 5 * kRecordLimit; ++index) {
      co_await sleep_for(10ms);
      append_command("acme", index);
    }
    co_await sleep_for(1s);
    std::vector<std::string> outcomes = second.list_outcomes();
    EXPECT_EQ(outcomes.size(), kRecordLimit);
    std::erase(outcomes, "acme");
    EXPECT_THAT(outcomes, ElementsAre("purge", "beta"));

    for (size_t index = 0; index < kRecordLimit; ++index) {
      co_await sleep_for(10ms);
      first.append_request(AuditClass::command, fmt::format("drain {}", index));
    }
    co_await sleep_for(1s);
    EXPECT_EQ(std::ranges::count(second.list_outcomes(), "acme"), kRecordLimit / 2 - 1);
  });
}

TEST_F(AuditLogTest, BurstOfOneTenantLeavesRoomInTheQueue) {
  run_controllers([](LoggingController& first, LoggingController& second) -> Task<void> {
    for (size_t index = 0; index <= 5 * kRecordLimit; ++index) {
      const std::string tenant = index < 5 * kRecordLimit ? "acme" : "beta";
      first.log.append_record(
          AuditClass::access,
          {.time = get_wall_time(), .client = tenant, .action = tenant, .request_hash = index},
          tenant);
    }
    first.append_request(AuditClass::access, "open");
    co_await sleep_for(10s);
    EXPECT_THAT(second.list_outcomes(), testing::IsSupersetOf({"acme", "beta", "open"}));
  });
}

TEST_F(AuditLogTest, MergesTheAttemptsOfARequestButNotARepeatedCommand) {
  run_controllers([](LoggingController& first, LoggingController& second) -> Task<void> {
    for (const char* action : {"drain", "undrain", "drain"}) {
      first.append_request(AuditClass::command, action, ": the sender disconnected");
      co_await sleep_for(100ms);
      second.append_request(AuditClass::command, action);
      co_await sleep_for(100ms);
    }
    first.append_request(AuditClass::command, "remove", ": refused");
    co_await sleep_for(1s);
    EXPECT_THAT(second.list_outcomes(),
                ElementsAre("drain", "undrain", "drain", "remove: refused"));
  });
}

TEST_F(AuditLogTest, CommitsItsRecordsAfterAnOutageOfTheMap) {
  run_controllers([&](LoggingController& first, LoggingController& second) -> Task<void> {
    database.set_conditions({.fault_probability = 1});
    first.append_request(AuditClass::command, "rotate");
    co_await first.log.wait_for_commands();
    co_await sleep_for(20s);
    database.set_conditions({});
    EXPECT_THAT(second.list_outcomes(), ElementsAre());
    co_await sleep_for(20s);
    EXPECT_THAT(second.list_outcomes(), ElementsAre("rotate"));
  });
}

}  // namespace
}  // namespace evac::simulation::audit_log_test
