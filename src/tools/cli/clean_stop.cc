#include "tools/cli/clean_stop.h"

#include <semaphore.h>

#include <csignal>
#include <thread>

#include "base/log.h"
#include "base/signal_blocker.h"
#include "disk/engine/log/write_log.h"
#include "protocol/controller_client.h"
#include "protocol/shard_messages.h"

namespace evac {
namespace {

constexpr Duration kBindingPollInterval = 5ms;
constexpr Duration kRemovedDiskPollInterval = 1s;
/// A stop beside a closed disk lasts this long, in case the disk has just been removed.
constexpr Duration kRemovedDiskTimeout = 2 * kRemovedDiskPollInterval;

sem_t stop_request;
std::atomic<int> stop_signal_number;

void request_clean_stop(int signal_number) {
  stop_signal_number = signal_number;
  ::sem_post(&stop_request);
}

bool is_needed_by_closed_disk(const WriteLog& write_log) {
  const Result<void> unbound = write_log.check_disks_unbound();
  return !unbound && unbound.error().code == ErrorCode::unavailable;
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
  while (is_needed_by_closed_disk(write_log) &&
         std::chrono::steady_clock::now() - start_time < kRemovedDiskTimeout) {
    std::this_thread::sleep_for(kBindingPollInterval);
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

Task<void> release_removed_disks(WriteLog& write_log, Network& network,
                                 std::vector<std::string> controller_addresses,
                                 std::string server) {
  const GetClusterRequest request{std::move(server)};
  while (true) {
    co_await sleep_for(kRemovedDiskPollInterval);
    if (!is_needed_by_closed_disk(write_log)) continue;
    RpcClientPool connections(network);
    ControllerClient controllers(connections, controller_addresses);
    for (; is_needed_by_closed_disk(write_log); co_await sleep_for(kRemovedDiskPollInterval)) {
      const auto records = co_await controllers.call(request);
      if (!records) continue;
      for (const DiskRecord& disk : records->removed_disks) write_log.set_streams(disk.uuid, {});
    }
  }
}

}  // namespace evac
