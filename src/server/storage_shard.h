#pragma once

#include <functional>
#include <string>
#include <vector>

#include "config/runtime_file.h"
#include "config/state_directory.h"
#include "disk/device/open_device.h"
#include "disk/engine/block_store.h"
#include "net/network.h"
#include "protocol/resolution_timing.h"
#include "server/disks/disk_survey.h"

namespace evac {

class CertificateRegistry;
class DeviceInspector;
class RpcServerGroup;

struct DiskSpecification {
  std::string path;
  /// Size of the file to create if `path` does not exist; 0 if it must exist.
  uint64_t size_bytes = 0;
  /// Overrides the firmware that the disk's telemetry reports.
  std::string firmware;
  DiskOverrides overrides;
  /// A blank device is formatted as a flash device. Of any other one, the superblock decides.
  bool is_log_device = false;
};

/// What the shards of one server share.
struct ServerContext {
  std::function<Task<Result<std::unique_ptr<Device>>>(DiskSpecification)> open_device;
  /// Calls open_block_store for the device at a path.
  std::function<Task<Result<std::unique_ptr<BlockStore>>>(std::string, std::unique_ptr<Device>,
                                                          StoreOptions)>
      open_store;
  StateDirectory& state_directory;
  DiskSurvey survey;
  /// Random; the high half of each shard's instance id.
  uint64_t process_id = 0;
  /// Absent in a simulation.
  const DeviceInspector* inspector = nullptr;
  /// Lets one connection reach all shards. Absent in a simulation.
  RpcServerGroup* server_group = nullptr;
  /// Null without TLS.
  const CertificateRegistry* certificates = nullptr;
  /// Null if all writes are direct.
  WriteLog* write_log = nullptr;
  std::function<Result<RuntimeFile>(const std::string&)> open_runtime_file =
      evac::open_runtime_file;
};

struct ShardOptions {
  std::string server;
  std::string rack;
  uint32_t shard_index = 0;
  uint32_t shard_count = 1;
  std::string listen_address;
  std::string advertised_address;
  std::vector<std::string> controllers;
  /// The configured disks of the whole server. Disk i belongs to shard i % shard_count. Disks added
  /// at run time are also found through the map.
  std::vector<DiskSpecification> disks;
  bool encrypts_new_disks = true;
  ResolutionTiming resolution_timing;
};

/// Runs one thread's share of a storage server: its own listener, disks and view of the map.
/// Listens at once and waits for the controllers. Returns only on a fatal error.
Task<Error> run_storage_shard(Network& network, ServerContext& context, ShardOptions options);

}  // namespace evac
