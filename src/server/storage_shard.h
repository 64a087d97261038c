#pragma once

#include <functional>
#include <string>
#include <vector>

#include "disk/device/open_device.h"
#include "disk/engine/block_store.h"
#include "net/network.h"

namespace evac {

struct DiskSpecification {
  std::string path;
  /// Size of the file to create if `path` does not exist; 0 if it must exist.
  uint64_t size_bytes = 0;
  /// Overrides the firmware that the disk's telemetry reports.
  std::string firmware;
  DiskOverrides overrides;
};

/// Opens the device of a disk and the store on it.
using StoreOpener =
    std::function<Task<Result<std::unique_ptr<BlockStore>>>(DiskSpecification, StoreOptions)>;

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
};

/// Runs one thread's share of a storage server: its own listener, disks and view of the map.
/// Listens at once and waits for the controllers. Returns only on a fatal error.
Task<Error> run_storage_shard(Network& network, StoreOpener open_store, ShardOptions options);

}  // namespace evac
