#pragma once

#include "client/changed_ranges.h"
#include "client/volume_client.h"
#include "map/snapshots.h"
#include "protocol/admin_messages.h"
#include "protocol/snapshot_messages.h"

/// Rewrites a volume, which is partial meanwhile; see "Transfers" in
/// docs/design/snapshot-creation.md. An interrupted transfer is completed by repeating it.
namespace evac {

/// Receives the bytes of data that have been copied so far, and those of the whole copy.
using TransferProgress = std::function<void(uint64_t copied_bytes, uint64_t total_bytes)>;

/// Fills `destination` with the bytes from `offset` on.
Task<Result<void>> read_exactly(Volume& volume, uint64_t offset, std::span<std::byte> destination);
bool is_all_zeros(std::span<const std::byte> bytes);
/// Divides `bytes`, which start at a block, into runs of blocks with and without data.
ChangedRanges split_by_zeros(std::span<const std::byte> bytes);

/// Makes the `ranges` of `target` equal to those of `source`, with many requests in progress.
/// Blocks of zeros take no space in `target`. `progress` can be empty.
Task<Result<void>> copy_ranges(Volume& source, Volume& target, const ChangedRanges& ranges,
                               const TransferProgress& progress = {});

/// A partial volume, and the only handle that can write to it.
struct TransferTarget {
  VolumeRecord record;
  std::shared_ptr<Volume> volume;
  /// copy_changes leaves the target's own changes in these ranges.
  ChangedRanges kept_ranges;
};

/// The request fails if the volume has an owner, or has had a writer since `observed`. It has a new
/// token in place of that of `transfer`.
BeginTransferRequest make_transfer_request(const VolumeRecord& observed, VolumeTransfer transfer);
/// `record` is the response to such a request.
Task<Result<TransferTarget>> open_transfer_target(VolumeClient& client, VolumeRecord record);
/// Makes `observed` partial, fences an earlier transfer, and opens it.
Task<Result<TransferTarget>> begin_transfer(VolumeClient& client, VolumeRecord observed,
                                            VolumeTransfer transfer);
/// Like begin_transfer, for a volume that it creates as partial. It reuses a volume of that name
/// only if an interrupted transfer with the same source and size has left it.
Task<Result<TransferTarget>> begin_creating_transfer(VolumeClient& client,
                                                     CreateVolumeRequest request,
                                                     VolumeTransfer transfer);
/// Makes `target` equal to `source`. Both have the snapshot `base`; if that is zero, all of
/// their data differs. Only `source_changes`, and the target's own changes, are copied. If
/// the cluster is full, it frees those changes of the target that are zeros in `source`.
///
/// A revert to `base` needs new space for each zeroed block. With `base` and `remaining_zeros`, it
/// therefore frees those changes only if all data then fits, and leaves other zeroings to the
/// caller.
Task<Result<void>> copy_changes(VolumeClient& client, Volume& source,
                                const ChangedRanges& source_changes, const TransferTarget& target,
                                Uuid base, const TransferProgress& progress = {},
                                ChangedRanges* remaining_zeros = nullptr);
/// Closes the handle, and makes the volume complete. If the copy has failed, it returns that
/// `copy_result`, and the volume stays partial, without an owner. FinishTransferRequest describes
/// `snapshot`.
Task<Result<void>> finish_transfer(VolumeClient& client, const TransferTarget& target,
                                   Result<void> copy_result = {},
                                   std::optional<SnapshotRecord> snapshot = {});

struct RevertPlan {
  std::vector<VolumeRecord> volumes;
  /// One for each of `volumes`.
  SnapshotSet snapshots;
  /// See VolumeTransfer.
  std::string command;
  /// Names the snapshot of the result, which primaries get unless `snapshots` are their newest.
  std::string result_name;
  /// The name of the group of `volumes`, if they are reverted as one.
  std::string group;
};

/// Refuses a damaged snapshot, unless the revert to it was interrupted or is that of a promotion.
/// The volume then keeps what it has in the lost extents. All volumes are partial before the first
/// one changes. `make_progress` receives the name of each, and can be empty.
Task<Result<void>> revert_to_snapshot(
    VolumeClient& client, RevertPlan plan,
    std::function<TransferProgress(const std::string&)> make_progress);

}  // namespace evac
