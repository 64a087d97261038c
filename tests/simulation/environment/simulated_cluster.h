#pragma once

#include <deque>

#include "disk/device/simulated_device.h"
#include "disk/engine/log/write_log.h"
#include "map/records.h"
#include "map/volume_id.h"
#include "protocol/resolution_timing.h"
#include "server/storage_shard.h"
#include "simulation/environment/machine.h"
#include "simulation/environment/map_database.h"
#include "support/memory_device.h"
#include "support/memory_state_directory.h"

namespace evac::simulation {

/// Gives the ids of migrated volumes, 1 and up, until the map has been rebuilt.
inline VolumeId get_sequential_volume_id(VolumeId last_id) {
  return last_id < VolumeId{UINT32_MAX} ? VolumeId{std::to_underlying(last_id) + 1}
                                        : draw_volume_id(last_id);
}

struct ClusterLayout {
  size_t server_count = 6;
  size_t rack_count = 6;
  size_t disks_per_server = 1;
  uint32_t shards_per_server = 1;
  uint64_t disk_size = 64 * kMiB;
  DiskModel disk_model = DiskModel::none;
  /// Upper bound of a random time that every request takes beneath the model.
  Duration maximum_disk_latency{};
  uint32_t extent_blocks = 4;
  Settings settings;
  ResolutionTiming resolution_timing;
  /// Off by default, so that a script can find a block on a disk by its contents.
  bool encrypts_disks = false;
  /// Off by default, so that no server of a script can tell its restart from a rollback.
  bool keeps_runtime_files = false;
  /// Sequential by default, so that a script knows the ids of its volumes.
  VolumeIdSource volume_id_source = get_sequential_volume_id;
  /// Without it, all writes are direct.
  std::optional<WriteLogOptions> write_log;
  /// Each server has a flash device of `disk_size`, in the slot after its disks.
  bool has_flash = false;
  /// See ControllerOptions.
  size_t record_page_bytes = kMiB;
};

/// A disk path of a server, and the state of its disk that outlives processes.
struct DiskSlot {
  size_t server_index = 0;
  std::string path;
  /// Replace it only while the server is stopped.
  std::shared_ptr<MemoryDisk> image;
  SimulatedFaults faults;
  /// Set while a process has the disk open.
  Device* device = nullptr;
  /// The path is a file that the server has yet to create.
  bool is_missing = false;
  /// The path does not exist, and the server cannot create it.
  bool is_unplugged = false;
  /// The openings that have started since a store was last open, including the present one.
  uint32_t opening_count = 0;
  /// With a write log: the image and the options at the start of each of them.
  std::vector<std::pair<MemoryDisk, StoreOptions>> openings;
};

/// The production storage servers and three production controllers, on one map database.
class SimulatedCluster {
 public:
  /// May replace each opened store with one that observes it.
  using StoreWrapper =
      std::function<std::unique_ptr<BlockStore>(DiskSlot&, std::unique_ptr<BlockStore>)>;

  SimulatedCluster(Simulator& simulator, NetworkFabric& fabric, MapDatabase& database,
                   const ClusterLayout& layout, StoreWrapper wrap_store = {});

  const std::vector<std::string>& get_controller_addresses() const { return controller_addresses_; }
  static std::string get_shard_address(std::string_view host, uint32_t shard_index);
  std::string get_rack(size_t server_index) const {
    return fmt::format("rack-{}", server_index % layout_.rack_count);
  }
  std::deque<Machine>& get_controllers() { return controllers_; }
  std::deque<Machine>& get_servers() { return servers_; }
  std::deque<DiskSlot>& get_slots() { return slots_; }
  MemoryStateDirectory& get_state_directory(const std::string& host) {
    return state_directories_[host];
  }

  /// Works whether or not the server is running.
  void inject_faults(DiskSlot& slot, const FaultInjection& injection);
  /// Deletes the disk file of a stopped server.
  void replace_disk(DiskSlot& slot);

 private:
  Task<void> run_controller_process(Network& network, size_t index);
  Task<void> run_server_process(Network& network, size_t index);
  Task<void> report_fatal_error(Task<Error> program);
  DiskSlot* find_slot(size_t server_index, const std::string& path);
  Task<Result<std::unique_ptr<Device>>> open_device(size_t server_index,
                                                    DiskSpecification specification);
  Task<Result<std::unique_ptr<BlockStore>>> open_store(size_t server_index, std::string path,
                                                       std::unique_ptr<Device> device,
                                                       StoreOptions options);
  DiskSlot& add_slot(size_t server_index, std::string path);
  std::unique_ptr<Device> create_device(DiskSlot& slot);

  Simulator& simulator_;
  MapDatabase& database_;
  ClusterLayout layout_;
  StoreWrapper wrap_store_;
  std::vector<std::string> controller_addresses_;
  std::deque<DiskSlot> slots_;
  std::map<std::string, MemoryStateDirectory> state_directories_;
  std::deque<Machine> controllers_;
  std::deque<Machine> servers_;
};

}  // namespace evac::simulation
