// Usage: library_concurrent_fork CLUSTER open|close DELAY_MICROSECONDS
// Forks while another thread opens the first client or closes one. Each child opens its own.
#include <evac/client.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <optional>
#include <string_view>
#include <thread>

namespace {

std::optional<evacstore::Client> connect_client(const char* cluster_path) {
  auto client = evacstore::Client::open(cluster_path);
  if (!client || !client->open_volume("scans")) return std::nullopt;
  return *client;
}

[[noreturn]] void run_child(const char* cluster_path) {
  // A deadlock in the library can block all signals.
  std::thread([] {
    std::this_thread::sleep_for(std::chrono::minutes(1));
    ::_exit(1);
  }).detach();
  ::_exit(connect_client(cluster_path) ? 0 : 1);
}

}  // namespace

int main(int count, char** arguments) {
  if (count != 4) return 2;
  const bool is_opening = std::string_view(arguments[2]) == "open";
  auto client = is_opening ? std::nullopt : connect_client(arguments[1]);
  const std::jthread thread(
      [&] { client = is_opening ? connect_client(arguments[1]) : std::nullopt; });
  ::usleep(std::strtoul(arguments[3], nullptr, 10));
  for (int index = 0; index < 8; ++index) {
    if (::fork() == 0) run_child(arguments[1]);
  }
  bool has_failed = false;
  for (int status = 0; ::wait(&status) > 0;) has_failed |= status != 0;
  return has_failed ? 1 : 0;
}
