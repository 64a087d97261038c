#include "etcd/client/threaded_map_store.h"

#include <deque>

#include "runtime/event_loop_thread.h"

namespace evac {
namespace {

/// The caller's thread yields after it has visited this many keys.
constexpr size_t kKeysPerRound = 512;

/// The changes of one revision, or one key of a snapshot.
struct Batch {
  std::vector<KeyValue> keys;
  Revision revision = Revision::none;
};

/// One call in progress. Each member belongs to one of the two threads.
template <typename T>
struct Call {
  // The caller's thread.
  std::deque<Batch> batches;
  std::optional<T> result;
  Signal progressed;
  // The store's thread.
  TaskScope task;
};

class ThreadedMapStore final : public MapStore {
 public:
  explicit ThreadedMapStore(const std::function<std::unique_ptr<MapStore>()>& create_store) {
    thread_.call([&] { store_ = create_store(); });
  }
  ThreadedMapStore(const ThreadedMapStore&) = delete;
  ~ThreadedMapStore() override {
    thread_.post([this] { store_.reset(); });
  }

  Task<Result<Revision>> commit(Transaction transaction) override {
    return run_call<Result<Revision>>(
        [this, transaction = std::move(transaction)](const BatchSender& /*send*/) mutable {
          return store_->commit(std::move(transaction));
        });
  }

  Task<Result<Revision>> get_revision() override {
    return run_call<Result<Revision>>(
        [this](const BatchSender& /*send*/) { return store_->get_revision(); });
  }

  Task<Result<Revision>> load_snapshot(KeyVisitor visitor) override {
    return run_call<Result<Revision>>(
        [this](const BatchSender& send) {
          return store_->load_snapshot(
              [send](const KeyValue& key, Revision revision) { send({key}, revision); });
        },
        [visitor = std::move(visitor)](const std::vector<KeyValue>& keys, Revision revision) {
          visitor(keys.front(), revision);
        });
  }

  Task<Error> watch_changes(Revision revision, ChangeVisitor visitor) override {
    return run_call<Error>(
        [this, revision](const BatchSender& send) { return store_->watch_changes(revision, send); },
        std::move(visitor));
  }

 private:
  using BatchSender = std::function<void(std::vector<KeyValue>, Revision)>;
  template <typename T>
  using Operation = std::move_only_function<Task<T>(const BatchSender&)>;

  /// Runs `operation` on the store's thread, and passes what it sends to `visitor` on this thread.
  template <typename T>
  Task<T> run_call(Operation<T> operation, ChangeVisitor visitor = {}) {
    const auto call = std::make_shared<Call<T>>();
    thread_.post([this, call, operation = std::move(operation)]() mutable {
      call->task.spawn(run_operation(call, std::move(operation)));
    });
    const ScopeExit cancel([&] { thread_.post([call] { call->task.cancel_all(); }); });
    for (size_t key_count = 0; !call->result || !call->batches.empty();) {
      if (call->batches.empty()) {
        co_await call->progressed.wait();
      } else if (key_count >= kKeysPerRound) {
        key_count = 0;
        co_await yield_round();
      } else {
        visitor(call->batches.front().keys, call->batches.front().revision);
        key_count += call->batches.front().keys.size();
        call->batches.pop_front();
      }
    }
    co_return std::move(*call->result);
  }

  /// The caller holds a reference to `call` until it has cancelled this task, so the task never
  /// destroys its own scope.
  template <typename T>
  Task<void> run_operation(std::shared_ptr<Call<T>> call, Operation<T> operation) {
    const BatchSender send = [&](std::vector<KeyValue> keys, Revision revision) {
      caller_loop_.post([call, batch = Batch{std::move(keys), revision}]() mutable {
        call->batches.push_back(std::move(batch));
        call->progressed.notify_all();
      });
    };
    T result = co_await operation(send);
    caller_loop_.post([call, result = std::move(result)]() mutable {
      call->result = std::move(result);
      call->progressed.notify_all();
    });
  }

  EventLoop& caller_loop_ = EventLoop::get_current();
  std::unique_ptr<MapStore> store_;
  EventLoopThread thread_;
};

}  // namespace

std::unique_ptr<MapStore> create_threaded_map_store(
    const std::function<std::unique_ptr<MapStore>()>& create_store) {
  return std::make_unique<ThreadedMapStore>(create_store);
}

}  // namespace evac
