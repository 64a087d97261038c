#include "etcd/client/threaded_map_store.h"

#include <deque>

#include "runtime/event_loop_thread.h"
#include "runtime/remote_runner.h"

namespace evac {
namespace {

/// The caller's thread yields after it has visited this many keys.
constexpr size_t kVisitedKeysPerRound = 512;

/// The changes of one revision, or one key of a snapshot.
struct Batch {
  std::vector<KeyValue> keys;
  Revision revision = Revision::none;
};

/// What the store's thread has sent for one call. Belongs to the caller's thread.
struct BatchQueue {
  std::deque<Batch> batches;
  Signal changed;
};

class ThreadedMapStore final : public MapStore {
 public:
  explicit ThreadedMapStore(const std::function<std::unique_ptr<MapStore>()>& create_store) {
    thread_.call([&] { store_ = create_store(); });
  }
  ThreadedMapStore(const ThreadedMapStore&) = delete;
  ~ThreadedMapStore() override {
    thread_.post([this] {
      calls_.reset();
      store_.reset();
    });
  }

  Task<Result<Revision>> commit(Transaction transaction) override {
    return runner_.run_task(store_->commit(std::move(transaction)));
  }

  Task<Result<Revision>> get_revision() override {
    return runner_.run_task(store_->get_revision());
  }

  Task<Result<Revision>> load_snapshot(KeyVisitor visitor) override {
    const auto queue = std::make_shared<BatchQueue>();
    return visit_batches(
        store_->load_snapshot([this, queue](const KeyValue& key, Revision revision) {
          send_batch(queue, {{key}, revision});
        }),
        queue,
        [visitor = std::move(visitor)](const std::vector<KeyValue>& keys, Revision revision) {
          visitor(keys.front(), revision);
        });
  }

  Task<Error> watch_changes(Revision revision, ChangeVisitor visitor) override {
    const auto queue = std::make_shared<BatchQueue>();
    const auto send_changes = [this, queue](const std::vector<KeyValue>& keys, Revision committed) {
      send_batch(queue, {keys, committed});
    };
    return visit_batches(store_->watch_changes(revision, send_changes), queue, std::move(visitor));
  }

  Task<std::vector<StoreMember>> probe_members(Duration timeout) override {
    return runner_.run_task(store_->probe_members(timeout));
  }

 private:
  /// Runs on the store's thread. The batch arrives before the result of its call.
  void send_batch(std::shared_ptr<BatchQueue> queue, Batch batch) {
    caller_loop_.post([queue = std::move(queue), batch = std::move(batch)]() mutable {
      queue->batches.push_back(std::move(batch));
      queue->changed.notify_all();
    });
  }

  /// Runs `call` on the store's thread, and passes what it sends to `visitor` on this thread.
  template <typename T>
  Task<T> visit_batches(Task<T> call, std::shared_ptr<BatchQueue> queue, ChangeVisitor visitor) {
    std::optional<T> result;
    const auto run_call = [&]() -> Task<void> {
      result = co_await runner_.run_task(std::move(call));
      queue->changed.notify_all();
    };
    TaskScope scope;
    scope.spawn(run_call());
    for (size_t key_count = 0; !result || !queue->batches.empty();) {
      if (queue->batches.empty()) {
        co_await queue->changed.wait();
      } else if (key_count >= kVisitedKeysPerRound) {
        key_count = 0;
        co_await yield_round();
      } else {
        visitor(queue->batches.front().keys, queue->batches.front().revision);
        key_count += queue->batches.front().keys.size();
        queue->batches.pop_front();
      }
    }
    co_return std::move(*result);
  }

  EventLoop& caller_loop_ = EventLoop::get_current();
  std::unique_ptr<MapStore> store_;
  std::shared_ptr<TaskScope> calls_ = std::make_shared<TaskScope>();
  EventLoopThread thread_;
  RemoteRunner runner_{thread_.get_loop(), calls_};
};

}  // namespace

std::unique_ptr<MapStore> create_threaded_map_store(
    const std::function<std::unique_ptr<MapStore>()>& create_store) {
  return std::make_unique<ThreadedMapStore>(create_store);
}

}  // namespace evac
