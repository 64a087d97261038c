#pragma once

#include <cstdlib>

#include "protocol/recovery_messages.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation {

/// A cluster whose map can be lost or rolled back. Every request uses new connections, as a command
/// does, so none is bound to a cluster id.
class RecoveryFixture : public ScriptedClusterTest {
 protected:
  explicit RecoveryFixture(const ClusterLayout& layout = {.maximum_disk_latency = 5ms,
                                                          .extent_blocks = kExtentBlocks},
                           uint64_t seed = 1)
      : ScriptedClusterTest(layout, seed) {
    is_map_observed = false;
    script_timeout = 1h;
    const bool is_logged = std::getenv("EVAC_RECOVERY_LOG") != nullptr;
    configure_log("simulation", is_logged ? LogLevel::info : LogLevel::off);
  }
  ~RecoveryFixture() override { configure_log("simulation", LogLevel::warning); }

  void run_operator(const std::function<Task<Result<void>>()>& script) {
    run_script([&](Network& network) -> Task<Result<void>> {
      client_network = &network;
      co_await sleep_for(kStartTime);
      co_return co_await script();
    });
  }

  MapState load_map() const {
    MapState state;
    const MapDatabase::Image image = database.save_image();
    for (const auto& [key, stored] : image.values) {
      EVAC_CHECK(state.apply({key, stored.value}, stored.revision).has_value());
    }
    return state;
  }

  template <typename Request>
  Task<Result<typename Request::Response>> call_controller(Request request,
                                                           Duration timeout = 30s) {
    RpcClientPool connections(*client_network);
    ControllerClient controllers(connections, cluster.get_controller_addresses());
    co_return co_await controllers.call(std::move(request), timeout);
  }

  std::unique_ptr<VolumeClient> create_client(Duration io_timeout = 30s) {
    return std::make_unique<VolumeClient>(
        *client_network, VolumeClientOptions{.controllers = cluster.get_controller_addresses(),
                                             .io_timeout = io_timeout});
  }

  Task<Result<bool>> has_check(std::string code) {
    const ClusterStatus status = EVAC_CO_TRY(co_await call_controller(GetStatusRequest{}));
    co_return std::ranges::count(status.checks, code, &HealthCheck::code) > 0;
  }

  Task<Result<void>> wait_until_healthy() {
    for (const TimePoint deadline = get_now() + 1min;;) {
      co_await sleep_for(500ms);
      const ClusterStatus status = EVAC_CO_TRY(co_await call_controller(GetStatusRequest{}));
      if (status.health == ClusterHealth::ok && status.moves_active == 0) co_return {};
      if (get_now() < deadline) continue;
      co_return make_error(ErrorCode::timeout, "not healthy: moves_active={} {}",
                           status.moves_active,
                           status.checks.empty() ? "" : status.checks[0].message);
    }
  }

  Machine& find_server(const DiskRecord& disk) {
    return *std::ranges::find(cluster.get_servers(), disk.server, &Machine::get_host);
  }

  static void stop_machines(std::deque<Machine>& machines) {
    for (Machine& machine : machines) machine.stop_process(StopKind::kill);
  }
  static void start_machines(std::deque<Machine>& machines) {
    for (Machine& machine : machines) machine.start_process();
  }

  /// Restarts the controllers on `image`.
  void replace_map(MapDatabase::Image image = {}) {
    stop_machines(cluster.get_controllers());
    database.restore_image(std::move(image));
    start_machines(cluster.get_controllers());
  }
};

}  // namespace evac::simulation
