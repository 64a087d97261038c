# A reserved volume with a snapshot took another reservation (snapshots-5)

**Found by** an independent tester (a model), on real processes.

**Symptom.** In a full cluster, a reserved volume with a snapshot was trimmed and written again. Another reserved volume then got `ENOSPC` after 7 of its 64 MiB.

**Cause.** The hold was the quota minus the heads with data. A trim above retained data freed nothing, but raised the hold without a check, and the rewrite used it.

**Fix.** The hold omits each block that has data in any layer, and neither a lease nor a write of such a block can use it. No trim or deletion of a snapshot raises the sum of the data and the hold.
Admitting the rise of the hold like a new block was rejected by reasoning: a trim would get `ENOSPC`.

**Tests.** `LayerTest.HoldOmitsABlockWhileAnyOfItsVersionsHasData` and `SpaceAdmissionTest.TrimAboveASnapshotGainsNoSpaceOfAnotherReservation`.

**Cost.** That rewrite needs free space, like any first overwrite after a snapshot.
