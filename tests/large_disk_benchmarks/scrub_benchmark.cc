// Simulates the scrubbing of one `nearline` disk beside the reference load; see
// docs/operations/sizing.md.

#include <cmath>

#include "net/tcp.h"
#include "server/replica/scrubber.h"
#include "support/store_fixture.h"

namespace evac {
namespace {

constexpr uint32_t kExtentBlocks = kGiB / kBlockSize;
/// Only these hold data at the start. Writes go to all extents of a disk that is 80% full.
constexpr uint32_t kFilledExtentCount = 2;
constexpr uint32_t kBatchBlocks = 128;
/// Each of a disk's 6.7 client writes a second has three replicas.
constexpr double kReadsPerSecond = 20.8;
constexpr double kWritesPerSecond = 20;
constexpr Duration kWarmUpTime = 10min;
constexpr Duration kMeasuredTime = 20min;

class ScrubModel : StoreFixture {
 public:
  ScrubModel(uint64_t size_bytes, uint64_t seed)
      : StoreFixture(size_bytes, kExtentBlocks, DiskModel::nearline, seed),
        block_count_(size_bytes / kBlockSize * 8 / 10) {
    EVAC_CHECK(reopen());
    for (uint32_t first = 0; first < kFilledExtentCount * kExtentBlocks; first += kBatchBlocks) {
      EVAC_CHECK(write_batch(make_extent(first / kExtentBlocks),
                             make_data_blocks(first % kExtentBlocks, kBatchBlocks, 1)));
    }
    disk_.emplace(DiskId{1}, std::move(store), Revision::none);
  }

  void measure_scrubbing(double bytes_per_second) {
    TaskScope tasks;
    tasks.spawn(run_clients(tasks));
    runtime.run_for(kWarmUpTime);
    for (auto& latencies : latencies_) latencies.clear();
    const TimePoint start_time = get_now();
    if (bytes_per_second > 0) {
      runtime.run(scrub_until(start_time + kMeasuredTime, bytes_per_second));
    } else {
      runtime.run_for(kMeasuredTime);
    }
    for (auto& latencies : latencies_) std::ranges::sort(latencies);
    const auto get_p99_ms = [](const std::vector<Duration>& sorted) {
      return to_seconds(sorted[sorted.size() * 99 / 100]) * 1e3;
    };
    fmt::print("scrub={:.1f}MB/s read_p99={:.0f}ms write_p99={:.0f}ms\n",
               static_cast<double>(scrubbed_bytes_) / to_seconds(get_now() - start_time) / 1e6,
               get_p99_ms(latencies_[0]), get_p99_ms(latencies_[1]));
  }

 private:
  Task<void> run_clients(TaskScope& tasks) {
    constexpr double kRate = kReadsPerSecond + kWritesPerSecond;
    while (true) {
      co_await sleep_for(from_seconds(-std::log(1 - get_random().draw_fraction()) / kRate));
      tasks.spawn(send_request(get_random().draw_bool(kWritesPerSecond / kRate)));
    }
  }

  Task<void> send_request(bool is_write) {
    const TimePoint start_time = get_now();
    // Zipf's distribution with exponent 1, scattered over the disk.
    const auto rank = static_cast<uint64_t>(std::pow(block_count_, get_random().draw_fraction()));
    const uint64_t number = mix_bits(rank) % block_count_;
    const auto extent_index = static_cast<uint32_t>(number / kExtentBlocks);
    const auto index = static_cast<uint32_t>(number % kExtentBlocks);
    if (is_write) {
      EVAC_CHECK(co_await disk_->store->write_block(make_extent(extent_index),
                                                    make_data_block(index, ++write_count_),
                                                    IoPriority::client, SpaceClass::client));
    } else {
      EVAC_CHECK(co_await disk_->store->read_block(make_extent(extent_index % kFilledExtentCount),
                                                   index, IoPriority::client));
    }
    latencies_[is_write ? 1 : 0].push_back(get_now() - start_time);
  }

  Task<void> scrub_until(TimePoint end_time, double bytes_per_second) {
    TcpNetwork unused_network;
    ShardState shard(unused_network, {"unused"});
    shard.view.join_cluster({.extent_blocks = kExtentBlocks});
    for (uint32_t count = 0; get_now() < end_time; ++count) {
      const auto corrupt_blocks = co_await scrub_extent(
          shard, *disk_, make_extent(count % kFilledExtentCount), [&] { return bytes_per_second; });
      EVAC_CHECK(corrupt_blocks.empty());
      scrubbed_bytes_ += kGiB;
    }
  }

  std::optional<HostedDisk> disk_;
  uint64_t block_count_;
  uint64_t write_count_ = 1;
  uint64_t scrubbed_bytes_ = 0;
  /// Of reads and of writes.
  std::array<std::vector<Duration>, 2> latencies_;
};

}  // namespace
}  // namespace evac

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  if (argument_count != 4) {
    fmt::print(stderr, "usage: scrub_benchmark DISK_GB SCRUB_MB_PER_SECOND SEED\n");
    return 2;
  }
  evac::ScrubModel(std::stoull(arguments[1]) * 1'000'000'000 / evac::kPageSize * evac::kPageSize,
                   std::stoull(arguments[3]))
      .measure_scrubbing(std::stod(arguments[2]) * 1e6);
}
