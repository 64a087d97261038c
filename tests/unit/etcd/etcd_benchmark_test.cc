#include <csignal>

#include "etcd_cluster.h"

/// Prints the figures of docs/operations/etcd.md. Disabled, because speed is not a test criterion;
/// run it with `etcd_test --gtest_also_run_disabled_tests --gtest_filter='*Benchmark*'`.
namespace evac::etcd_benchmark_test {
namespace {

class EtcdBenchmark : public EtcdClusterTest {
 protected:
  static void print_time(std::string_view label, const std::function<void()>& function) {
    const TimePoint start_time = get_now();
    function();
    fmt::print("{}: {} ms\n", label, (get_now() - start_time) / 1ms);
    std::fflush(stdout);
  }

  Task<Result<void>> commit_pages(size_t batch_index) {
    Transaction transaction;
    for (size_t index = 0; index < Transaction::kMaximumSize; ++index) {
      const size_t page = batch_index * Transaction::kMaximumSize + index;
      const std::string key = fmt::format("extents/{:08x}/{:08x}", 1, page);
      std::string value(200, '\0');
      for (char& byte : value) byte = static_cast<char>(get_random()());
      transaction.conditions.push_back({key, Revision::none});
      transaction.changes.push_back({key, std::move(value)});
    }
    EVAC_CO_TRY(co_await store->commit(std::move(transaction)));
    co_return {};
  }

  static Task<void> measure_loop_delay(Duration& longest_delay) {
    while (true) {
      const TimePoint deadline = get_now() + 1ms;
      co_await sleep_until(deadline);
      longest_delay = std::max(longest_delay, get_now() - deadline);
    }
  }

  /// Sends `signal_number` to `failed_index` while it is the member that the store uses.
  void measure_failover(std::string_view label, size_t failed_index, int signal_number) {
    const auto& members = common_options.members;
    store = create_etcd_store(tcp, {members[failed_index].client_address,
                                    members[(failed_index + 1) % kMemberCount].client_address,
                                    members[(failed_index + 2) % kMemberCount].client_address});
    for (int count = 0; count < 10; ++count) ASSERT_TRUE(put_value("key", "before"));
    signal_member(failed_index, signal_number);
    print_time(label, [&] { EXPECT_TRUE(put_value("key", "after")); });
    kill_member(failed_index);
    start_member(failed_index);
    print_time("rejoin", [&] { wait_until_complete(); });
  }
};

TEST_F(EtcdBenchmark, DISABLED_StartAndFailover) {
  print_time("fresh start", [&] { start_cluster(); });
  for (int round = 0; round < 3; ++round) {
    measure_failover("follower killed", (find_leader() + 1) % kMemberCount, SIGKILL);
    measure_failover("follower paused", (find_leader() + 1) % kMemberCount, SIGSTOP);
    measure_failover("leader killed", find_leader(), SIGKILL);
    measure_failover("leader paused", find_leader(), SIGSTOP);
    kill_cluster();
    print_time("cold start", [&] { start_cluster(); });
  }
}

TEST_F(EtcdBenchmark, DISABLED_LargeMap) {
  constexpr size_t kBatchCount = 2000;
  start_cluster();
  Duration longest_delay{};
  TaskScope scope;
  scope.spawn(measure_loop_delay(longest_delay));
  size_t watched_count = 0;
  std::optional<Error> watch_error;
  scope.spawn(internal::store_result(
      store->watch_changes(Revision{1},
                           [&](const auto& changes, Revision) { watched_count += changes.size(); }),
      watch_error));
  print_time("commit 256000 keys, 16 transactions at a time", [&] {
    EXPECT_TRUE(loop.run(
        run_concurrently(kBatchCount, 16, [&](size_t index) { return commit_pages(index); })));
  });
  const size_t key_count = kBatchCount * Transaction::kMaximumSize;
  print_time("watch backlog", [&] { wait_until([&] { return watched_count == key_count; }); });
  size_t loaded_count = 0;
  print_time("snapshot", [&] {
    EXPECT_TRUE(loop.run(store->load_snapshot([&](const KeyValue&, Revision) { ++loaded_count; })));
  });
  EXPECT_EQ(loaded_count, key_count);
  fmt::print("longest delay of the event loop: {} ms\n", longest_delay / 1ms);
  kill_member(0);
  start_member(0);
  print_time("rejoin", [&] { wait_until_complete(); });
}

}  // namespace
}  // namespace evac::etcd_benchmark_test
