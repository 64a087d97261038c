// A seeded property test of the production controller's moves; see docs/design/placement.md.

#include <fmt/ranges.h>

#include <CLI/CLI.hpp>

#include "scheduling/move_checker.h"

namespace evac::fleet {
namespace {

/// A random fleet and fill level, and a random sequence of faults and operator actions.
class Scenario {
 public:
  explicit Scenario(uint64_t seed) : random_(seed), cluster_(seed), checker_(cluster_) {}

  std::map<std::string, std::string> run() {
    const auto disk_rate = static_cast<double>(draw_between(1, 8) * DiskModel::kExtentSize);
    cluster_.get_model().set_rates({disk_rate, 3 * disk_rate, 10 * disk_rate});
    for (uint64_t count = draw_between(4, 9); count > 0; --count) add_server(false);
    call_controller(UpdateSettingsRequest{.grace_period = MoveChecker::kGracePeriod});
    fill_disks(0.4 + 0.45 * random_.draw_fraction());
    for (uint64_t count = draw_between(1, 8); count > 0; --count) {
      // Rebalancing starts 15 s after the previous action.
      cluster_.run_for(
          from_seconds((random_.draw_bool(0.4) ? 15 : 0) + 4 * random_.draw_fraction()));
      run_action();
      checker_.record_action();
    }
    if (cluster_.get_map().get_settings().is_evacuation_paused) {
      cluster_.run_for(10s);
      call_controller(UpdateSettingsRequest{.is_evacuation_paused = false});
      checker_.record_action();
    }
    checker_.check_final_state();
    return checker_.get_violations();
  }

 private:
  uint64_t draw_between(uint64_t minimum, uint64_t maximum) {
    return minimum + random_.draw_below(maximum - minimum + 1);
  }

  DiskRecord draw_disk() {
    const MapState& map = cluster_.get_map();
    return *map.find_disk(DiskId{static_cast<uint32_t>(draw_between(1, map.get_disks().size()))});
  }

  void call_controller(const auto& request) {
    EVAC_CHECK(cluster_.call_controller(request).has_value());
  }

  void add_disks(fake::ShardOptions options, uint64_t count) {
    for (; count > 0; --count)
      options.firmwares.push_back(fmt::format("FW{}", random_.draw_below(batch_count_)));
    log_message(LogLevel::debug,
                "action: add server={} rack={} firmwares={} capacity={}GiB is_firewalled={}",
                options.server, options.rack, options.firmwares, options.capacity_bytes / kGiB,
                options.is_firewalled);
    cluster_.add_shard(std::move(options));
    cluster_.wait_for_shards();
  }

  void add_server(bool is_firewalled) {
    servers_.push_back({.server = fmt::format("server-{}", servers_.size()),
                        .rack = fmt::format("rack-{}", servers_.size() % rack_count_),
                        .capacity_bytes = draw_between(32, 48) * kGiB,
                        .is_firewalled = is_firewalled});
    if (is_firewalled) checker_.record_firewall(servers_.back().server);
    add_disks(servers_.back(), disks_per_server_);
  }

  /// Creates volumes until one disk has reached `fill_level`.
  void fill_disks(double fill_level) {
    const MapState& map = cluster_.get_map();
    const auto is_filled = [&](const auto& element) {
      return static_cast<double>((map.get_disk_extents(element.first).size() + 1) *
                                 DiskModel::kExtentSize) >
             fill_level * static_cast<double>(element.second.capacity_bytes);
    };
    while (std::ranges::none_of(map.get_disks(), is_filled)) {
      // It fails while fewer than three servers work.
      if (!cluster_.call_controller(
              CreateVolumeRequest{fmt::format("volume-{}", map.get_volumes().size()),
                                  2 * DiskModel::kExtentSize, false, random_.draw_uuid()}))
        break;
    }
    cluster_.run_for(1s);
  }

  void change_disks(DiskAction action, std::vector<DiskId> disks) {
    std::erase_if(disks, [&](DiskId disk) {
      return cluster_.get_model().get_condition(disk) == DiskCondition::dead;
    });
    log_message(LogLevel::debug, "action: {} disks={}",
                action == DiskAction::drain ? "drain" : "undrain", disks);
    call_controller(ChangeDisksRequest{action, std::move(disks)});
  }

  std::vector<DiskId> list_disks(auto predicate) const {
    std::vector<DiskId> disks;
    for (const auto& [id, record] : cluster_.get_map().get_disks()) {
      if (predicate(record)) disks.push_back(id);
    }
    return disks;
  }

  /// At most two disks are damaged, so every extent keeps a copy.
  void damage_disk(DiskId disk, DiskCondition condition) {
    if (++damaged_count_ >= kReplicaCount ||
        cluster_.get_model().get_condition(disk) == DiskCondition::dead)
      return;
    log_message(LogLevel::debug, "action: damage {} is_hung={}", disk,
                condition == DiskCondition::hung);
    cluster_.get_model().set_condition(disk, condition);
    checker_.record_outage(disk, 24h);
  }

  void restart_server(const std::string& server, Duration downtime) {
    log_message(LogLevel::debug, "action: restart server={} downtime={}s", server,
                to_seconds(downtime));
    for (const DiskRecord* record : cluster_.get_map().list_server_disks(server))
      checker_.record_outage(record->id, downtime);
    cluster_.restart_server(server, downtime);
  }

  void run_action() {
    const DiskRecord disk = draw_disk();
    const auto is_on_server = [&](const DiskRecord& record) {
      return record.server == disk.server;
    };
    const auto is_drawn = [&](const DiskRecord&) { return random_.draw_bool(0.3); };
    const std::vector<std::function<void()>> actions = {
        [&] { change_disks(DiskAction::drain, {disk.id}); },
        [&] { change_disks(DiskAction::drain, list_disks(is_on_server)); },
        [&] { change_disks(DiskAction::drain, list_disks(is_drawn)); },
        [&] { change_disks(DiskAction::undrain, list_disks(std::not_fn(is_drawn))); },
        [&] { damage_disk(disk.id, DiskCondition::dead); },
        [&] { damage_disk(disk.id, DiskCondition::hung); },
        [&] { restart_server(disk.server, 3s); },
        [&] { restart_server(disk.server, 2 * MoveChecker::kGracePeriod); },
        [&] { fill_disks(0.8); },
        [&] { add_server(random_.draw_bool(0.5)); },
        [&] {
          fake::ShardOptions options = servers_[random_.draw_below(servers_.size())];
          options.capacity_bytes *= draw_between(1, 6);
          add_disks(std::move(options), 1);
        },
        [&] {
          const bool is_paused = !cluster_.get_map().get_settings().is_evacuation_paused;
          log_message(LogLevel::debug, "action: set is_evacuation_paused={}", is_paused);
          call_controller(UpdateSettingsRequest{.is_evacuation_paused = is_paused});
        },
        [&] {
          log_message(LogLevel::debug, "action: restart the controller");
          cluster_.restart_controller();
        }};
    actions[random_.draw_below(actions.size())]();
  }

  Random random_;
  uint64_t rack_count_ = draw_between(2, 6);
  uint64_t disks_per_server_ = draw_between(1, 3);
  uint64_t batch_count_ = draw_between(1, 6);
  size_t damaged_count_ = 0;
  std::vector<fake::ShardOptions> servers_;
  ModelCluster cluster_;
  MoveChecker checker_;
};

}  // namespace
}  // namespace evac::fleet

// NOLINTNEXTLINE(bugprone-exception-escape): an exception fails the test.
int main(int argument_count, char** arguments) {
  uint64_t first_seed = 1;
  uint64_t count = 1;
  bool is_verbose = false;
  CLI::App parser("Checks the controller's moves on random fleets with random faults");
  parser.add_option("--seed", first_seed, "The first seed");
  parser.add_option("--count", count, "The number of seeds");
  parser.add_flag("--verbose", is_verbose, "Logs every action and transition");
  CLI11_PARSE(parser, argument_count, arguments);

  evac::configure_log("scheduling", is_verbose ? evac::LogLevel::debug : evac::LogLevel::error);
  uint64_t failed_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + count; ++seed) {
    const auto violations = evac::fleet::Scenario(seed).run();
    for (const auto& [property, message] : violations) {
      fmt::print("FAILED seed={} property={} {}\n", seed, property, message);
    }
    failed_count += violations.empty() ? 0 : 1;
  }
  fmt::print("passed={} failed={}\n", count - failed_count, failed_count);
  return failed_count == 0 ? 0 : 1;
}
