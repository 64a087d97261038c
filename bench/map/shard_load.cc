#include <deque>

#include "fake/fake_shard.h"
#include "map/map_load.h"
#include "net/tcp.h"

namespace evac::map_load {
namespace {

constexpr uint32_t kDisksPerServer = 20;
constexpr uint32_t kServersPerRack = 15;
constexpr uint32_t kFirmwareCount = 30;
constexpr uint64_t kCapacityBytes = 20'000 * kGiB;

/// The disks of one server, which complete copies at a fixed rate.
class PacedBackend final : public fake::DiskBackend {
 public:
  explicit PacedBackend(double copy_rate)
      : interval_(copy_rate > 0 ? from_seconds(1 / copy_rate) : Duration(0)) {}

  void complete_report(DiskReport& report) const override {
    report.usage = fake::make_usage(kCapacityBytes, kCapacityBytes / 4);
  }

  Task<Result<bool>> copy_extent(const SynchronizeRequest& /*request*/,
                                 TimePoint deadline) override {
    const TimePoint end_time = std::max(idle_time_, get_now()) + interval_;
    if (end_time <= deadline) idle_time_ = end_time;
    co_await sleep_until(std::min(end_time, deadline));
    co_return end_time <= deadline;
  }

 private:
  Duration interval_;
  TimePoint idle_time_;
};

fake::ShardOptions make_shard_options(const Options& options, uint32_t server, uint32_t shard) {
  fake::ShardOptions result{.server = fmt::format("server-{}", server),
                            .rack = fmt::format("rack-{}", server / kServersPerRack),
                            .shard_index = shard,
                            .address = fmt::format("127.1.{}.{}:{}", server / 250, server % 250 + 1,
                                                   options.shard_port + shard),
                            .controllers = options.controllers,
                            .capacity_bytes = kCapacityBytes,
                            .keeps_records = options.keeps_records,
                            .extent_blocks = options.extent_gib * kGiB / kBlockSize};
  for (uint32_t slot = shard; slot < kDisksPerServer; slot += options.shards_per_server) {
    result.firmwares.push_back(fmt::format("FW{}", (server + slot) % kFirmwareCount));
  }
  return result;
}

Task<Result<void>> print_counters(const fake::ShardCounters& counters) {
  while (true) {
    co_await sleep_for(100ms);
    print_line({{"started_count", counters.started_count},
                {"heartbeat_count", counters.heartbeat_count},
                {"snapshot_count", counters.snapshot_count}});
  }
}

}  // namespace

Task<Result<void>> run_servers(const Options& options) {
  TcpNetwork network;
  fake::ShardCounters counters;
  std::deque<PacedBackend> backends;
  std::vector<Task<Result<void>>> tasks;
  tasks.push_back(print_counters(counters));
  for (uint32_t offset = 0; offset < options.server_count; ++offset) {
    PacedBackend& backend = backends.emplace_back(options.copy_rate);
    for (uint32_t shard = 0; shard < options.shards_per_server; ++shard) {
      tasks.push_back(
          fake::run_shard(network, backend, counters,
                          make_shard_options(options, options.first_server + offset, shard)));
    }
  }
  co_return co_await wait_for_first(std::move(tasks));
}

}  // namespace evac::map_load
