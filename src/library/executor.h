#pragma once

#include <csetjmp>
#include <memory>
#include <optional>

#include "client/volume_client.h"
#include "protocol/cluster_network.h"
#include "runtime/event_loop_thread.h"

namespace evacstore {

/// Runs the coroutines of one client, on its own thread or, when polled, on the caller's. Tasks may
/// be created on any thread, because they start lazily. Destruction waits for all tasks.
class Executor {
 public:
  /// Fails if the process has no file descriptors or threads left.
  static evac::Result<std::shared_ptr<Executor>> create_shared(
      const evac::VolumeClientOptions& options, const evac::TransportSecurity& security,
      bool is_polled);

  /// Fails in a forked child, which lacks the thread and shares the sockets with its parent.
  evac::Result<void> check_process() const;
  evac::Duration get_io_timeout() const { return io_timeout_; }

  /// Only for use within tasks.
  evac::VolumeClient& get_client() { return *client_; }
  evac::Network& get_network() { return network_; }

  /// Precondition: `check_process` succeeds.
  void submit_task(evac::Task<void> task);
  /// The same, but also within a completion, `task` starts after those that other threads have
  /// submitted.
  void submit_task_in_order(evac::Task<void> task);

  template <typename T>
  evac::Result<T> run_task(evac::Task<evac::Result<T>> task) {
    std::optional<evac::Result<T>> result;
    EVAC_TRY(run_to_completion(evac::internal::store_result(std::move(task), result)));
    return std::move(*result);
  }

  /// Only for use within tasks; ends the current `poll`.
  void count_completion() { ++completion_count_; }
  /// Call after each completion. If that has forked and this is the child, it does not return: the
  /// call that runs a polled loop fails, and a client's thread ends.
  void leave_loop_if_forked();
  evac::Result<size_t> poll(evac::Duration timeout);

 private:
  Executor(const evac::VolumeClientOptions& options, const evac::TransportSecurity& security,
           bool is_polled);
  ~Executor() = default;

  /// Waits for all tasks, and ends the thread.
  void shut_down();
  /// Calls `function`, which runs tasks of the polled loop. Fails after `leave_loop_if_forked`.
  evac::Result<void> run_polled(const auto& function);
  evac::Result<void> run_to_completion(evac::Task<void> task);
  /// Fails within a completion, where waiting for the loop would never end.
  evac::Result<void> check_may_block() const;
  evac::Task<void> close_client();

  uint64_t fork_count_;
  evac::Duration io_timeout_;
  /// Exactly one of these two exists.
  std::optional<evac::EventLoop> polled_loop_;
  std::optional<evac::EventLoopThread> thread_;
  bool is_polling_ = false;
  /// That of the innermost `run_polled`.
  std::jmp_buf* return_point_ = nullptr;
  size_t completion_count_ = 0;
  evac::ClusterNetwork network_;
  std::optional<evac::VolumeClient> client_;
  evac::TaskScope tasks_;
  /// Holds the task of `shut_down`, which waits until `tasks_` is empty.
  evac::TaskScope shutdown_tasks_;
};

}  // namespace evacstore
