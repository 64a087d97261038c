#pragma once

#include <set>

#include "protocol/disk_directory.h"
#include "protocol/resolution_timing.h"
#include "server/address_table.h"
#include "server/copy/copy_link.h"
#include "server/copy/copy_source.h"
#include "server/disk_set.h"
#include "server/shard_view.h"

namespace evac {

/// The components that the services of one storage shard share. Each owns its state.
struct ShardState {
  /// `process_id` becomes the high half of `instance`.
  ShardState(Network& network, const std::vector<std::string>& controller_addresses,
             uint64_t process_id = 0)
      : connections(network),
        controllers(connections, controller_addresses),
        directory(controllers, connections),
        instance{.high = process_id, .low = get_random().draw_uuid().low},
        copy_target(network) {}

  RpcClientPool connections;
  ControllerClient controllers;
  DiskDirectory directory;
  /// Absent without TLS, because no offer then needs a confirmation.
  std::optional<AddressTable> addresses;
  const Uuid instance;
  ShardView view;
  /// For each controller, the sending time of the latest heartbeat whose response the view
  /// includes.
  std::vector<TimePoint> view_confirmation_times =
      std::vector(controllers.get_connections().size(), TimePoint::min());
  /// The volumes that had a reservation in the last record that the shard has received.
  std::set<VolumeId> reserved_volumes;
  ResolutionTiming resolution_timing;
  CopySource copy_source;
  CopyTarget copy_target;
  /// After a failed relay, the tables of extents that are not moving are not relayed until then.
  TimePoint relay_retry_time;
  /// The number of the latest write that a replica has admitted.
  uint64_t write_sequence = 0;
  DiskSet disks;
};

}  // namespace evac
