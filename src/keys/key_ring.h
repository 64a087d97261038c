#pragma once

#include "config/state_directory.h"
#include "protocol/key_messages.h"
#include "runtime/semaphore.h"

namespace evac {

inline constexpr const char* kKeyFileName = "cluster-keys";

/// The cluster keys that one thread knows, which it keeps in its machine's key file. A key is never
/// changed or deleted, so rings can be merged in any order.
class KeyRing {
 public:
  /// The process that owns the ring, and the list of KeyDescription in which it belongs.
  struct Holder {
    std::vector<std::string> KeyDescription::* list;
    std::string name;
  };

  /// Without `directory`, the keys stay in memory and the process counts as no holder.
  KeyRing(StateDirectory* directory, Holder holder)
      : directory_(directory), holder_(std::move(holder)) {}

  /// Merges `keys`, the ring and the key file. If the file fails, the keys are still usable, and
  /// the next call tries again.
  Task<void> merge_keys(std::vector<ClusterKey> keys);
  /// Returns the new key's id, or nothing if the cluster has a key of `generation` or a later one.
  Task<std::optional<Uuid>> create_key(Uuid cluster_id, uint64_t generation);

  std::vector<ClusterKey> list_keys(std::span<const Uuid> cluster_ids) const;
  KeyFileReport describe_file() const;
  std::optional<ClusterKey> find_key(Uuid key_id) const;
  /// Returns the key for new disks: of the replicated ones, the oldest of the latest generation.
  std::optional<ClusterKey> find_current_key(Uuid cluster_id) const;

 private:
  StateDirectory* directory_;
  Holder holder_;
  /// Sorted by id.
  std::vector<ClusterKey> keys_;
  /// The encoding that `keys_` had when the file last held all of it.
  std::string stored_encoding_;
  std::string last_error_;
  Semaphore file_lock_{1};
};

}  // namespace evac
