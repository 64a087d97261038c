#include "keys/encrypted_map_store.h"

#include <gmock/gmock.h>

#include "support/virtual_runtime.h"

namespace evac::encrypted_map_store_test {
namespace {

using History = std::vector<std::vector<KeyValue>>;

/// Replays all commits in each snapshot and watch.
class HistoryStore final : public MapStore {
 public:
  explicit HistoryStore(History& history) : history_(history) {}

  Task<Result<Revision>> commit(Transaction transaction) override {
    history_.push_back(std::move(transaction.changes));
    return get_revision();
  }

  Task<Result<Revision>> get_revision() override { co_return Revision{history_.size()}; }

  Task<Result<Revision>> load_snapshot(KeyVisitor visitor) override {
    for (const auto& changes : history_) {
      for (const KeyValue& change : changes) visitor(change, Revision{1});
    }
    return get_revision();
  }

  Task<Error> watch_changes(Revision /*revision*/, ChangeVisitor visitor) override {
    for (const auto& changes : history_) visitor(changes, Revision{1});
    co_await sleep_for(1h);
    co_return Error{ErrorCode::timeout, "the history has ended"};
  }

 private:
  History& history_;
};

class EncryptedMapStoreTest : public testing::Test {
 protected:
  std::unique_ptr<MapStore> open_store(const MapKeys& keys) {
    return create_encrypted_map_store(std::make_unique<HistoryStore>(history), keys);
  }

  void commit(const MapKeys& keys, std::vector<KeyValue> changes) {
    ASSERT_TRUE(runtime.run(open_store(keys)->commit({.changes = std::move(changes)})));
  }

  /// Appends the delivered values to `values`.
  ErrorCode watch_values(const MapKeys& keys) {
    const auto store = open_store(keys);
    const auto append_values = [&](const std::vector<KeyValue>& changes, Revision /*revision*/) {
      for (const KeyValue& change : changes) values.push_back(change.value.value_or("deleted"));
    };
    return runtime.run(store->watch_changes(Revision::none, append_values)).code;
  }

  const std::string first_key = std::string(kMapKeySize, '1');
  const std::string second_key = std::string(kMapKeySize, '2');
  VirtualRuntime runtime;
  History history;
  std::vector<std::string> values;
};

TEST_F(EncryptedMapStoreTest, ReadsPlaintextAndTheValuesOfEveryKey) {
  commit({}, {{"volumes/1", "plain"}});
  commit({first_key}, {{"volumes/2", "first"}, {"volumes/3", ""}, {"volumes/1"}});
  commit({second_key}, {{"volumes/4", "second"}, {"revocations/1", "serial"}});
  EXPECT_THAT(history[1][0].value, testing::Optional(testing::Not(testing::HasSubstr("first"))));
  EXPECT_EQ(history[2][1].value, "serial");
  EXPECT_EQ(watch_values({second_key, {first_key}}), ErrorCode::timeout);
  EXPECT_THAT(values, testing::ElementsAre("plain", "first", "", "deleted", "second", "serial"));
}

TEST_F(EncryptedMapStoreTest, WatchEndsBeforeARevisionWithAnUnknownKey) {
  commit({first_key}, {{"volumes/1", "first"}});
  commit({second_key}, {{"extents/1", "page"}, {"volumes/2", "second"}});
  commit({first_key}, {{"volumes/1", "later"}});
  EXPECT_EQ(watch_values({first_key}), ErrorCode::permission_denied);
  EXPECT_THAT(values, testing::ElementsAre("first"));
}

TEST_F(EncryptedMapStoreTest, RefusesTheValueOfAnotherEtcdKey) {
  commit({first_key}, {{"volumes/1", "first"}});
  history[0][0].key = "volumes/2";
  const auto store = open_store({first_key});
  const Result<Revision> revision =
      runtime.run(store->load_snapshot([](const KeyValue&, Revision) { ADD_FAILURE(); }));
  ASSERT_FALSE(revision);
  EXPECT_EQ(revision.error().code, ErrorCode::corrupt);
}

}  // namespace
}  // namespace evac::encrypted_map_store_test
