#pragma once

#include <gmock/gmock.h>

#include "simulation/scripted_extent.h"

namespace evac::simulation {

/// A ScriptedExtentTest in which hosts connect to the volume through two gateways.
class ScriptedGatewaysTest : public ScriptedExtentTest {
 protected:
  using ScriptedExtentTest::ScriptedExtentTest;
  using Connection = std::shared_ptr<Volume>;

  void run_gateways(const std::function<Task<Result<void>>(VolumeClient&, VolumeClient&)>& script) {
    run_client([&](VolumeClient& gateway) -> Task<Result<void>> {
      EVAC_CO_TRY(co_await create_extent(gateway));
      VolumeClient other(*client_network, {.controllers = cluster.get_controller_addresses()});
      co_return co_await script(gateway, other);
    });
  }

  static Task<Connection> connect(VolumeClient& gateway, std::string host,
                                  bool is_read_only = false) {
    co_return (co_await gateway.open_volume("volume", {{.host = host}, is_read_only})).value();
  }

  Task<Connection> connect_without_controllers(VolumeClient& gateway) {
    stop_controllers();
    const Connection connection = co_await connect(gateway, "a");
    start_controllers();
    co_await sleep_for(2 * kStartTime);
    co_return connection;
  }

  /// Returns what `evac volume uri` prints for a new run of qemu on `host`.
  OpenOptions make_run_options(std::string host = "a") const {
    return {.client = {.host = std::move(host)}, .token = make_session_token(get_record())};
  }

  /// Opens the volume, or reconnects to it, with the options of a run.
  static Task<Connection> connect_run(VolumeClient& gateway, OpenOptions options) {
    co_return (co_await gateway.open_volume("volume", std::move(options))).value();
  }

  /// Returns the header of the requests of the record's activation, which belongs to `host`.
  SessionHeader make_session_header(std::string host = "a") const {
    const SessionState& state = get_record().sessions;
    return {extent.volume,
            {state.activation.value().token, state.last_claim},
            state.activation->id,
            {.host = std::move(host)}};
  }

  /// Returns the last byte of block 0, or -1 after an error.
  static Task<int> read_block(Connection connection) {
    const auto chunks = co_await connection->read(0, kBlockSize);
    co_return chunks ? std::to_integer<int>(chunks->at(0).get_span().back()) : -1;
  }

  /// Writes block 0, and returns the message of its refusal as fenced, or an empty string.
  static Task<std::string> get_refusal(Connection connection) {
    const Result<void> result = co_await connection->write(0, make_block(255));
    co_return !result && result.error().code == ErrorCode::fenced ? result.error().message : "";
  }

  /// Returns the unreachable servers.
  Task<std::vector<std::string>> fence_volume(VolumeClient& client) {
    const FenceVolumeRequest request{extent.volume, database.get_revision(), get_record().owner};
    co_return (co_await client.get_controllers().call(request)).value().unreachable_servers;
  }

  const VolumeRecord& get_record() const { return *map.find_volume(extent.volume); }

  void stop_controllers() {
    for (Machine& controller : cluster.get_controllers()) controller.stop_process(StopKind::kill);
  }
  void start_controllers() {
    for (Machine& controller : cluster.get_controllers()) controller.start_process();
  }
};

}  // namespace evac::simulation
