#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/volume_client.h"

namespace evac::nbd {

/// The volumes that a gateway exports, as seen from one of its threads.
class ExportCatalog {
 public:
  virtual ~ExportCatalog() = default;

  virtual Task<Result<std::vector<std::string>>> list_names() = 0;
  /// Has the contract of VolumeClient::open_volume.
  virtual Task<Result<std::shared_ptr<Volume>>> open_volume(std::string name,
                                                            OpenOptions options) = 0;
  /// Returns the snapshots that precede the snapshot `path`, oldest first.
  virtual Task<Result<std::vector<SnapshotRecord>>> list_base_snapshots(std::string /*path*/) {
    co_return {};
  }
  /// Passes an open that the gateway has refused on to the audit log, without waiting.
  virtual void record_refusal(const std::string& /*name*/, const OpenOptions& /*options*/,
                              const Error& /*error*/) {}
  /// False once a volume that was opened under `name` has been deleted or renamed.
  virtual bool is_volume_known(const std::string& /*name*/) const { return true; }
};

}  // namespace evac::nbd
