#include "simulation/environment/simulated_cluster.h"

#include "controller/controller.h"

namespace evac::simulation {
namespace {

constexpr size_t kControllerCount = 3;
constexpr uint32_t kFirstPort = 7000;
constexpr const char* kFlashPath = "/dev/flash";

std::string get_controller_host(size_t index) { return fmt::format("controller-{}", index); }
std::string get_server_host(size_t index) { return fmt::format("server-{}", index); }
std::string get_disk_path(size_t index) { return fmt::format("/dev/disk{}", index); }

}  // namespace

std::string SimulatedCluster::get_shard_address(std::string_view host, uint32_t shard_index) {
  return fmt::format("{}:{}", host, kFirstPort + shard_index);
}

SimulatedCluster::SimulatedCluster(Simulator& simulator, NetworkFabric& fabric,
                                   MapDatabase& database, const ClusterLayout& layout,
                                   StoreWrapper wrap_store)
    : simulator_(simulator),
      database_(database),
      layout_(layout),
      wrap_store_(std::move(wrap_store)) {
  for (size_t index = 0; index < kControllerCount; ++index) {
    controller_addresses_.push_back(fmt::format("{}:{}", get_controller_host(index), kFirstPort));
    controllers_.emplace_back(
        simulator, fabric, get_controller_host(index),
        [this, index](Network& network) { return run_controller_process(network, index); });
  }
  for (size_t index = 0; index < layout.server_count; ++index) {
    for (size_t disk = 0; disk < layout.disks_per_server; ++disk) {
      add_slot(index, get_disk_path(disk));
    }
    if (layout.has_flash) add_slot(index, kFlashPath);
    servers_.emplace_back(
        simulator, fabric, get_server_host(index),
        [this, index](Network& network) { return run_server_process(network, index); });
  }
}

void SimulatedCluster::inject_faults(DiskSlot& slot, const FaultInjection& injection) {
  const std::unique_ptr<Device> temporary = slot.device == nullptr ? create_device(slot) : nullptr;
  EVAC_CHECK(slot.device->inject_faults(injection).has_value());
  if (!temporary) servers_[slot.server_index].schedule_round();
}

void SimulatedCluster::replace_disk(DiskSlot& slot) {
  EVAC_CHECK(slot.device == nullptr);
  slot.image = std::make_shared<MemoryDisk>(layout_.disk_size);
  slot.is_missing = true;
  slot.faults = {.telemetry_seed = simulator_.get_random()()};
}

Task<void> SimulatedCluster::run_controller_process(Network& network, size_t index) {
  const std::unique_ptr<MapStore> store = database_.create_store(get_controller_host(index));
  co_await report_fatal_error(
      run_controller(network, *store,
                     {.name = get_controller_host(index),
                      .listen_address = controller_addresses_[index],
                      .extent_blocks = layout_.extent_blocks,
                      .initial_settings = layout_.settings,
                      .state_directory = &get_state_directory(get_controller_host(index)),
                      .volume_id_source = layout_.volume_id_source,
                      // As with large disks, a starting shard loads them one at a time.
                      .snapshot_page_size = 1,
                      .record_page_bytes = layout_.record_page_bytes}));
}

Task<void> SimulatedCluster::run_server_process(Network& network, size_t index) {
  ShardOptions options{.server = get_server_host(index),
                       .rack = get_rack(index),
                       .shard_count = layout_.shards_per_server,
                       .controllers = controller_addresses_,
                       .encrypts_new_disks = layout_.encrypts_disks,
                       .resolution_timing = layout_.resolution_timing};
  for (size_t disk = 0; disk < layout_.disks_per_server; ++disk) {
    options.disks.push_back({.path = get_disk_path(disk), .size_bytes = layout_.disk_size});
  }
  if (layout_.has_flash) {
    options.disks.push_back(
        {.path = kFlashPath, .size_bytes = layout_.disk_size, .is_log_device = true});
  }
  ServerContext context{std::bind_front(&SimulatedCluster::open_device, this, index),
                        std::bind_front(&SimulatedCluster::open_store, this, index),
                        get_state_directory(options.server), DiskSurvey(options.shard_count),
                        get_random()()};
  context.open_runtime_file = [&](const std::string& name) -> Result<RuntimeFile> {
    std::string& file = servers_[index].get_runtime_files()[name];
    return RuntimeFile{layout_.keeps_runtime_files ? file : "",
                       [&file](std::string_view content) { file = content; }};
  };
  std::optional<WriteLog> write_log;
  if (std::optional<WriteLogOptions> log_options = layout_.write_log) {
    // The wait for a host that is known to be missing is shorter, so that a run recovers in time.
    log_options->get_ring_timeout = [&](Uuid host) {
      const DiskSurvey& survey = context.survey;
      return survey.get_ring_timeout(host).transform([&](Duration timeout) -> Duration {
        return survey.has_found_disk(host) || !survey.may_hold_disk(host, "") ? timeout / 10
                                                                              : timeout;
      });
    };
    context.write_log = &write_log.emplace(*log_options);
  }
  TaskScope shards;
  for (; options.shard_index < options.shard_count; ++options.shard_index) {
    options.listen_address = get_shard_address(options.server, options.shard_index);
    options.advertised_address = options.listen_address;
    shards.spawn(report_fatal_error(run_storage_shard(network, context, options)));
  }
  co_await shards.join();
}

Task<void> SimulatedCluster::report_fatal_error(Task<Error> program) {
  const Error error = co_await program;
  simulator_.report_failure(fmt::format("a process ended with a fatal error: {}", error.message));
}

DiskSlot* SimulatedCluster::find_slot(size_t server_index, const std::string& path) {
  const auto found = std::ranges::find_if(slots_, [&](const DiskSlot& slot) {
    return slot.server_index == server_index && slot.path == path;
  });
  return found != slots_.end() ? &*found : nullptr;
}

Task<Result<std::unique_ptr<Device>>> SimulatedCluster::open_device(
    size_t server_index, DiskSpecification specification) {
  DiskSlot* slot = find_slot(server_index, specification.path);
  if (slot != nullptr ? slot->is_unplugged || (slot->is_missing && specification.size_bytes == 0)
                      : specification.size_bytes == 0) {
    co_return make_error(ErrorCode::not_found, "path={} does not exist", specification.path);
  }
  if (slot == nullptr) slot = &add_slot(server_index, specification.path);
  if (slot->device != nullptr) {
    co_return make_error(ErrorCode::conflict, "path={} is locked", slot->path);
  }
  slot->is_missing = false;
  co_return create_device(*slot);
}

Task<Result<std::unique_ptr<BlockStore>>> SimulatedCluster::open_store(
    size_t server_index, std::string path, std::unique_ptr<Device> device, StoreOptions options) {
  // The disks are too small for a default cache.
  if (layout_.write_log) options.read_cache_bytes = 4 * kBlockSize;
  DiskSlot& slot = *find_slot(server_index, path);
  ++slot.opening_count;
  if (layout_.write_log) slot.openings.emplace_back(*slot.image, options);
  auto store = EVAC_CO_TRY(co_await open_block_store(std::move(device), options));
  if (wrap_store_) store = wrap_store_(slot, std::move(store));
  slot.opening_count = 0;
  slot.openings.clear();
  co_return store;
}

DiskSlot& SimulatedCluster::add_slot(size_t server_index, std::string path) {
  DiskSlot& slot = slots_.emplace_back(server_index, std::move(path));
  replace_disk(slot);
  return slot;
}

std::unique_ptr<Device> SimulatedCluster::create_device(DiskSlot& slot) {
  // The device owns its fault writer, so this lock is released together with the device.
  const std::shared_ptr<DiskSlot> lock(&slot, [](DiskSlot* locked) { locked->device = nullptr; });
  const MemoryDeviceOptions options{.maximum_latency = layout_.maximum_disk_latency,
                                    .seed = simulator_.get_random()()};
  auto device = std::make_unique<SimulatedDevice>(
      std::make_unique<MemoryDevice>(slot.image, options),
      slot.path == kFlashPath ? DiskModel::ssd : layout_.disk_model, slot.faults,
      [lock](const SimulatedFaults& faults) -> Result<void> {
        lock->faults = faults;
        return {};
      });
  slot.device = device.get();
  return device;
}

}  // namespace evac::simulation
