// Drains disks of a fleet in virtual time, with the production controller; see docs/sizing.md.

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "controller/controller.h"
#include "fleet/disk_model.h"
#include "protocol/admin_messages.h"
#include "protocol/controller_client.h"
#include "simulation/environment/machine.h"
#include "simulation/environment/map_database.h"

namespace evac::fleet {
namespace {

constexpr const char* kControllerAddress = "controller:7000";
constexpr uint32_t kDisksPerServer = 20;
constexpr uint32_t kServersPerRack = 15;
constexpr uint64_t kExtentsPerVolume = 1U << 19U;
constexpr Duration kSampleInterval = 1s;
/// The run ends if nothing is copied for this much virtual time.
constexpr Duration kStallTimeout = 30s;

struct Options {
  uint64_t seed = 1;
  uint32_t server_count = 600;
  double data_petabytes = 4;
  double disk_terabytes = 4;
  uint32_t firmware_count = 30;
  size_t flagged_count = 400;
  std::string flag_order = "random";
  double flag_minutes = 0;
  double copy_megabytes = 20;
  double transfer_megabytes = 40;
  double speedup = 20;
};

class FleetSimulation {
 public:
  FleetSimulation(const Options& options, const MapState& map, Network& network)
      : options_(options),
        map_(map),
        network_(network),
        connections_(network),
        controller_(connections_, {kControllerAddress}),
        model_(map, size_t{options.server_count} * kDisksPerServer, get_capacity_bytes(),
               {options.copy_megabytes * 1e6 * options.speedup,
                options.transfer_megabytes * 1e6 * options.speedup}) {}

  Task<Result<nlohmann::ordered_json>> run() {
    tasks_.spawn(model_.run());
    for (uint32_t index = 0; index < options_.server_count; ++index) {
      tasks_.spawn(run_server(index));
    }
    while (counters_.started_count < options_.server_count) co_await sleep_for(kSampleInterval);
    EVAC_CO_TRY(co_await create_volumes());
    co_await sleep_for(2 * kSampleInterval);
    EVAC_CO_TRY(co_await drain_disks(choose_disks()));
    EVAC_CO_TRY(check_racks());
    const ClusterStatus status = EVAC_CO_TRY(co_await controller_.call(GetStatusRequest{}));
    const double minutes = get_minutes(progress_time_ - start_time_);
    const auto healthy_count = static_cast<double>(map_.get_disks().size() - flagged_count_);
    co_return nlohmann::ordered_json{
        {"extent_count", status.extent_count},
        {"minutes", minutes},
        {"remaining_copies", remaining_count_},
        {"extents_blocked", status.extents_blocked},
        {"peak_exposed_extents", peak_exposed_count_},
        {"peak_triply_flagged_extents", peak_triple_count_},
        {"longest_exposure_minutes", get_minutes(longest_exposure_)},
        {"remaining_exposed_extents", exposure_starts_.size()},
        {"cutovers", status.cutovers_total},
        {"copied_terabytes", model_.get_copied_bytes() / 1e12},
        {"megabytes_per_second_per_disk",
         model_.get_copied_bytes() / 1e6 / (60 * minutes) / healthy_count}};
  }

 private:
  uint64_t get_capacity_bytes() const {
    return static_cast<uint64_t>(options_.disk_terabytes * 1e12);
  }

  double get_minutes(Duration virtual_time) const {
    return to_seconds(virtual_time) * options_.speedup / 60;
  }

  Task<void> run_server(uint32_t index) {
    fake::ShardOptions shard{.server = fmt::format("server-{}", index),
                             .rack = fmt::format("rack-{}", index / kServersPerRack),
                             .address = fmt::format("servers:{}", index + 1),
                             .controllers = {kControllerAddress},
                             .capacity_bytes = get_capacity_bytes()};
    for (uint32_t slot = 0; slot < kDisksPerServer; ++slot) {
      shard.firmwares.push_back(fmt::format("FW{}", (index + slot) % options_.firmware_count));
    }
    const Result<void> result = co_await fake::run_shard(network_, model_, counters_, shard);
    log_message(LogLevel::error, "server={} ended: {}", shard.server, result.error().message);
    std::abort();
  }

  Task<Result<void>> create_volumes() {
    EVAC_CO_TRY(co_await controller_.call(UpdateSettingsRequest{.is_rebalancing_enabled = false}));
    const auto extent_count = static_cast<uint64_t>(options_.data_petabytes * 1e15) / kGiB;
    for (uint64_t first = 0; first < extent_count; first += kExtentsPerVolume) {
      const uint64_t size_bytes = std::min(kExtentsPerVolume, extent_count - first) * kGiB;
      EVAC_CO_TRY(co_await controller_.call(CreateVolumeRequest{
          fmt::format("volume-{}", first), size_bytes, false, get_random().draw_uuid()}));
    }
    co_return {};
  }

  std::vector<DiskId> choose_disks() const {
    std::vector<DiskId> disks;
    for (const auto& [id, record] : map_.get_disks()) disks.push_back(id);
    std::ranges::shuffle(disks, get_random());
    std::ranges::partition(disks, [&](DiskId id) {
      const DiskRecord& record = *map_.find_disk(id);
      if (options_.flag_order == "firmware") return record.firmware == "FW0";
      return options_.flag_order == "racks" &&
             (record.rack == "rack-0" || record.rack == "rack-1" || record.rack == "rack-2");
    });
    disks.resize(std::min(disks.size(), options_.flagged_count));
    return disks;
  }

  Task<Result<void>> drain_disks(std::vector<DiskId> disks) {
    start_time_ = progress_time_ = get_now();
    while (true) {
      const double share = get_minutes(get_now() - start_time_ + 1ns) / options_.flag_minutes;
      const auto due_count =
          static_cast<size_t>(std::ceil(std::min(share, 1.0) * static_cast<double>(disks.size())));
      if (due_count > flagged_count_) {
        const std::span due = std::span(disks).first(due_count).subspan(flagged_count_);
        EVAC_CO_TRY(co_await controller_.call(
            ChangeDisksRequest{DiskAction::drain, {due.begin(), due.end()}}));
        flagged_count_ = due_count;
      }
      sample_progress(std::span(disks).first(flagged_count_));
      if (flagged_count_ == disks.size() &&
          (remaining_count_ == 0 || get_now() > progress_time_ + kStallTimeout)) {
        co_return {};
      }
      co_await sleep_for(kSampleInterval);
    }
  }

  /// Counts from the committed map, independently of the controller's status.
  void sample_progress(std::span<const DiskId> flagged_disks) {
    const boost::unordered_flat_set<DiskId> flagged(flagged_disks.begin(), flagged_disks.end());
    const auto previous_starts = std::exchange(exposure_starts_, {});
    size_t copy_count = 0;
    size_t triple_count = 0;
    for (const DiskId disk : flagged_disks) {
      for (const ExtentId extent : map_.get_disk_extents(disk)) {
        ++copy_count;
        const auto count = std::ranges::count_if(map_.find_entry(extent)->current,
                                                 [&](DiskId id) { return flagged.contains(id); });
        if (count < 2 || exposure_starts_.contains(extent)) continue;
        const auto previous = previous_starts.find(extent);
        const TimePoint start = previous != previous_starts.end() ? previous->second : get_now();
        exposure_starts_[extent] = start;
        longest_exposure_ = std::max(longest_exposure_, get_now() + kSampleInterval - start);
        triple_count += count == 3 ? 1 : 0;
      }
    }
    remaining_count_ = copy_count;
    peak_exposed_count_ = std::max(peak_exposed_count_, exposure_starts_.size());
    peak_triple_count_ = std::max(peak_triple_count_, triple_count);
    if (std::exchange(sampled_bytes_, model_.get_copied_bytes()) < model_.get_copied_bytes() ||
        copy_count == 0) {
      progress_time_ = get_now();
    }
  }

  Result<void> check_racks() const {
    for (const auto& [volume, record] : map_.get_volumes()) {
      for (ExtentId extent{volume, 0}; const ExtentEntry* entry = map_.find_entry(extent);
           ++extent.index) {
        std::set<std::string_view> racks;
        for (const DiskId disk : entry->current) racks.insert(map_.find_disk(disk)->rack);
        if (racks.size() == kReplicaCount) continue;
        return make_error(ErrorCode::corrupt, "extent={} has rack_count={}", extent, racks.size());
      }
    }
    return {};
  }

  const Options& options_;
  const MapState& map_;
  Network& network_;
  RpcClientPool connections_;
  ControllerClient controller_;
  DiskModel model_;
  fake::ShardCounters counters_;

  TimePoint start_time_;
  TimePoint progress_time_;
  size_t flagged_count_ = 0;
  size_t remaining_count_ = 0;
  double sampled_bytes_ = 0;
  /// The extents with two or three flagged copies.
  boost::unordered_flat_map<ExtentId, TimePoint> exposure_starts_;
  size_t peak_exposed_count_ = 0;
  size_t peak_triple_count_ = 0;
  Duration longest_exposure_{};
  TaskScope tasks_;
};

Result<nlohmann::ordered_json> run_simulation(const Options& options) {
  simulation::Simulator simulator(options.seed);
  simulation::NetworkFabric fabric(simulator);
  simulation::MapDatabase database(simulator, fabric);
  MapState map;
  database.add_observer([&](const std::vector<KeyValue>& changes, Revision revision) {
    for (const KeyValue& change : changes) EVAC_CHECK(map.apply(change, revision).has_value());
  });
  std::optional<Result<nlohmann::ordered_json>> result;
  const simulation::Machine controller(
      simulator, fabric, "controller", [&](Network& network) -> Task<void> {
        const std::unique_ptr<MapStore> store = database.create_store("controller");
        result = std::unexpected(
            co_await run_controller(network, *store, {"controller", kControllerAddress}));
      });
  const simulation::Machine servers(
      simulator, fabric, "servers", [&](Network& network) -> Task<void> {
        result = co_await FleetSimulation(options, map, network).run();
      });
  while (!result) EVAC_CHECK(simulator.run_event());
  return *result;
}

}  // namespace
}  // namespace evac::fleet

// NOLINTNEXTLINE(bugprone-exception-escape): an exception ends the simulation.
int main(int argument_count, char** arguments) {
  evac::fleet::Options options;
  CLI::App parser("Drains flagged disks of a simulated fleet with the production controller");
  parser.option_defaults()->always_capture_default();
  const auto add_positive = [&](const char* name, auto& value, const char* description) {
    parser.add_option(name, value, description)->check(CLI::PositiveNumber);
  };
  parser.add_option("--seed", options.seed);
  parser.add_option("--server-count", options.server_count, "20 disks each, 15 in a rack")
      ->check(CLI::Range(60, 10000));
  add_positive("--data-petabytes", options.data_petabytes, "Before replication");
  add_positive("--disk-terabytes", options.disk_terabytes, "Capacity of each disk");
  add_positive("--firmware-count", options.firmware_count, "Firmware batches of equal size");
  add_positive("--flagged-count", options.flagged_count, "Disks to drain");
  parser.add_option("--flag-order", options.flag_order, "Any disks, one batch, or three racks")
      ->check(CLI::IsMember({"random", "firmware", "racks"}));
  parser.add_option("--flag-minutes", options.flag_minutes, "Time over which the flags are spread")
      ->check(CLI::NonNegativeNumber);
  add_positive("--copy-megabytes", options.copy_megabytes, "Throttled MB/s written to a disk");
  add_positive("--transfer-megabytes", options.transfer_megabytes,
               "MB/s that a disk reads and writes for all copies together");
  add_positive("--speedup", options.speedup,
               "Speeds up the disks and scales the reported times, which overstates the "
               "controller's delays by this factor");
  CLI11_PARSE(parser, argument_count, arguments);

  evac::configure_log("fleet", evac::LogLevel::warning);
  const auto result = evac::fleet::run_simulation(options);
  fmt::print(result ? stdout : stderr, "{}\n", result ? result->dump() : result.error().message);
  return result ? 0 : 1;
}
