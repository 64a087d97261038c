#include <gmock/gmock.h>

#include <csignal>

#include "etcd/client/key_space.h"
#include "etcd/client/threaded_map_store.h"
#include "etcd_cluster.h"
#include "map/map_keys.h"

namespace evac::etcd_store_test {
namespace {

/// Applies a watch to a copy of the map and checks that its revisions are consecutive.
struct WatchedMap {
  WatchedMap(MapStore& store, Revision start_revision) : revision(start_revision) {
    scope.spawn(run_watch(store));
  }

  Task<void> run_watch(MapStore& store) {
    const auto apply_changes = [&](const std::vector<KeyValue>& changes, Revision next) {
      EXPECT_EQ(std::to_underlying(next), std::to_underlying(revision) + 1);
      revision = next;
      change_counts.push_back(changes.size());
      for (const auto& [key, value] : changes) {
        values.erase(key);
        if (value) values[key] = *value;
      }
    };
    error = co_await store.watch_changes(revision, apply_changes);
  }

  Revision revision;
  std::map<std::string, std::string> values;
  std::vector<size_t> change_counts;
  std::optional<Error> error;
  TaskScope scope;
};

/// Forwards requests to one member, and keeps the last transaction.
struct RecordingProxy {
  RecordingProxy(Network& network, std::string member_address)
      : member(network, std::move(member_address)), listener(network.listen(address).value()) {
    scope.spawn(forward_requests());
  }

  Task<void> forward_requests() {
    while (true) scope.spawn(forward_connection(co_await listener->accept()));
  }

  Task<void> forward_connection(std::unique_ptr<Stream> stream) {
    while (true) {
      HttpRequestReader reader;
      if (!co_await reader.receive_all(*stream)) co_return;
      const HttpRequest request{reader.get_message().target(), reader.get_message().body()};
      if (request.target == "/v3/kv/txn") last_transaction = request;
      const Result<HttpResponse> response = co_await member.fetch(request);
      if (!response || !co_await send_http_response(*stream, *response)) co_return;
    }
  }

  std::string address = find_free_address();
  HttpClient member;
  std::unique_ptr<Listener> listener;
  HttpRequest last_transaction;
  TaskScope scope;
};

/// Lets `interceptor` change or delay each HTTP request before it is sent.
class InterceptingNetwork final : public Network {
 public:
  using Interceptor = std::function<Task<void>(std::string& request)>;

  InterceptingNetwork(Network& network, Interceptor interceptor)
      : network_(network), interceptor_(std::move(interceptor)) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    auto stream = std::make_unique<InterceptingStream>(interceptor_);
    stream->inner = EVAC_CO_TRY(co_await network_.connect(std::move(address)));
    co_return stream;
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    return network_.listen(address);
  }

 private:
  struct InterceptingStream final : Stream {
    explicit InterceptingStream(const Interceptor& interceptor) : interceptor(interceptor) {}

    Task<Result<size_t>> read_some(std::span<const iovec> buffers) override {
      return inner->read_some(buffers);
    }

    Task<Result<size_t>> write_some(std::span<const iovec> buffers) override {
      std::string request(static_cast<const char*>(buffers[0].iov_base), buffers[0].iov_len);
      co_await interceptor(request);
      EVAC_CO_TRY(co_await write_all(*inner, std::as_bytes(std::span(request))));
      co_return buffers[0].iov_len;
    }

    const Interceptor& interceptor;
    std::unique_ptr<Stream> inner;
  };

  Network& network_;
  Interceptor interceptor_;
};

class EtcdStoreTest : public EtcdClusterTest {
 protected:
  void SetUp() override { start_cluster(); }

  Result<Revision> commit(Transaction transaction) {
    return loop.run(store->commit(std::move(transaction)));
  }

  void commit_all(const std::map<std::string, std::string>& values) {
    Transaction transaction;
    for (const auto& [key, value] : values) {
      transaction.changes.push_back({key, value});
      if (transaction.changes.size() == Transaction::kMaximumSize ||
          key == values.rbegin()->first) {
        ASSERT_TRUE(commit(std::exchange(transaction, {})));
      }
    }
  }
};

/// The store as a controller uses it. No member can be restarted, because that forks.
class ThreadedEtcdStoreTest : public EtcdStoreTest {
 protected:
  void SetUp() override {
    start_cluster();
    std::vector<std::string> addresses;
    addresses.reserve(common_options.members.size());
    for (const auto& member : common_options.members) addresses.push_back(member.client_address);
    store = create_threaded_map_store([&] { return create_etcd_store(*network, addresses); });
  }
};

TEST_F(EtcdStoreTest, AcceptsTheLargestTransactionAndRefusesALargerOnePermanently) {
  Transaction transaction;
  while (transaction.changes.size() < Transaction::kMaximumSize) {
    const std::string key = make_volume_key(VolumeId{transaction.changes.size()});
    transaction.conditions.push_back({key});
    transaction.changes.push_back(
        {key,
         std::string(Transaction::kMaximumBytes / Transaction::kMaximumSize - key.size(), 'x')});
  }
  // A slow host can exceed the call's timeout. The repetition then conflicts with the created keys.
  wait_until([&] {
    const Result<Revision> revision = commit(transaction);
    return revision || revision.error().code == ErrorCode::conflict;
  });
  const std::map<std::string, std::string> values = load_values();
  EXPECT_EQ(values.size(), transaction.changes.size());
  EXPECT_TRUE(std::ranges::all_of(transaction.changes, [&](const KeyValue& change) {
    return values.contains(change.key) && values.at(change.key) == change.value;
  }));
  transaction.changes.front().value->append(Transaction::kMaximumBytes, 'x');
  EXPECT_EQ(commit(transaction).error().code, ErrorCode::invalid_argument);
}

TEST(KeySpaceTest, PagesWithLargeValuesHaveFewKeys) {
  const auto count_keys = [](std::string_view first_key, std::string_view last_key) {
    return get_page_key_count({fmt::format("{}{}", kMapKeyPrefix, first_key),
                               fmt::format("{}{}", kMapKeyPrefix, last_key)});
  };
  EXPECT_EQ(get_page_key_count(get_map_range()), 32);
  EXPECT_EQ(count_keys("extents/", "totals/"), 2048);
  EXPECT_EQ(count_keys("extents/", "volumes/1"), 256);
  EXPECT_EQ(count_keys("volumes/1", "volumes/2"), 256);
}

TEST_F(ThreadedEtcdStoreTest, CommitsOnlyIfAllConditionsHold) {
  const std::string key("binary\0\xff", 8);
  const Result<Revision> created = commit({{{key, Revision::none}}, {{key, ""}}});
  ASSERT_TRUE(created) << created.error().message;
  EXPECT_EQ(commit({{{key, Revision::none}}, {{key, "x"}}}).error().code, ErrorCode::conflict);
  EXPECT_EQ(commit({{{key, *created}, {"absent", *created}}, {{key, "x"}}}).error().code,
            ErrorCode::conflict);
  EXPECT_THAT(load_values(), testing::ElementsAre(testing::Pair(key, "")));
  const Result<Revision> deleted = commit({{{key, *created}}, {{key, std::nullopt}}});
  ASSERT_TRUE(deleted);
  EXPECT_GT(*deleted, *created);
  EXPECT_EQ(loop.run(store->get_revision()).value(), *deleted);
  EXPECT_TRUE(load_values().empty());
  EXPECT_EQ(commit({{}, {{"twice", "1"}, {"twice", "2"}}}).error().code,
            ErrorCode::invalid_argument);
}

TEST_F(ThreadedEtcdStoreTest, FailedIndependentConditionOmitsOnlyItsChange) {
  using testing::Pair;
  const Revision first = commit({.changes = {{"a", "1"}, {"b", "1"}, {"guard", "1"}}}).value();
  const Revision second = commit({.changes = {{"a", "2"}}}).value();
  const auto make_transaction = [&](Revision guard_revision) {
    return Transaction{.conditions = {{"a", first}, {"b", first}, {"guard", guard_revision}},
                       .changes = {{"a", "3"}, {"b", "3"}},
                       .independent_count = 2};
  };
  EXPECT_EQ(commit(make_transaction(second)).error().code, ErrorCode::conflict);
  EXPECT_EQ(load_values().at("b"), "1");
  const Revision partial = commit(make_transaction(first)).value();
  EXPECT_THAT(load_values(),
              testing::ElementsAre(Pair("a", "2"), Pair("b", "3"), Pair("guard", "1")));

  // A cache waits for the returned revision, also if every change was omitted.
  WatchedMap watch(*store, partial);
  const Revision empty = commit(make_transaction(first)).value();
  EXPECT_GT(empty, partial);
  wait_until([&] { return watch.revision == empty; });
  EXPECT_TRUE(watch.values.empty());
}

TEST_F(EtcdStoreTest, DuplicateOfACreationDoesNotRestoreTheDeletedKey) {
  RecordingProxy proxy(tcp, common_options.members[0].client_address);
  const std::unique_ptr<MapStore> proxied_store = create_etcd_store(tcp, {proxy.address});
  const Revision parent_revision = commit({{{"parent", Revision::none}}, {{"parent", ""}}}).value();
  const Result<Revision> created = loop.run(proxied_store->commit(
      {{{"parent", parent_revision}, {"key", Revision::none}}, {{"key", ""}}}));
  ASSERT_TRUE(created) << created.error().message;
  ASSERT_TRUE(commit({{{"key", *created}}, {{"key", std::nullopt}}}));
  wait_until([&] { return call_member(1, proxy.last_transaction).has_value(); });
  EXPECT_FALSE(load_values().contains("key"));
}

TEST_F(EtcdStoreTest, CreationSucceedsIfOtherClientsHaveWrittenEveryCommitSlot) {
  for (int first_slot = 0; first_slot < 1024; first_slot += 128) {
    std::vector<std::string> puts(128);
    for (int slot = first_slot; std::string & put : puts) {
      put = fmt::format(R"({{"request_put":{{"key":"{}"}}}})",
                        encode_base64(fmt::format("evac/commits/{}", slot++)));
    }
    const std::string body = fmt::format(R"({{"success":[{}]}})", fmt::join(puts, ","));
    wait_until([&] { return call_member(0, {"/v3/kv/txn", body}).has_value(); });
  }
  EXPECT_TRUE(commit({{{"key", Revision::none}}, {{"key", ""}}}));
}

TEST_F(ThreadedEtcdStoreTest, SnapshotVisitsEveryKeyOnce) {
  std::map<std::string, std::string> expected = {{"", "empty"}, {"\xff\xff", "last"}};
  for (int index = 0; index < 5000; ++index) {
    expected[fmt::format("extents/{:08x}/{:08x}", index < 4500 ? 1 : index, index)] = "page";
    expected[fmt::format("\xfe\xff\xff{}", index)] = std::to_string(index);
  }
  commit_all(expected);
  EXPECT_TRUE(load_values() == expected);
}

TEST_F(EtcdStoreTest, LongSnapshotIncludesLaterChangesAndSurvivesCompaction) {
  constexpr int kKeyCount = 60000;
  const auto make_key = [](int index) { return fmt::format("extents/{:08x}", index); };
  std::map<std::string, std::string> expected;
  for (int index = 0; index < kKeyCount; ++index) expected[make_key(index)] = "old";
  commit_all(expected);

  enum class Stage { before_watch, watching, compacting, compacted } stage = Stage::before_watch;
  std::string last_page_request;
  const auto change_and_compact = [&]() -> Task<void> {
    const Result<Revision> revision =
        co_await store->commit({.changes = {{make_key(0)},
                                            {make_key(1), "new"},
                                            {make_key(kKeyCount - 1), "new"},
                                            {"added", "new"}}});
    const std::string field = fmt::format(R"("revision":"{}")", revision.value());
    while (!last_page_request.contains(field)) co_await sleep_for(1ms);
    HttpClient member(tcp, get_options(0).members[0].client_address);
    EXPECT_TRUE(co_await call_gateway(member, {"/v3/kv/compaction", "{" + field + "}"}));
    stage = Stage::compacted;
  };
  // Until the compaction, pages are slow and have two keys. One of them waits for it.
  const auto delay_page = [&](std::string& request) -> Task<void> {
    if (request.contains("/v3/watch")) stage = std::max(stage, Stage::watching);
    const size_t limit_offset = request.find(R"("limit":"2048")");
    if (limit_offset == std::string::npos || stage == Stage::compacted) co_return;
    request.replace(limit_offset, 14, R"("limit":   "2")");
    last_page_request = request;
    if (stage == Stage::watching) {
      stage = Stage::compacting;
      co_await change_and_compact();
    } else {
      co_await sleep_for(100ms);
    }
  };
  InterceptingNetwork slow_network(tcp, delay_page);
  const std::unique_ptr<MapStore> slow_store =
      create_etcd_store(slow_network, {common_options.members[0].client_address});

  std::map<std::string, std::string> loaded;
  const Result<Revision> revision =
      loop.run(slow_store->load_snapshot([&](const KeyValue& key, Revision /*revision*/) {
        loaded.erase(key.key);
        if (key.value) loaded[key.key] = *key.value;
      }));
  ASSERT_TRUE(revision) << revision.error().message;
  ASSERT_EQ(stage, Stage::compacted);
  expected.erase(make_key(0));
  expected[make_key(1)] = expected[make_key(kKeyCount - 1)] = expected["added"] = "new";
  EXPECT_TRUE(loaded == expected);
  EXPECT_EQ(*revision, loop.run(store->get_revision()).value());
}

TEST_F(ThreadedEtcdStoreTest, WatchDeliversWholeRevisionsOfLargeBacklog) {
  std::map<std::string, std::string> expected;
  for (size_t index = 0; index < 8 * Transaction::kMaximumSize; ++index) {
    expected[std::to_string(index)] = std::string(7000, 'v');
  }
  commit_all(expected);
  WatchedMap watched(*store, Revision{1});
  const Revision last_revision = loop.run(store->get_revision()).value();
  wait_until([&] { return watched.revision >= last_revision; });
  EXPECT_THAT(watched.change_counts, testing::Each(Transaction::kMaximumSize));
  EXPECT_TRUE(watched.values == expected);
}

TEST_F(ThreadedEtcdStoreTest, WatchEndsWhenHistoryIsCompactedOrAhead) {
  const Revision created = put_value("key", "value").value();
  const Revision deleted = commit({{}, {{"key", std::nullopt}}}).value();
  const std::string body = fmt::format(R"({{"revision":"{}","physical":true}})", deleted);
  ASSERT_TRUE(call_member(0, {"/v3/kv/compaction", body}));
  wait_until_complete();
  WatchedMap compacted(*store, created);
  WatchedMap ahead(*store, Revision{1000});
  wait_until([&] { return compacted.error && ahead.error; });
}

TEST_F(EtcdStoreTest, CompareAndSwapAndWatchContinueWhileEachMemberIsPausedOrKilled) {
  // Without a condition, a hedged duplicate could change the key after an increment.
  Revision revision = commit({{{"counter", Revision::none}}, {{"counter", "0"}}}).value();
  WatchedMap watched(*store, revision);
  int counter = 0;
  const auto increment_counter = [&] {
    for (int count = 0; count < 5; ++count) {
      const Result<Revision> result =
          commit({{{"counter", revision}}, {{"counter", std::to_string(++counter)}}});
      ASSERT_TRUE(result) << result.error().message;
      revision = *result;
    }
    wait_until([&] { return watched.revision >= revision; });
    EXPECT_EQ(watched.values["counter"], std::to_string(counter));
  };
  for (size_t index = 0; index < kMemberCount; ++index) {
    signal_member(index, SIGSTOP);
    increment_counter();
    signal_member(index, SIGCONT);
    wait_until_complete();
  }
  kill_member(find_leader());
  increment_counter();
  EXPECT_FALSE(watched.error);
}

}  // namespace
}  // namespace evac::etcd_store_test
