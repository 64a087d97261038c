#pragma once

#include <optional>
#include <string>

#include "base/ids.h"
#include "map/records.h"
#include "protocol/method.h"

/// Requests that precede a disk's registration or follow its removal.
namespace evac {

struct ShardIdentity {
  /// The shards of one process share the high half of their instance ids.
  bool is_same_process(const DiskRecord& record) const {
    return instance.high == record.shard_instance.high;
  }
  /// True if shard 0 of both processes has the same address.
  bool has_server_address(const DiskRecord& record) const;

  std::string server;
  uint32_t shard_index = 0;
  std::string address;
  Uuid instance;
};

/// A server's exclusive right to format a drive, which another server can reach too. It ends with
/// the registration of the new disk, or after `duration`.
struct DriveClaim {
  static constexpr size_t kPositionalFieldCount = 0;
  static constexpr Duration kMaximumDuration = 30s;

  /// Equal on all paths of a drive. Other drives can have it too.
  std::string drive_key;
  Duration duration = kMaximumDuration;
};

/// Asks a controller whether a shard may use its server's name and `disk`, before anything is
/// written. ErrorCode::already_exists if a live process has either.
struct CheckIdentityRequest {
  static constexpr Method kMethod = Method::check_identity;
  static constexpr size_t kPositionalFieldCount = 2;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 1;

    bool is_disk_removed = false;
    /// The map records the disk at another server, so the device can be an outdated copy of it.
    bool is_disk_relocated = false;
    /// Has a DriveClaim on the disk or the drive, so the sender must not write to it.
    std::string claiming_server;
  };

  ShardIdentity shard;
  std::optional<Uuid> disk;
  /// Of the drive; empty if the system reports none.
  std::string serial;
  /// Claims the drive for `disk`, which the shard is about to format. Controllers of release 0.4
  /// ignore it.
  std::optional<DriveClaim> claim;
};

/// Starts or resumes overwriting a disk that was drained and removed, and returns the progress.
struct EraseDiskRequest {
  static constexpr Method kMethod = Method::erase_disk;
  struct Response {
    uint64_t erased_bytes = 0;
    uint64_t size_bytes = 0;
    bool is_complete = false;
  };

  DiskId disk = DiskId::none;
};

}  // namespace evac
