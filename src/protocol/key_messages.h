#pragma once

#include <string>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"
#include "base/time.h"
#include "map/record_copies.h"
#include "protocol/method.h"

/// Requests to controllers that concern the cluster keys; see docs/operations/encryption.md.
namespace evac {

/// Everything about a cluster key that is not secret.
struct KeyDescription {
  static constexpr size_t kPositionalFieldCount = 6;
  static constexpr size_t kRequiredHolderCount = 3;

  /// A server can share a machine with a controller, so each role is counted by itself.
  bool is_replicated() const {
    return std::max(servers.size(), controllers.size()) >= kRequiredHolderCount;
  }

  Uuid id;
  Uuid cluster_id;
  /// The number of rotations before this key.
  uint64_t generation = 0;
  WallTime creation_time;
  /// The processes that have stored the key durably. They are listed until it is replicated.
  std::vector<std::string> servers;
  std::vector<std::string> controllers;
  /// Covers the secret and the fields that never change. Zero in a file of release 0.2.
  Uuid checksum;
  UnknownFields unknown_fields;
};

struct ClusterKey {
  KeyDescription description;
  std::string secret;
};

/// The keys that a process has stored durably.
struct KeyFileReport {
  static constexpr size_t kPositionalFieldCount = 2;

  std::string process;
  std::vector<Uuid> key_ids;
};

/// A storage shard and a controller each learn the keys that the other has. It needs no map.
struct ExchangeKeysRequest {
  static constexpr Method kMethod = Method::exchange_keys;
  static constexpr size_t kPositionalFieldCount = 3;
  struct Response {
    std::vector<ClusterKey> keys;
  };

  /// Only the keys of these clusters are exchanged. The first is the present id of the cluster.
  std::vector<Uuid> cluster_ids;
  std::vector<ClusterKey> keys;
  /// The controller creates the cluster's first key if neither side has one.
  bool needs_key = false;
  std::optional<KeyFileReport> server_file;
  /// See CertificateRegistry::get_revocation_digest. Absent without TLS.
  std::optional<uint64_t> revocation_digest;
  /// That of the sender's view of the map.
  HistoryPosition position;
};

/// Sets DiskRecord::key_id.
struct RecordDiskKeyRequest {
  static constexpr Method kMethod = Method::record_disk_key;
  using Response = EmptyResponse;

  DiskId disk = DiskId::none;
  Uuid shard_instance;
  Uuid key_id;
};

struct ListKeysRequest {
  static constexpr Method kMethod = Method::list_keys;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 2;

    std::vector<KeyDescription> keys;
    /// The key that all encrypted disks converge to; zero if none is replicated.
    Uuid current_key_id;
    KeyFileReport controller_file;
    std::vector<KeyFileReport> server_files;
  };
};

/// Creates a key of `generation`, unless the controller has one of that or a later generation.
struct RotateKeyRequest {
  static constexpr Method kMethod = Method::rotate_key;
  struct Response {
    static constexpr size_t kPositionalFieldCount = 0;

    std::optional<Uuid> created_key_id;
  };

  uint64_t generation = 0;
};

}  // namespace evac
