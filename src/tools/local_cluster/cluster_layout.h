#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "config/client_config.h"
#include "tools/local_cluster/cluster_options.h"

namespace evac {

/// One process of a local cluster. All that it stores is in its data directory, which a user may
/// replace or delete while it is stopped.
struct LocalProcess {
  std::filesystem::path get_config_path() const { return directory / "config.toml"; }
  std::filesystem::path get_log_path() const { return directory / "process.log"; }
  std::filesystem::path get_lock_path() const { return directory / "process.lock"; }
  std::filesystem::path get_data_directory() const { return directory / "data"; }

  std::string name;
  std::string role;
  /// Position among the processes of the role.
  uint32_t index = 0;
  std::filesystem::path directory;
  /// Its listeners besides HTTP. Storage: one per shard. etcd: client, then peer.
  std::vector<std::string> addresses;
  /// A controller's HTTP listener, which is bound before the others; empty for other roles.
  std::string http_address;
  std::string url;
};

/// The files, processes and ports of a local cluster; see docs/reference/cli.md.
class ClusterLayout {
 public:
  /// Validates `options`. Changes no file.
  static Result<ClusterLayout> plan(const std::filesystem::path& directory, ClusterOptions options);
  static bool exists(const std::filesystem::path& directory);
  static Result<ClusterLayout> load(const std::filesystem::path& directory);

  /// Writes the files and directories that are missing, so that edits to the others persist.
  Result<void> write_missing_files() const;

  const std::filesystem::path& get_directory() const { return directory_; }
  const ClusterOptions& get_options() const { return options_; }
  /// In the order in which they start.
  const std::vector<LocalProcess>& get_processes() const { return processes_; }
  /// An empty `role` matches all roles.
  Result<LocalProcess> find_process(std::string_view name, std::string_view role = {}) const;
  std::filesystem::path get_certificate_directory() const;
  /// The disks that `server` is configured with.
  std::vector<std::filesystem::path> get_disk_paths(const LocalProcess& server) const;

 private:
  ClusterLayout(std::filesystem::path directory, const ClusterOptions& options);

  void add_process(const std::string& role, uint32_t index, uint32_t port_offset,
                   uint32_t port_count);
  std::vector<std::string> get_addresses(std::string_view role) const;
  ClientConfig make_client_config() const;
  Result<void> issue_missing_credentials() const;
  std::string format_options() const;
  std::string format_process_config(const LocalProcess& process) const;
  std::string format_storage_keys(const LocalProcess& process) const;
  std::string format_etcd_keys() const;

  std::filesystem::path directory_;
  ClusterOptions options_;
  std::vector<LocalProcess> processes_;
};

}  // namespace evac
