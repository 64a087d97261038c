#pragma once

#include "fleet/bundle.h"
#include "protocol/discovery_messages.h"

namespace evac {

/// Installs the files of a bundle on a machine, below `root`.
class MachineSetup {
 public:
  MachineSetup(Bundle bundle, std::filesystem::path root);

  /// Checks the bundle, that it is this machine's, and that it replaces no file of the user.
  /// Changes nothing below `root`.
  Result<void> check_bundle() const;
  /// True if the machine is to run a storage server that has never had a disk.
  Result<bool> needs_disks() const;
  /// Returns the roles whose files differ from those of the bundle.
  Result<std::vector<std::string>> list_changed_roles() const;
  /// Returns the roles that an earlier bundle had and this one lacks.
  std::vector<std::string> list_obsolete_roles() const;
  /// Writes the files. The storage server formats the blank ones of `devices` when it starts.
  Result<void> install_files(const std::vector<DiscoveredDevice>& devices) const;

  std::filesystem::path get_configuration_path(std::string_view role) const;

 private:
  /// By path in the configuration directory.
  using Files = std::map<std::filesystem::path, std::string>;

  std::filesystem::path get_data_directory(std::string_view role) const;
  Result<Files> make_files(const std::string& role) const;

  Bundle bundle_;
  std::filesystem::path root_;
  std::filesystem::path configuration_directory_;
};

}  // namespace evac
