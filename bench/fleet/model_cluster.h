#pragma once

#include "fleet/disk_model.h"
#include "protocol/admin_messages.h"
#include "protocol/controller_client.h"
#include "simulation/environment/machine.h"
#include "simulation/environment/map_database.h"

namespace evac::fleet {

/// One production controller in virtual time, with stand-in shards on a DiskModel.
class ModelCluster {
 public:
  /// Called before the map shows the change. `before` is null for a new extent.
  using EntryObserver =
      std::function<void(ExtentId, const ExtentEntry* before, const ExtentEntry& after)>;

  explicit ModelCluster(uint64_t seed);

  /// Starts a shard of `options.server`; its index and addresses are filled in.
  void add_shard(fake::ShardOptions options);
  /// Runs until every added shard has registered and reported its disks.
  void wait_for_shards();
  /// Kills the server's shards, and starts them again after `downtime`.
  void restart_server(const std::string& server, Duration downtime);
  void restart_controller();
  void run_for(Duration duration);

  /// Runs until the controller has answered an operator's request.
  template <typename Request>
  Result<typename Request::Response> call_controller(const Request& request) {
    return run_as_operator<typename Request::Response>(
        [&](Network& network) -> Task<Result<typename Request::Response>> {
          RpcClientPool connections(network);
          ControllerClient controller(connections, {kControllerAddress});
          co_return co_await controller.call(request);
        });
  }
  /// Changes the map without the controller.
  Result<Revision> commit_transaction(Transaction transaction);

  void set_map_conditions(const simulation::MapConditions& conditions) {
    database_.set_conditions(conditions);
  }
  void set_entry_observer(EntryObserver observer) { entry_observer_ = std::move(observer); }
  /// The committed map, independent of the controller's cache.
  const MapState& get_map() const { return map_; }
  DiskModel& get_model() { return model_; }
  Duration get_elapsed() const { return simulator_.get_elapsed(); }

  /// Calls `visitor(extent, entry)` for every extent.
  void visit_extents(auto visitor) const {
    for (const auto& [volume, record] : map_.get_volumes()) {
      for (ExtentId extent{volume, 0}; const FoundEntry entry = map_.find_entry(extent);
           ++extent.index) {
        visitor(extent, *entry);
      }
    }
  }

 private:
  static constexpr const char* kControllerAddress = "controller:7000";

  template <typename T>
  Result<T> run_as_operator(std::function<Task<Result<T>>(Network&)> program) {
    std::optional<Result<T>> result;
    const simulation::Machine machine(
        simulator_, fabric_, "operator",
        [&](Network& network) -> Task<void> { result = co_await program(network); });
    while (!result) EVAC_CHECK(simulator_.run_event());
    return *std::move(result);
  }

  void apply_change(const KeyValue& change, Revision revision);
  void replace_conditions(const std::string& server, DiskCondition before, DiskCondition after);

  simulation::Simulator simulator_;
  simulation::NetworkFabric fabric_{simulator_};
  simulation::MapDatabase database_{simulator_, fabric_};
  MapState map_;
  DiskModel model_{simulator_, map_};
  EntryObserver entry_observer_;
  fake::ShardCounters counters_;
  size_t disk_count_ = 0;
  simulation::Machine controller_;
  std::map<std::string, std::deque<simulation::Machine>> servers_;
  std::set<std::string> stopped_servers_;
};

}  // namespace evac::fleet
