# Trim records that snapshots retain filled the index (snapshots-4)

**Found by** an independent tester (a model), on real processes.

**Symptom.** A volume was written and trimmed between about 30 snapshots. Other volumes, also reserved ones, then got `ENOSPC` on disks that were at most 25% full, a drain stalled, and `health` was `ok`.

**Cause.** A retained trim record takes index space and no slot, so nothing bounded these records. Trims above trims did not make a floor rise either, although it erases them.

**Fix.**

| Rule | Test |
|---|---|
| A trim above only trims counts as reclaimable. | `LayerTest.FloorReplacesATrimRecordThatCoversOnlyTrims` |
| At 25% of an index, `snapshots_fill_index` appears, and a volume on that disk gets no snapshot if it retains more trims than it stores blocks. | `RetainedVersionTest.TrimRecordsStopOnlyTheSnapshotsOfTheirVolume` |
| At 38%, the disk refuses a client's write that would retain another one. One snapshot can otherwise add a record for each block. | `LayerTest.RetainedTrimsLeaveTheIndexToOtherExtents` |

A disk whose slots are all retained below trims needs about 30% of its index (calculated), so with 38% the total stays below the clients' three quarters.

| Rejected by reasoning | Why |
|---|---|
| Refuse every snapshot on such a disk | One scratch volume would stop the backups of all tenants. |
| Erase a trim that lies between retained data and a later trim | The block would show an older version in that layer, so a rolled-back member could outrank it with trimmed data. |

**Cost.** Two tagged fields. Beyond 38%, any volume with snapshots on that disk gets `ENOSPC` for a block that its snapshot has as trimmed.
