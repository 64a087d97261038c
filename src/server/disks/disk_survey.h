#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "base/ids.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace evac {

/// The time in which a working device is locked and its superblock is read.
inline constexpr Duration kIdentificationTimeout = 5s;

/// Which disk the shards of one server have found at each path. Device names change between boots,
/// so a disk that one shard misses can appear at the path of another. Thread-safe.
class DiskSurvey {
 public:
  explicit DiskSurvey(uint32_t shard_count) : shard_count_(shard_count) {}

  void add_shard_paths(uint32_t shard_index, const std::set<std::string>& paths);
  /// `disk` is absent if `path` holds none.
  void record_contents(const std::string& path, std::optional<Uuid> disk);
  /// For a path that cannot be read now, and so may hold any disk.
  void record_unknown_contents(const std::string& path);
  /// Waits until every path has been tried, for at most kIdentificationTimeout.
  Task<void> wait_for_all_paths() const;

  bool has_found_disk(Uuid disk) const;
  /// True if `disk` was last found at `path`, and has not been closed since.
  bool is_open(Uuid disk, const std::string& path) const;
  /// Returns how long an opening disk waits for the ring of `host`, before that counts as lost.
  /// Returns nothing while a shard or a disk waits for a controller or a key.
  std::optional<Duration> get_ring_timeout(Uuid host) const;
  /// Adds `count`, which can be negative, to the identified disks whose stores cannot be opened
  /// yet.
  void add_unlocking_disks(int32_t count);
  /// False if every path has been read, and none but `excluded_path` holds `disk`.
  bool may_hold_disk(Uuid disk, const std::string& excluded_path) const;
  /// Returns the path at which the server uses `disk`, which is `path` if it is the first to ask.
  std::string claim_disk(Uuid disk, const std::string& path);
  /// For a path whose disk the server no longer has open.
  void record_closing(const std::string& path);
  /// Lets another path claim `disk`, unless the disk is still open.
  void release_closed_disk(Uuid disk);

  /// Records that a shard has taken `path` at run time.
  void assign_path(const std::string& path, uint32_t shard_index);
  std::optional<uint32_t> find_assigned_shard(const std::string& path) const;

  /// Returns another path with that DriveClaim::drive_key while it is being formatted, because it
  /// can lead to the same drive.
  std::optional<std::string> start_formatting(const std::string& drive_key,
                                              const std::string& path);
  void end_formatting(const std::string& drive_key);

 private:
  bool is_complete() const;

  const uint32_t shard_count_;
  mutable std::mutex mutex_;
  std::set<uint32_t> started_shards_;
  int32_t unlocking_count_ = 0;
  std::set<std::string> untried_paths_;
  std::set<std::string> unknown_paths_;
  std::map<std::string, std::optional<Uuid>> contents_;
  std::map<Uuid, std::string> claims_;
  std::set<std::string> closed_paths_;
  std::map<std::string, uint32_t> assigned_shards_;
  std::map<std::string, std::string> formatting_paths_;
};

}  // namespace evac
