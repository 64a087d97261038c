// Operators reuse, rename, trash and restore names during random partitions. Every command, open,
// read and write is checked against the history of the map.

#include "client/volume_handle.h"
#include "protocol/trash_messages.h"
#include "simulation/name_history.h"
#include "simulation/scripted_cluster.h"

namespace evac::simulation::random_name_test {
namespace {

constexpr std::array kNames = {"first", "second", "third"};
constexpr std::array kOperators = {"operator-0", "operator-1"};
constexpr std::array kGateways = {"gateway-0", "gateway-1"};
constexpr Duration kRunTime = 60s;

/// What a command asks to become of the volume that has `name` and `state`.
struct Command {
  std::string name;
  VolumeState state = VolumeState::ready;
  std::string new_name;
  VolumeState new_state = VolumeState::ready;
  /// The command must spare a volume that has got `name` and `state` after this revision.
  Revision lookup_revision = Revision::none;
};

struct Write {
  VolumeId volume = VolumeId::none;
  std::string name;
  Revision start = Revision::none;
};

class RandomNameTest : public ScriptedClusterTest, public testing::WithParamInterface<uint64_t> {
 protected:
  RandomNameTest()
      : ScriptedClusterTest({.maximum_disk_latency = 5ms, .extent_blocks = kExtentBlocks},
                            GetParam()) {
    database.add_observer([this](const std::vector<KeyValue>& /*changes*/, Revision revision) {
      for (const auto& [id, volume] : map.get_volumes()) check_record(volume, revision);
    });
  }

  Task<void> run_operator(std::string host) {
    const std::unique_ptr<Network> network = fabric.create_network(std::move(host));
    RpcClientPool connections(*network);
    ControllerClient controllers(connections, cluster.get_controller_addresses());
    for (;; co_await sleep_for(simulator.draw_duration(20ms, 600ms))) {
      if (get_random().draw_bool(0.25)) {
        std::ignore = co_await controllers.call(CreateVolumeRequest{
            simulator.draw_element(kNames), kExtentSize, true, get_random().draw_uuid(), 1});
      } else if (co_await run_command(controllers, draw_command())) {
        ++command_count;
      }
    }
  }

  Task<void> run_gateway(std::string host) {
    const std::unique_ptr<Network> network = fabric.create_network(std::move(host));
    VolumeClient client(*network, {cluster.get_controller_addresses(), 3s});
    TaskScope connections;
    for (const char* name : kNames) connections.spawn(run_connections(client, name));
    co_await connections.join();
  }

  /// Repeatedly holds back what `hosts` send to some or all controllers.
  Task<void> run_partitions(std::vector<std::string> hosts) {
    while (true) {
      co_await sleep_for(simulator.draw_duration(2s, 15s));
      std::vector<std::pair<std::string, std::string>> links;
      const bool is_complete = get_random().draw_bool(0.4);
      for (const std::string& host : hosts) {
        if (hosts.size() > 1 && get_random().draw_bool(0.5)) continue;
        for (const Machine& controller : cluster.get_controllers()) {
          if (is_complete || get_random().draw_bool(0.4))
            links.emplace_back(host, controller.get_host());
        }
      }
      for (const auto& [source, destination] : links) fabric.block_link(source, destination);
      co_await sleep_for(simulator.draw_duration(100ms, get_random().draw_bool(0.5) ? 1s : 8s));
      for (const auto& [source, destination] : links) fabric.unblock_link(source, destination);
    }
  }

  size_t command_count = 0;
  size_t read_count = 0;

 private:
  void check_record(const VolumeRecord& volume, Revision revision) {
    const auto previous = history_.record_volume(volume, revision);
    if (!previous) return;
    if (previous->state == VolumeState::creating) {
      EXPECT_TRUE(volume.state != VolumeState::ready ||
                  creations_.insert(volume.creation_id).second)
          << "one request has created two volumes";
      return;
    }
    EXPECT_TRUE(std::ranges::any_of(commands_, [&](const Command& command) {
      return command.name == previous->name && command.state == previous->state &&
             command.new_name == volume.name && command.new_state == volume.state &&
             command.lookup_revision >= previous->start;
    })) << "no command has named the changed volume";
  }

  Command draw_command() {
    using enum VolumeState;
    constexpr std::array<std::pair<VolumeState, VolumeState>, 5> kTransitions = {
        {{ready, ready},
         {ready, trashed},
         {ready, deleting},
         {trashed, ready},
         {trashed, deleting}}};
    const auto [state, new_state] = simulator.draw_element(kTransitions);
    const char* const name = simulator.draw_element(kNames);
    return {name, state, new_state == ready ? simulator.draw_element(kNames) : name, new_state};
  }

  static Task<Result<EmptyResponse>> send_command(ControllerClient& controllers,
                                                  const Command& command,
                                                  const VolumeRecord& volume) {
    const VolumeReference reference = make_reference(volume);
    const bool is_purge = command.new_state == VolumeState::deleting;
    if (command.state == VolumeState::trashed) {
      if (is_purge) return controllers.call(PurgeVolumeRequest{volume.id, reference});
      return controllers.call(RestoreVolumeRequest{volume.id, command.new_name, reference});
    }
    if (command.new_state != VolumeState::ready) {
      return controllers.call(DeleteVolumeRequest{volume.id, true, is_purge, reference});
    }
    return controllers.call(
        RenameVolumeRequest{volume.id, command.name, command.new_name, reference});
  }

  Task<Result<void>> run_command(ControllerClient& controllers, Command command) {
    const Revision start = database.get_revision();
    std::vector<VolumeRecord> volumes;
    if (command.state == VolumeState::trashed) {
      volumes = EVAC_CO_TRY(co_await controllers.call(ListTrashRequest{}));
    } else {
      volumes = EVAC_CO_TRY(co_await controllers.call(ListVolumesRequest{})).volumes;
    }
    const auto volume = std::ranges::find(volumes, command.name, &VolumeRecord::name);
    if (volume == volumes.end()) co_return std::unexpected(make_lost_name_error(command.name));
    EXPECT_TRUE(history_.has_state_since(start, volume->id, command.name, command.state))
        << "a listing is outdated";
    command.lookup_revision = database.get_revision();
    commands_.push_back(command);
    co_await sleep_for(simulator.draw_duration(10ms, 1s));
    EVAC_CO_TRY(co_await send_command(controllers, command, *volume));
    EXPECT_TRUE(
        command.new_state == VolumeState::deleting
            ? history_.get_state(volume->id) == VolumeState::deleting
            : history_.has_state_since(start, volume->id, command.new_name, command.new_state))
        << "a command has succeeded without its effect";
    // A rename to the same name releases nothing.
    if (command.state == VolumeState::ready &&
        (command.new_state != command.state || command.new_name != command.name)) {
      history_.end_access(volume->id, command.name, start, database.get_revision());
    }
    co_return {};
  }

  Task<void> run_connections(VolumeClient& client, std::string name) {
    std::shared_ptr<VolumeHandle> handle;
    for (;; co_await sleep_for(simulator.draw_duration(30ms, 500ms))) {
      const Revision start = database.get_revision();
      if (handle && get_random().draw_bool(0.85)) {
        co_await (get_random().draw_bool(0.4) ? write_block(*handle) : check_block(*handle));
      } else if (const auto opened = co_await client.open_volume(name)) {
        handle = std::dynamic_pointer_cast<VolumeHandle>(*opened);
        EXPECT_TRUE(history_.is_accessible_since(start, handle->get_record().id, name))
            << "an open has reached a former volume of its name";
      }
    }
  }

  /// The block starts with the write's position in `writes_`, counted from 1.
  Task<void> write_block(VolumeHandle& handle) {
    const VolumeRecord& volume = handle.get_record();
    writes_.push_back({volume.id, volume.name, database.get_revision()});
    const size_t write_number = writes_.size();
    Buffer data = make_block(0);
    std::memcpy(data.data(), &write_number, sizeof write_number);
    if (!co_await handle.write(0, data)) co_return;
    written_volumes_.insert(volume.id);
    EXPECT_TRUE(
        history_.is_accessible_since(writes_[write_number - 1].start, volume.id, volume.name))
        << "a write has used a former name";
  }

  Task<void> check_block(VolumeHandle& handle) {
    const VolumeRecord& volume = handle.get_record();
    const bool is_written = written_volumes_.contains(volume.id);
    const Revision start = database.get_revision();
    const auto chunks = co_await handle.read(0, kBlockSize);
    if (!chunks) co_return;
    ++read_count;
    EXPECT_TRUE(history_.is_accessible_since(start, volume.id, volume.name))
        << "a read has used a former name";
    size_t write_number = 0;
    std::memcpy(&write_number, chunks->at(0).get_span().data(), sizeof write_number);
    EXPECT_TRUE(write_number > 0 || !is_written) << "a written block reads as zeros";
    if (write_number == 0) co_return;
    const Write& write = writes_.at(write_number - 1);
    EXPECT_EQ(write.volume, volume.id) << "a read has returned a write to another volume";
    EXPECT_TRUE(write.name == volume.name ||
                history_.has_state_since(write.start, volume.id, volume.name))
        << "a former name has read a later write";
  }

  NameHistory history_;
  std::set<Uuid> creations_;
  std::vector<Command> commands_;
  std::vector<Write> writes_;
  std::set<VolumeId> written_volumes_;
};

TEST_P(RandomNameTest, EveryRequestReachesTheVolumeThatItNames) {
  run_script([&](Network& /*network*/) -> Task<Result<void>> {
    co_await sleep_for(kStartTime);
    TaskScope load;
    for (const char* host : kOperators) load.spawn(run_operator(host));
    for (const char* host : kGateways) load.spawn(run_gateway(host));

    TaskScope faults;
    for (const char* host : kOperators) faults.spawn(run_partitions({host}));
    for (const char* host : kGateways) faults.spawn(run_partitions({host}));
    std::vector<std::string> servers;
    for (const Machine& server : cluster.get_servers()) servers.push_back(server.get_host());
    faults.spawn(run_partitions(servers));
    faults.spawn(run_partitions({MapDatabase::kHost}));
    co_await sleep_for(kRunTime);
    co_return {};
  });
  EXPECT_GT(command_count, 0);
  EXPECT_GT(read_count, 0);
}

uint64_t get_seed_count() {
  const char* count = std::getenv("EVAC_NAME_SEEDS");
  return count != nullptr ? std::stoull(count) : 40;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomNameTest, testing::Range<uint64_t>(0, get_seed_count()));

}  // namespace
}  // namespace evac::simulation::random_name_test
