#include "disk/device/open_device.h"

#include <sys/stat.h>

#include <fstream>
#include <future>
#include <map>

#include "base/codec.h"
#include "base/log.h"
#include "config/text_file.h"
#include "disk/device/compact_device.h"
#include "disk/device/file_device.h"
#include "disk/device/simulated_device.h"
#include "disk/device/write_cache.h"

namespace evac {
namespace {

struct FaultFile {
  uint32_t format_version = 1;
  SimulatedFaults faults;
};

thread_local std::map<std::string, Device*> simulated_devices;

/// An element of `simulated_devices`, which its device owns.
struct DeviceRegistration {
  ~DeviceRegistration() { simulated_devices.erase(path); }

  std::string path;
};

std::string get_fault_path(const std::string& disk_path) { return disk_path + ".faults"; }

/// A file that a power loss has torn counts as no faults.
SimulatedFaults load_faults(const std::string& disk_path, const DiskFile& disk) {
  const std::string path = get_fault_path(disk_path);
  if (disk.is_new) ::unlink(path.c_str());
  std::ifstream stream(path, std::ios::binary);
  const std::string bytes(std::istreambuf_iterator<char>(stream), {});
  const Result<FaultFile> file = decode_value<FaultFile>(bytes);
  SimulatedFaults faults{.telemetry_seed = compute_crc32c(to_bytes(disk_path))};
  if (file && file->format_version == FaultFile().format_version) faults = file->faults;
  faults.is_dead |= disk.properties.size_bytes == 0;
  return faults;
}

Result<void> store_faults(const std::string& disk_path, const SimulatedFaults& faults) {
  const std::string path = get_fault_path(disk_path);
  const std::string temporary_path = make_temporary_path(path);
  std::ofstream stream(temporary_path, std::ios::binary);
  stream << encode_value(FaultFile{.faults = faults});
  stream.close();
  if (!stream || ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error(ErrorCode::io_error, fmt::format("cannot write path={}", path), errno);
  }
  return {};
}

/// An empty file is too small to be formatted, so the disk stays dead even without its fault file.
Task<void> erase_contents(std::shared_ptr<FileDescriptor> descriptor, std::string path) {
  std::promise<void> erased;
  // The thread holds the file's lock, which the next opening of the disk needs.
  const ScopeExit wait_for_erasure([is_erased = erased.get_future().share()] { is_erased.wait(); });
  co_await EventLoop::get_current().run_blocking(
      [descriptor, path, erased = std::move(erased)]() mutable {
        if (::ftruncate(descriptor->get(), 0) != 0 || ::fsync(descriptor->get()) != 0) {
          log_message(LogLevel::warning, "cannot erase a dead disk: path={} errno={}", path, errno);
        }
        descriptor.reset();
        erased.set_value();
      });
}

/// Returns the device beneath the simulation, whose unflushed writes end with the process.
Task<Result<std::unique_ptr<Device>>> open_medium(DiskFile file) {
  if (!file.properties.is_compact) {
    co_return std::make_unique<WriteCache>(std::make_unique<FileDevice>(std::move(file), nullptr));
  }
  Result<std::unique_ptr<Device>> medium;
  co_await EventLoop::get_current().run_blocking([&] { medium = CompactDevice::open_file(file); });
  co_return medium;
}

std::unique_ptr<Device> make_simulated_device(std::unique_ptr<Device> medium, const DiskFile& file,
                                              const DeviceOptions& options) {
  const SimulatedFaults initial_faults = load_faults(options.path, file);
  auto write_faults = [registration = std::make_shared<DeviceRegistration>(options.path),
                       descriptor = file.descriptor, tasks = std::make_shared<TaskScope>()](
                          const SimulatedFaults& faults) -> Result<void> {
    EVAC_TRY(store_faults(registration->path, faults));
    if (faults.is_dead) tasks->spawn(erase_contents(descriptor, registration->path));
    return {};
  };
  auto device = std::make_unique<SimulatedDevice>(std::move(medium), *options.simulation_model,
                                                  initial_faults, std::move(write_faults));
  simulated_devices[options.path] = device.get();
  return device;
}

}  // namespace

Task<Result<std::unique_ptr<Device>>> open_device(DeviceOptions options) {
  DiskFile file = EVAC_CO_TRY(co_await EventLoop::get_current().run_blocking(
      [options] { return open_disk_file(options); }));
  struct stat status{};
  if (options.simulation_model && ::fstat(file.descriptor->get(), &status) == 0 &&
      S_ISREG(status.st_mode)) {
    std::unique_ptr<Device> medium = EVAC_CO_TRY(co_await open_medium(file));
    co_return make_simulated_device(std::move(medium), file, options);
  }
  // A block device beside simulated hard disks joins their class.
  file.properties.has_no_model =
      options.simulation_model.value_or(DiskModel::ssd) != DiskModel::ssd;
  co_return std::make_unique<FileDevice>(std::move(file),
                                         std::make_unique<SmartMonitor>(options.path));
}

Device* find_simulated_device(const std::string& path) {
  const auto found = simulated_devices.find(path);
  return found == simulated_devices.end() ? nullptr : found->second;
}

}  // namespace evac
