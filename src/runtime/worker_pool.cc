#include "runtime/worker_pool.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <condition_variable>
#include <list>

#include "base/memory_pool.h"
#include "base/signal_blocker.h"
#include "base/thread.h"
#include "runtime/event_loop_thread.h"

namespace evac {
namespace {

constexpr Duration kIdleThreadLifetime = 5s;
/// A worker frees buffers that other threads have allocated, and needs few itself.
constexpr size_t kThreadCacheBytes = kMiB;
constexpr Duration kSchedulerSampleInterval = 100ms;
/// A thread that shares its core waits about as long as it runs.
constexpr uint64_t kMinimumRunToWaitRatio = 3;

/// In nanoseconds.
struct SchedulerTimes {
  uint64_t running = 0;
  uint64_t waiting_for_core = 0;
};

std::optional<SchedulerTimes> read_scheduler_times() {
  const FileDescriptor file(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> text{};
  if (!file.is_valid() || ::read(file.get(), text.data(), text.size() - 2) <= 0)
    return std::nullopt;
  SchedulerTimes times;
  const char* const end = &text.back();
  std::from_chars(std::from_chars(text.data(), end, times.running).ptr + 1, end,
                  times.waiting_for_core);
  return times;
}

}  // namespace

struct WorkerJob::State {
  void mark_complete() {
    is_complete = true;
    completed.notify_all();
  }

  /// Held while `function` runs.
  std::mutex mutex;
  /// Empty once it has run or was dropped. Until then, `loop` exists.
  std::function<void()> function;
  EventLoop* loop = nullptr;
  /// These two belong to the thread of `loop`.
  bool is_complete = false;
  Signal completed;
};

class WorkerJob::Pool {
 public:
  static Pool& get_instance() {
    static Pool* const instance = [] {
      // A forked child has none of the threads, and one of them may have held the mutex.
      ::pthread_atfork(nullptr, nullptr, [] { std::construct_at(&get_instance()); });
      return new Pool;  // Threads can outlive static destructors.
    }();
    return *instance;
  }

  /// Returns false if no thread can run `job`.
  bool submit_job(const std::shared_ptr<State>& job) {
    if (core_count_ == 1) return false;
    std::unique_lock lock(mutex_);
    if (queue_.size() >= idle_count_ && thread_count_ < core_count_) start_thread();
    if (thread_count_ == 0) return false;
    queue_.push_back(job);
    lock.unlock();
    job_queued_.notify_one();
    return true;
  }

 private:
  void start_thread() {
    const SignalBlocker blocker;
    try {
      Thread::start_detached([this] { run_jobs(); });
    } catch (const std::system_error&) {
      return;
    }
    ++thread_count_;
    ++idle_count_;
  }

  void run_jobs() {
    ::pthread_setname_np(::pthread_self(), "evac-worker");
    limit_thread_cache(kThreadCacheBytes);
    std::unique_lock lock(mutex_);
    while (job_queued_.wait_for(lock, kIdleThreadLifetime, [&] { return !queue_.empty(); })) {
      const std::shared_ptr<State> job = std::move(queue_.front());
      queue_.pop_front();
      --idle_count_;
      lock.unlock();
      run_job(job);
      lock.lock();
      ++idle_count_;
    }
    --thread_count_;
    --idle_count_;
  }

  static void run_job(const std::shared_ptr<State>& job) {
    const std::scoped_lock lock(job->mutex);
    if (!job->function) return;
    std::exchange(job->function, nullptr)();
    job->loop->post([job] { job->mark_complete(); });
  }

  size_t core_count_ = get_available_core_count();
  std::mutex mutex_;
  std::condition_variable job_queued_;
  std::list<std::shared_ptr<State>> queue_;
  size_t thread_count_ = 0;
  size_t idle_count_ = 0;
};

void initialize_worker_pool() { WorkerJob::Pool::get_instance(); }

WorkerJob::WorkerJob(std::function<void()> function) : state_(std::make_shared<State>()) {
  state_->function = std::move(function);
  state_->loop = dynamic_cast<EventLoop*>(&Runtime::get_current());
  if (state_->loop == nullptr || !Pool::get_instance().submit_job(state_)) complete_now();
}

WorkerJob::~WorkerJob() {
  if (state_->is_complete) return;
  const std::scoped_lock lock(state_->mutex);
  state_->function = nullptr;
}

Task<void> WorkerJob::wait_until_complete() {
  if (!state_->is_complete) co_await state_->completed.wait();
}

void WorkerJob::complete_now() {
  const std::scoped_lock lock(state_->mutex);
  if (state_->function) std::exchange(state_->function, nullptr)();
  state_->mark_complete();
}

Task<void> run_on_worker(size_t byte_count, std::function<void()> function) {
  if (byte_count < kMinimumWorkerBytes) co_return function();
  WorkerJob job(std::move(function));
  co_await job.wait_until_complete();
}

bool has_spare_cores() {
  thread_local TimePoint sample_time;
  thread_local SchedulerTimes previous;
  thread_local bool is_rarely_waiting = true;
  if (get_now() < sample_time + kSchedulerSampleInterval) return is_rarely_waiting;
  sample_time = get_now();
  if (const std::optional<SchedulerTimes> times = read_scheduler_times()) {
    is_rarely_waiting =
        kMinimumRunToWaitRatio * (times->waiting_for_core - previous.waiting_for_core) <=
        times->running - previous.running;
    previous = *times;
  }
  return is_rarely_waiting;
}

}  // namespace evac
