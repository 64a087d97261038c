// Measures one store by itself; see docs/disk-format.md for the commands.

#include <malloc.h>

#include <cmath>
#include <ctime>
#include <filesystem>

#include "runtime/event_loop.h"
#include "support/store_fixture.h"

namespace evac {
namespace {

constexpr uint32_t kBatchBlocks = 64;

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

double get_percentile_ms(std::vector<Duration> samples, double fraction) {
  std::ranges::sort(samples);
  const auto rank = static_cast<size_t>(fraction * static_cast<double>(samples.size()));
  return to_seconds(samples[rank]) * 1e3;
}

void fill_extents(StoreFixture& fixture, uint32_t extent_count) {
  for (uint32_t extent = 0; extent < extent_count; ++extent) {
    EVAC_CHECK(fixture.write_batch(make_extent(extent),
                                   make_data_blocks(0, fixture.options.extent_blocks, 1)));
  }
}

/// One `hdd` disk in virtual time, with aged extents and open-loop client traffic.
class CopyBenchmark {
 public:
  CopyBenchmark(uint32_t extent_blocks, bool is_skewed, uint64_t seed)
      : fixture_(24 * kGiB, extent_blocks, DiskModel::hdd, seed),
        is_skewed_(is_skewed),
        seed_(seed) {
    EVAC_CHECK(fixture_.reopen());
    fill_extents(fixture_, kBlockCount / extent_blocks);
    // Every block is rewritten twice on average, and then the armed slots adapt to the traffic.
    for (uint32_t count = 0; count < 2 * kBlockCount + 2000; ++count) {
      EVAC_CHECK(
          fixture_.runtime.run(write_block(draw_block(is_skewed && count > 2 * kBlockCount))));
    }
  }

  void run_phase(int stream_count, Duration duration) {
    read_latencies_.clear();
    write_latencies_.clear();
    copied_count_ = 0;
    const uint64_t write_request_count = fixture_.write_request_count;
    TaskScope scope;
    scope.spawn(run_clients(scope));
    for (int count = 0; count < stream_count; ++count) scope.spawn(run_copies());
    fixture_.runtime.run_for(duration);
    // A write waits for the slowest of three disks, so its p99 is the p99.67 of one.
    fmt::print(
        "  copy_streams={} copy={:.1f}MB/s read_p99={:.1f}ms write_p99={:.1f}ms", stream_count,
        static_cast<double>(copied_count_ * kBlockSize) / to_seconds(duration) / 1e6,
        get_percentile_ms(read_latencies_, 0.99), get_percentile_ms(write_latencies_, 0.9967));
    if (stream_count == 0) {
      fmt::print(" requests_per_write={:.3f}",
                 static_cast<double>(fixture_.write_request_count - write_request_count) /
                     static_cast<double>(write_latencies_.size()));
    }
    fmt::print("\n");
  }

 private:
  static constexpr uint32_t kBlockCount = 65536;

  /// Skewed ranks follow Zipf's law with exponent 1, and are scattered over the extents.
  uint32_t draw_block(bool is_skewed) {
    if (!is_skewed) return static_cast<uint32_t>(get_random().draw_below(kBlockCount));
    const auto rank = static_cast<uint64_t>(std::pow(kBlockCount, get_random().draw_fraction()));
    return static_cast<uint32_t>(mix_bits(rank) % kBlockCount);
  }

  Task<Result<void>> write_block(uint32_t number) {
    const uint32_t size = fixture_.options.extent_blocks;
    return fixture_.store->write_block(make_extent(number / size),
                                       make_data_block(number % size, ++counter_),
                                       IoPriority::client, SpaceClass::client);
  }

  Task<void> run_client_request(bool is_write) {
    const uint32_t number = draw_block(is_skewed_);
    const uint32_t size = fixture_.options.extent_blocks;
    const TimePoint start_time = get_now();
    if (is_write) {
      EVAC_CHECK(co_await write_block(number));
    } else {
      const Result<Block> block = co_await fixture_.store->read_block(
          make_extent(number / size), number % size, IoPriority::client);
      EVAC_CHECK(block && has_expected_data(*block));
    }
    (is_write ? write_latencies_ : read_latencies_).push_back(get_now() - start_time);
  }

  Task<void> run_clients(TaskScope& scope) {
    for (Random arrivals(seed_ + 1);;) {
      co_await sleep_for(from_seconds(-std::log(1 - arrivals.draw_fraction()) / 41));
      scope.spawn(run_client_request(arrivals.draw_below(41) < 20));
    }
  }

  /// In a storm each disk is the source and the target of equally many bytes.
  Task<void> run_copies() {
    BlockStore& store = *fixture_.store;
    const uint32_t size = fixture_.options.extent_blocks;
    for (;;) {
      const ExtentId source = make_extent(draw_block(false) / size);
      const ExtentId target{VolumeId{2}, target_count_++};
      // Keeps the disk from filling up in a long run.
      if (target.index >= kBlockCount / size) {
        store.drop_extent({target.volume, target.index - kBlockCount / size});
      }
      std::vector<uint32_t> indices;
      for (const BlockInfo& info : store.get_table(source, 0, size)) {
        indices.push_back(info.index);
        if (indices.size() < std::min(kBatchBlocks, size)) continue;
        std::vector<Block> blocks =
            co_await store.read_blocks(source, std::exchange(indices, {}), IoPriority::evacuation);
        EVAC_CHECK(co_await store.write_blocks(target, blocks, IoPriority::evacuation,
                                               SpaceClass::planned_move));
        copied_count_ += blocks.size();
      }
    }
  }

  StoreFixture fixture_;
  bool is_skewed_;
  uint64_t seed_;
  uint64_t counter_ = 1;
  uint32_t target_count_ = 0;
  uint64_t copied_count_ = 0;
  std::vector<Duration> read_latencies_;
  std::vector<Duration> write_latencies_;
};

void measure_copy(uint32_t extent_mib, bool is_skewed, uint64_t seed) {
  fmt::print("extent={}MiB traffic={}\n", extent_mib, is_skewed ? "zipf" : "uniform");
  CopyBenchmark benchmark(extent_mib * kMiB / kBlockSize, is_skewed, seed);
  for (const int stream_count : {0, 1, 4}) benchmark.run_phase(stream_count, 600s);
}

/// Fills an `hdd` disk of 1 GiB extents to 80%, then cuts its power under uniform writes.
void measure_restart(uint64_t disk_gib) {
  constexpr uint32_t kExtentBlocks = kGiB / kBlockSize;
  StoreFixture fixture(disk_gib * kGiB, kExtentBlocks, DiskModel::hdd);
  EVAC_CHECK(fixture.reopen());
  const auto extent_count = static_cast<uint32_t>(disk_gib * 8 / 10);
  fill_extents(fixture, extent_count);
  for (uint64_t counter = 2; counter < uint64_t{20} * extent_count; ++counter) {
    const auto number =
        static_cast<uint32_t>(get_random().draw_below(uint64_t{extent_count} * kExtentBlocks));
    EVAC_CHECK(fixture.write(make_extent(number / kExtentBlocks),
                             make_data_block(number % kExtentBlocks, counter)));
  }
  fixture.store.reset();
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
  if ((words.size() == 3 || words.size() == 4) && words[0] == "copy") {
    evac::measure_copy(std::stoul(words[1]), words[2] == "zipf",
                       words.size() == 4 ? std::stoull(words[3]) : 0);
  } else if (words.size() == 2 && words[0] == "restart") {
    evac::measure_restart(std::stoul(words[1]));
  } else if (words.size() == 2 && words[0] == "file") {
    evac::measure_file(words[1]);
  } else {
    fmt::print(stderr,
               "usage: store_benchmark copy EXTENT_MIB zipf|uniform [SEED] | restart DISK_GIB | "
               "file NEW_PATH\n");
    return 2;
  }
}
