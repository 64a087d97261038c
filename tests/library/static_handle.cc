// Usage: library_static_handle CLUSTER VOLUME
// Returns from main with submitted writes, and with its only handle in a static object. A call
// also fails in an exit handler.
#include <evac/client.h>
#include <evac/evac.h>

#include <cstdlib>
#include <cstring>
#include <optional>

namespace {

constexpr std::byte kData[] = {std::byte{'x'}};
std::optional<evacstore::Volume> volume;

/// The thread's variables are destroyed before this runs at exit.
void check_error_message() {
  evac_client* client = nullptr;
  if (evac_open_client("", 2, 0, &client) != EVAC_INVALID_ARGUMENT ||
      std::strcmp(evac_get_error_message(), "flags=2 has an unknown bit") != 0) {
    std::abort();
  }
}

}  // namespace

int main(int count, char** arguments) {
  if (count != 3) return 2;
  check_error_message();
  if (std::atexit(check_error_message) != 0) return 1;
  auto client = evacstore::Client::open(arguments[1]);
  if (!client) return 1;
  auto opened = client->open_volume(arguments[2]);
  if (!opened) return 1;
  volume = *opened;
  for (uint64_t index = 0; index < 16; ++index) {
    volume->submit_write(index << 20U, kData, [](const evacstore::Result<void>&) {});
  }
}
