// Measures the disk engine by itself; see docs/disk-format.md for the commands.

#include <malloc.h>

#include <cmath>
#include <ctime>
#include <filesystem>

#include "disk/engine/metadata.h"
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

/// Returns the version of write number `counter` on an `archive`, `aged` or `shared` volume.
Version make_version(std::string_view kind, uint64_t counter) {
  constexpr uint64_t kGeneration = 50'000'000;
  constexpr auto kYear = static_cast<uint64_t>(Duration(365 * 24h).count());
  const uint64_t noise = mix_bits(counter);
  if (kind == "shared") return {57 * kYear + noise % kYear, mix_bits(1 + noise % 4)};
  if (kind == "aged") return {kGeneration + noise % 8 * 1'000'000, noise >> 34U};
  return {kGeneration, counter};
}

/// Writes the journal, but no slot, of a disk that is filled to 80% and then rewritten at random.
/// With `is_longest` it stops near the end of a snapshot, and otherwise just after it.
Task<void> write_journal(Device& device, store::Layout layout, std::string_view kind,
                         bool is_longest) {
  store::IoScheduler scheduler(device);
  store::Metadata metadata(layout, scheduler,
                           (co_await store::recover_state(device, layout)).value());
  store::JournalWriter& journal = metadata.get_journal();
  const auto write_block = [&](uint64_t number) {
    const store::BlockKey key{make_extent(number / layout.extent_blocks),
                              static_cast<uint32_t>(number % layout.extent_blocks)};
    Version version = metadata.get_index().get_entry(key).version;
    version = version == Version{} ? make_version(kind, number + 1)
                                   : Version{version.major + 1, version.minor + (1U << 30U)};
    const uint32_t slot = metadata.find_slot(key, store::Placement::batch).value();
    metadata.complete_claim(
        metadata.claim_slot(key, {version, slot}, SpaceClass::client, store::Placement::batch)
            .value());
  };
  const uint64_t block_count = layout.size_bytes / kBlockSize * 8 / 10;
  for (uint64_t number = 0; number < block_count; ++number) {
    write_block(number);
    if (number % 256 == 0) EVAC_CHECK(co_await journal.commit(journal.get_appended_position()));
  }
  // The first snapshot of the full disk shows how long the second one will be.
  uint32_t snapshot_page_count = UINT32_MAX;
  for (int round = 0; round < 2; ++round) {
    const uint32_t older_half = journal.get_written_pages().half.index;
    const auto is_done = [&] {
      const store::WrittenPages pages = journal.get_written_pages();
      return pages.half.index != older_half &&
             (!journal.is_rewriting() || (is_longest && pages.page_count >= snapshot_page_count));
    };
    while (!is_done()) {
      for (int count = 0; count < 20; ++count) write_block(get_random().draw_below(block_count));
      EVAC_CHECK(co_await journal.commit(journal.get_appended_position()));
    }
    snapshot_page_count = journal.get_written_pages().page_count / 100 * 95;
    co_await sleep_for(1ms);
  }
}

/// Opens a `nearline` disk of 1 GiB extents after a power loss.
void measure_restart(uint64_t disk_gib, std::string_view kind, bool is_longest) {
  StoreFixture fixture(disk_gib * kGiB, kGiB / kBlockSize, DiskModel::nearline);
  EVAC_CHECK(fixture.reopen());
  const store::Layout layout(fixture.store->get_superblock());
  fixture.store.reset();
  MemoryDevice device(fixture.disk);
  fixture.runtime.run(write_journal(device, layout, kind, is_longest));
  fixture.read_byte_count = 0;
  const TimePoint start_time = get_now();
  const double start_cpu_seconds = get_cpu_seconds();
  EVAC_CHECK(fixture.reopen());
  const double cpu_seconds = get_cpu_seconds() - start_cpu_seconds;
  const uint64_t block_count = fixture.store->get_usage().used_bytes / kBlockSize;
  const auto get_heap_size = [] { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; };
  const size_t heap_size = get_heap_size();
  fixture.store.reset();
  fmt::print("blocks={} disk_time={:.2f}s cpu_time={:.3f}s read={}MiB bytes_per_block={:.1f}\n",
             block_count, to_seconds(get_now() - start_time), cpu_seconds,
             fixture.read_byte_count / kMiB,
             static_cast<double>(heap_size - get_heap_size()) / static_cast<double>(block_count));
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
  if ((words.size() == 4 || words.size() == 5) && words[0] == "storm") {
    evac::measure_storm(
        {.model = words[1] == "hdd" ? evac::DiskModel::hdd : evac::DiskModel::nearline,
         .load_factor = std::stod(words[2]),
         .latency_ratio = std::stod(words[3]),
         .priority = words.back() == "critical" ? evac::IoPriority::critical
                                                : evac::IoPriority::evacuation});
  } else if (words.size() == 4 && words[0] == "restart") {
    evac::measure_restart(std::stoul(words[1]), words[2], words[3] == "longest");
  } else if (words.size() == 2 && words[0] == "file") {
    evac::measure_file(words[1]);
  } else {
    fmt::print(stderr,
               "usage: store_benchmark storm hdd|nearline LOAD_FACTOR LATENCY_RATIO [critical] | "
               "restart DISK_GIB archive|aged|shared shortest|longest | "
               "file NEW_PATH\n");
    return 2;
  }
}
