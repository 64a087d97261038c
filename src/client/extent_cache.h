#pragma once

#include <map>

#include "client/client_context.h"

namespace evac {

/// The cached map entries of one volume. Concurrent requests for one entry share one lookup.
class ExtentCache {
 public:
  using Entry = std::shared_ptr<const ObservedEntry>;

  ExtentCache(ClientContext& context, VolumeId volume) : context_(context), volume_(volume) {}

  /// Later lookups refuse an older map, which can lack extents of the volume.
  void require_revision(Revision revision) {
    volume_revision_ = std::max(volume_revision_, revision);
  }

  /// Returns null if the entry is not cached.
  Entry find_entry(uint32_t index) const;
  /// Looks up the entry, and its neighbours if it is not cached, at `minimum_revision` or later.
  Task<Result<void>> refresh_entry(uint32_t index, Revision minimum_revision = Revision::none);
  /// Slowly loads the entries of a volume of `extent_count` extents, so that its I/O does not
  /// depend on the controllers.
  void load_in_background(uint64_t extent_count);
  /// Asks for a write set without `request.disk`, and caches the resulting entry.
  Task<Result<void>> replace_replica(ReplaceReplicaRequest request);
  /// Keeps whichever of `observed` and the cached entry is newer. `generation` is at least the
  /// volume's at the revision of `observed`.
  void store_entry(uint32_t index, ObservedEntry observed, Generation generation);
  /// Returns a generation that is at least the volume's at the revision of each cached entry.
  Generation get_generation() const { return generation_; }

 private:
  struct Lookup {
    std::optional<Result<void>> result;
    Signal completed;
  };
  /// The first index, and the disk to replace or DiskId::none.
  using LookupKey = std::pair<uint32_t, DiskId>;

  template <typename Request>
  Task<Result<void>> share_lookup(LookupKey key, Request request);
  template <typename Request>
  Task<void> run_lookup(LookupKey key, Request request);
  Task<void> run_background_load();

  ClientContext& context_;
  VolumeId volume_;
  /// The revision at which the volume had all of its known extents.
  Revision volume_revision_ = Revision::none;
  Generation generation_ = Generation::none;
  boost::unordered_flat_map<uint32_t, Entry> entries_;
  std::map<LookupKey, std::shared_ptr<Lookup>> lookups_;
  /// The background load runs while `next_load_index_` is below `load_end_index_`.
  uint32_t next_load_index_ = 0;
  uint32_t load_end_index_ = 0;
  TaskScope tasks_;
};

}  // namespace evac
