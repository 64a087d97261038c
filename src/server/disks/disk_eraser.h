#pragma once

#include "protocol/disk_messages.h"
#include "server/disks/disk_opener.h"

namespace evac {

/// Overwrites drained and removed disks with zeros, in the background.
class DiskEraser {
 public:
  DiskEraser(ServerContext& context, DiskOpener& opener) : context_(context), opener_(opener) {}

  Task<Result<EraseDiskRequest::Response>> erase_disk(const EraseDiskRequest& request);

 private:
  Task<void> run_erasure(DiskRecord record);
  Task<Result<void>> erase_recorded_disk(const DiskRecord& record);

  ServerContext& context_;
  DiskOpener& opener_;
  /// An error stays until it has been reported.
  std::map<DiskId, Result<EraseDiskRequest::Response>> erasures_;
  TaskScope tasks_;
};

}  // namespace evac
