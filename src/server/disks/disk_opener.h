#pragma once

#include "protocol/disk_messages.h"
#include "server/disks/disk_keys.h"
#include "server/storage_shard.h"

namespace evac {

/// True if `error` shows that a path holds no disk that the server can use. After any other error,
/// such as a held lock or a missing key, the disk may be intact.
bool is_disk_absent(const Error& error);

/// Decides what the device at a path is, and opens its store. Nothing is written to a device before
/// its identity has been checked.
class DiskOpener {
 public:
  DiskOpener(ShardState& shard, ServerContext& context, const ShardOptions& options)
      : shard_(shard),
        context_(context),
        options_(options),
        keys_(shard, context.state_directory, options.server, context.certificates) {}

  /// Reads the cluster record and the records of this server's disks from the map.
  Task<Result<void>> load_records();
  const GetClusterRequest::Response& get_records() const { return records_; }
  const DiskRecord* find_record(Uuid uuid) const;
  /// Waits for a controller and for the end of an upgrade, and fails if a running server has the
  /// same name.
  Task<Result<void>> join_cluster();
  /// Fails if the name belongs to a stopped server with another address and other disks. Until it
  /// has succeeded, open_disk only reads.
  Task<Result<void>> verify_server_name();

  /// Formats a blank device if `is_added` or if the server has never had a disk at that path.
  Task<Result<std::unique_ptr<BlockStore>>> open_disk(DiskSpecification specification,
                                                      bool is_added);
  /// Returns the disks other than `uuid` that the map records at `path`, and that may be at another
  /// path now.
  Task<std::vector<DiskRecord>> list_possibly_moved_disks(std::string path,
                                                          std::optional<Uuid> uuid);
  /// Returns the disk in that role which a shard of this server serves at that path.
  std::optional<DiskId> find_served_disk(const DiskSpecification& specification) const;
  /// True if the disk at `path` was removed, and no other one has been added there.
  bool is_path_vacated(const std::string& path) const;
  /// Returns the other cluster whose disk was last found at `path`.
  std::optional<ForeignDisk> find_foreign_disk(const std::string& path) const;
  /// True if a device that was found to be foreign has since become `is_awaited_host`.
  bool has_awaited_foreign_disk() const;
  /// True if the device has not returned its superblock within kIdentificationTimeout.
  bool is_hung(const std::string& path) const { return hung_paths_.contains(path); }

 private:
  struct IdentifiedDevice {
    /// Null if the path does not exist.
    std::unique_ptr<Device> device;
    /// Absent if the device is blank.
    std::optional<store::Superblock> superblock;
    /// The result of `is_awaited_host` at the survey.
    bool is_awaited = false;
  };

  ShardIdentity get_identity() const;
  /// True if the map is recovering, and a disk of its cluster needs the ring on `device`. That
  /// device is then of the same cluster, under an id that the recovery has yet to read from a disk.
  bool is_awaited_host(Uuid device) const;
  Task<Result<IdentifiedDevice>> identify_device(DiskSpecification specification);
  /// Identifies the device without creating a file, and enters the result in the survey.
  Task<Result<IdentifiedDevice>> survey_path(DiskSpecification specification);
  /// Returns true if the map records the disk at another server.
  Task<Result<bool>> check_disk_identity(std::string path, store::Superblock superblock,
                                         bool is_awaited);
  Task<Result<void>> check_first_use(DiskSpecification specification, bool has_device);
  Task<Result<void>> format_device(DiskSpecification specification, bool is_added,
                                   IdentifiedDevice& disk);
  Task<Result<std::vector<std::string>>> update_used_paths(std::optional<std::string> added_path);

  ShardState& shard_;
  ServerContext& context_;
  const ShardOptions& options_;
  GetClusterRequest::Response records_;
  DiskKeys keys_;
  bool is_name_verified_ = false;
  Signal name_verified_;
  std::set<std::string> hung_paths_;
  std::map<std::string, store::Superblock> foreign_disks_;
};

}  // namespace evac
