// Usage: library_static_handle CLUSTER VOLUME
// Returns from main with submitted writes, and with its only handle in a static object.
#include <evac/client.h>

#include <optional>

namespace {

constexpr std::byte kData[] = {std::byte{'x'}};
std::optional<evacstore::Volume> volume;

}  // namespace

int main(int count, char** arguments) {
  if (count != 3) return 2;
  auto client = evacstore::Client::open(arguments[1]);
  if (!client) return 1;
  auto opened = client->open_volume(arguments[2]);
  if (!opened) return 1;
  volume = *opened;
  for (uint64_t index = 0; index < 16; ++index) {
    volume->submit_write(index << 20U, kData, [](const evacstore::Result<void>&) {});
  }
}
