#pragma once

#include "client/volume_transfer.h"
#include "tools/backup/backup_directory.h"

namespace evac {

/// Writes the `ranges` of `snapshot` to `directory`, as the backup that `manifest` names, and
/// completes the manifest. The file gets its name only once it and its manifest are durable.
Task<Result<void>> write_backup(Volume& snapshot, ChangedRanges ranges,
                                const BackupDirectory& directory, BackupManifest manifest,
                                TransferProgress progress = {});

}  // namespace evac
