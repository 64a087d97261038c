// Measures the disk engine by itself; see docs/reference/disk-format.md for the commands.

#include <ctime>
#include <filesystem>

#include "runtime/event_loop.h"
#include "support/store_fixture.h"
#include "support/storm_model.h"

namespace evac {
namespace {

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void measure_storm(const StormModelOptions& options) {
  const StormFigures before = StormModel(options).measure_phase(false);
  const StormFigures during = StormModel(options).measure_phase(true);
  fmt::print(
      "copy={:.1f}MB/s read_p99={:.1f}/{:.1f}ms ({:.2f}x) write_p99={:.1f}/{:.1f}ms ({:.2f}x) "
      "maximum={:.0f}ms\n",
      during.copy_bytes_per_second / 1e6, before.read_p99_ms, during.read_p99_ms,
      during.read_p99_ms / before.read_p99_ms, before.write_p99_ms, during.write_p99_ms,
      during.write_p99_ms / before.write_p99_ms, during.maximum_ms);
}

/// Times random requests to a new file at `path`, through the store and directly to its device.
void measure_file(const std::string& path) {
  constexpr uint32_t kBlockCount = 8192;
  EVAC_CHECK(!std::filesystem::exists(path));
  EventLoop loop;
  auto device = loop.run(open_device({path, kGiB, DiskModel::none, true})).value();
  std::filesystem::remove(path);
  const auto store =
      loop.run(format_and_open_store(std::move(device), {kTestClusterId, 1024})).value();
  const auto measure = [&](std::string_view name, size_t depth, auto send_request) {
    const TimePoint start_time = get_now();
    const double start_cpu_seconds = get_cpu_seconds();
    EVAC_CHECK(loop.run(run_concurrently(kBlockCount, depth, [&](size_t number) {
      return send_request(static_cast<uint32_t>(number * 2731 % kBlockCount));
    })));
    fmt::print("{} depth={} time={:.1f}us cpu={:.1f}us\n", name, depth,
               to_seconds(get_now() - start_time) * 1e6 / kBlockCount,
               (get_cpu_seconds() - start_cpu_seconds) * 1e6 / kBlockCount);
  };
  uint64_t counter = 0;
  for (const size_t depth : {1, 32}) {
    measure("store_write", depth, [&](uint32_t number) {
      return store->write_block(make_extent(number / 1024),
                                make_data_block(number % 1024, ++counter), IoPriority::client,
                                SpaceClass::client);
    });
    measure("store_read", depth, [&](uint32_t number) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await store->read_block(make_extent(number / 1024), number % 1024,
                                             IoPriority::client));
      co_return {};
    });
  }
  // These overwrite the store, so they come last.
  for (const size_t depth : {1, 32}) {
    measure("device_write", depth, [&](uint32_t number) {
      return store->get_device().write(number * kBlockSize, {make_data_block(number, 1).data});
    });
    measure("device_read", depth, [&](uint32_t number) {
      return store->get_device().read(number * kBlockSize, Buffer::allocate(kBlockSize));
    });
  }
}

}  // namespace
}  // namespace evac

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  const std::vector<std::string> words(arguments + 1, arguments + argument_count);
  if (words.size() >= 4 && words[0] == "storm") {
    const auto has_word = [&](std::string_view word) {
      return std::ranges::count(words, word) > 0;
    };
    evac::measure_storm(
        {.model = words[1] == "hdd" ? evac::DiskModel::hdd : evac::DiskModel::nearline,
         .load_factor = std::stod(words[2]),
         .latency_ratio = std::stod(words[3]),
         .priority =
             has_word("critical") ? evac::IoPriority::critical : evac::IoPriority::evacuation,
         .volume_count = has_word("one-volume") ? 1U : 40U,
         .saturating_slots = has_word("saturated") ? 1U
                             : has_word("scanned") ? 16U
                                                   : 0U,
         .has_single_copy = has_word("one-copy"),
         .has_flash = has_word("flash"),
         .has_read_back = has_word("read-back")});
  } else if (words.size() == 2 && words[0] == "file") {
    evac::measure_file(words[1]);
  } else {
    fmt::print(stderr,
               "usage: store_benchmark storm hdd|nearline LOAD_FACTOR LATENCY_RATIO [critical] "
               "[one-volume] [saturated|scanned] [one-copy] [flash] [read-back] | file NEW_PATH\n");
    return 2;
  }
}
