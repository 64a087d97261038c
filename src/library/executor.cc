#include "library/executor.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "base/log.h"
#include "base/signal_blocker.h"
#include "library/process_hooks.h"

namespace evacstore {

using evac::Duration;
using evac::ErrorCode;
using evac::Runtime;
using evac::Task;
using namespace std::chrono_literals;

namespace {

Task<void> run_and_notify(Task<void> task, std::promise<void> completed) {
  // The task is destroyed first, so that the caller finds no reference to its volume.
  co_await Task<void>(std::move(task));
  completed.set_value();
}

/// Marks the polled loop as running, and makes it the current runtime.
class PollingScope {
 public:
  PollingScope(evac::EventLoop& loop, bool& is_polling)
      : activation_(loop), is_polling_(is_polling) {
    is_polling_ = true;
  }
  ~PollingScope() { is_polling_ = false; }

 private:
  Runtime::Activation activation_;
  bool& is_polling_;
};

}  // namespace

evac::Result<std::shared_ptr<Executor>> Executor::create_shared(
    const evac::VolumeClientOptions& options, const evac::TransportSecurity& security,
    bool is_polled) {
  const evac::SignalBlocker blocker;
  try {
    return std::shared_ptr<Executor>(new Executor(options, security, is_polled),
                                     [](Executor* executor) {
                                       if (executor->check_process()) executor->shut_down();
                                       // A completion can have forked meanwhile.
                                       if (executor->check_process()) delete executor;
                                     });
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::unavailable, "cannot open the client: {}", error.what());
  }
}

evac::Result<void> Executor::check_process() const {
  if (is_openssl_stopped()) return make_error(ErrorCode::unavailable, "the process is exiting");
  if (fork_count_ == get_fork_count()) return {};
  return make_error(ErrorCode::invalid_argument,
                    "the client was opened before a fork; open a new one in this process");
}

Executor::Executor(const evac::VolumeClientOptions& options,
                   const evac::TransportSecurity& security, bool is_polled)
    : fork_count_(get_fork_count()),
      io_timeout_(options.io_timeout),
      network_(security, options.controllers) {
  const auto create_client = [&] {
    evac::VolumeClientOptions client_options = options;
    client_options.is_polled = is_polled;
    // The connections to the controllers exist already, and so are never closed.
    client_.emplace(network_, client_options).get_connections().limit_connections();
  };
  if (is_polled) {
    polled_loop_.emplace();
    create_client();
    polled_loop_->deactivate();
  } else {
    thread_.emplace().call(create_client);
    release_openssl_thread_state();
  }
}

evac::Result<void> Executor::run_polled(const auto& function) {
  std::jmp_buf return_point;
  std::jmp_buf* const outer_point = std::exchange(return_point_, &return_point);
  const evac::ScopeExit restore_point([&] { return_point_ = outer_point; });
  if (setjmp(return_point) != 0) return check_process();
  function();
  return {};
}

void Executor::leave_loop_if_forked() {
  if (fork_count_ == get_fork_count()) return;
  // Nothing is unwound, because the loop's objects share their epoll instance with the parent.
  if (polled_loop_) std::longjmp(*return_point_, 1);
  ::syscall(SYS_exit, 0);
}

void Executor::shut_down() {
  EVAC_CHECK(check_may_block().has_value());
  if (polled_loop_) {
    const PollingScope scope(*polled_loop_, is_polling_);
    std::ignore = run_polled([&] { polled_loop_->run(close_client()); });
    return;
  }
  std::promise<void> closed;
  const std::future<void> is_closed = closed.get_future();
  thread_->post([&] { shutdown_tasks_.spawn(run_and_notify(close_client(), std::move(closed))); });
  is_closed.wait();
  thread_.reset();
}

void Executor::submit_task(Task<void> task) {
  if (thread_ && thread_->is_current_thread()) {
    tasks_.spawn(std::move(task));
  } else {
    submit_task_in_order(std::move(task));
  }
}

void Executor::submit_task_in_order(Task<void> task) {
  if (polled_loop_) {
    const Runtime::Activation activation(*polled_loop_);
    std::ignore = run_polled([&] { tasks_.spawn(std::move(task)); });
  } else {
    thread_->post([this, task = std::move(task)]() mutable { tasks_.spawn(std::move(task)); });
  }
}

evac::Result<size_t> Executor::poll(Duration timeout) {
  if (!polled_loop_) {
    return make_error(ErrorCode::invalid_argument, "poll needs a client opened as polled");
  }
  EVAC_TRY(check_may_block());
  const PollingScope scope(*polled_loop_, is_polling_);
  completion_count_ = 0;
  const evac::TimePoint start_time = evac::get_now();
  Duration remaining = timeout = std::max(timeout, 0ns);
  // Sends the submitted requests before any response is read. The servers then work while this
  // thread reads, and the requests carry TCP acknowledgements that would be packets of their own.
  EVAC_TRY(run_polled([&] { polled_loop_->run_round(); }));
  do {
    EVAC_TRY(run_polled([&] { polled_loop_->run_once(completion_count_ == 0 ? remaining : 0ns); }));
    remaining = timeout - (evac::get_now() - start_time);
  } while (completion_count_ == 0 && remaining > 0ns);
  return completion_count_;
}

evac::Result<void> Executor::run_to_completion(Task<void> task) {
  EVAC_TRY(check_may_block());
  if (polled_loop_) {
    const PollingScope scope(*polled_loop_, is_polling_);
    return run_polled([&] { polled_loop_->run(std::move(task)); });
  }
  std::promise<void> completed;
  const std::future<void> is_completed = completed.get_future();
  submit_task(run_and_notify(std::move(task), std::move(completed)));
  is_completed.wait();
  return {};
}

evac::Result<void> Executor::check_may_block() const {
  EVAC_TRY(check_process());
  if (polled_loop_ ? !is_polling_ : !thread_->is_current_thread()) return {};
  return make_error(ErrorCode::invalid_argument,
                    "a completion callback must not make a blocking call on its client");
}

Task<void> Executor::close_client() {
  co_await tasks_.join();
  if (const evac::Result<void> result = co_await client_->complete_releases(); !result) {
    evac::log_message(evac::LogLevel::error, "{}", result.error().message);
  }
  client_.reset();
  release_openssl_thread_state();
}

}  // namespace evacstore
