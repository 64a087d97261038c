#include "tools/cli/clean_stop.h"

#include <semaphore.h>

#include <csignal>
#include <thread>

#include "base/log.h"
#include "base/signal_blocker.h"
#include "disk/engine/log/write_log.h"

namespace evac {
namespace {

constexpr Duration kBindingPollInterval = 5ms;

sem_t stop_request;
std::atomic<int> stop_signal_number;

void request_clean_stop(int signal_number) {
  stop_signal_number = signal_number;
  ::sem_post(&stop_request);
}

void run_clean_stop(WriteLog& write_log) {
  while (::sem_wait(&stop_request) != 0) {
  }
  write_log.request_stop();
  const auto start_time = std::chrono::steady_clock::now();
  auto progress_time = start_time;
  for (uint64_t previous_count = write_log.get_destaged_block_count(); write_log.has_bindings();
       std::this_thread::sleep_for(kBindingPollInterval)) {
    const auto now = std::chrono::steady_clock::now();
    const uint64_t block_count = write_log.get_destaged_block_count();
    if (std::exchange(previous_count, block_count) != block_count) progress_time = now;
    if (now - progress_time >= kCleanStopTimeout || now - start_time >= kMaximumCleanStopTime)
      break;
  }
  if (const Result<void> unbound = write_log.check_disks_unbound(); !unbound) {
    exit_with_error(
        fmt::format("stopping although it is possible that a disk still needs the write log ({}); "
                    "keep the server's disks and flash devices together",
                    unbound.error().message));
  }
  write_final_text("");
  ::kill(::getpid(), stop_signal_number);
}

}  // namespace

void enable_clean_stop(WriteLog& write_log) {
  EVAC_CHECK(::sem_init(&stop_request, 0, 0) == 0);
  {
    const SignalBlocker blocker;
    std::thread(run_clean_stop, std::ref(write_log)).detach();
  }
  struct sigaction action{};
  action.sa_handler = request_clean_stop;
  action.sa_flags = static_cast<int>(SA_RESTART | SA_RESETHAND);
  for (const int signal_number : {SIGINT, SIGTERM}) ::sigaction(signal_number, &action, nullptr);
}

}  // namespace evac
