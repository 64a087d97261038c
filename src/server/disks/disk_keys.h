#pragma once

#include "keys/key_ring.h"
#include "net/tls/certificate_registry.h"
#include "server/shard_state.h"

namespace evac {

/// Returns the id of the cluster key that a disk has last been wrapped by; zero if it is plaintext.
Uuid get_key_id(const store::Superblock& superblock);

/// Exchanges the cluster keys of a shard with the controllers, and wraps its disks' keys with them.
class DiskKeys {
 public:
  DiskKeys(ShardState& shard, StateDirectory& directory, const std::string& server,
           const CertificateRegistry* certificates)
      : shard_(shard),
        certificates_(certificates),
        ring_(&directory, {&KeyDescription::servers, server}) {}

  /// `records` are the disks of the server in the map.
  void start(const std::vector<DiskRecord>& records);

  /// Returns the key for a new disk, which three machines have stored.
  Task<Result<ClusterKey>> wait_for_current_key();
  /// Returns the key of an encrypted disk.
  Task<Result<std::string>> unlock_disk(store::Superblock superblock);

 private:
  /// Waits briefly until `find_key` returns a key, while exchanges are frequent.
  Task<std::optional<ClusterKey>> wait_for_key(std::function<std::optional<ClusterKey>()> find_key);
  Task<void> exchange_keys(RpcClient& controller);
  bool should_create_key(const RpcClient& controller) const;
  Task<void> maintain_key_slots();
  /// Wraps the disk's key with the current cluster key, and records that in the map.
  Task<Result<void>> update_key_slots(HostedDisk& disk);

  ShardState& shard_;
  /// Null without TLS.
  const CertificateRegistry* certificates_;
  KeyRing ring_;
  size_t waiter_count_ = 0;
  bool needs_first_key_ = false;
  /// By address: the controllers with which an exchange has ended, and whether the last succeeded.
  std::map<std::string, bool> exchange_results_;
  Signal exchange_requested_;
  Signal exchange_ended_;
  /// DiskRecord::key_id, where it is known.
  std::map<DiskId, Uuid> recorded_key_ids_;
  TaskScope tasks_;
};

}  // namespace evac
