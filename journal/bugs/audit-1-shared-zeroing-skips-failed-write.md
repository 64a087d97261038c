# An unacknowledged write replaced acknowledged zeros of a shared volume (open for large trims)

**Found by** an independent tester (a model) who checked clients' requests against the promises.

**Symptom.** A range was zeroed, and reads then returned an earlier write to one of its holes. Either that write had failed with `ENOSPC` and
stayed on one member, which answered the trim's query late, or it was still in the sockets of a killed gateway.

**Cause.** A trim stored no version for a hole. On an ordinary volume, generations and the writer's list of failed blocks make that safe. A shared volume has neither.

**Fix.** There, a trim skips a block only if no member reports a record of it, and only if its range of the extent has more than 16
such blocks or an index is a quarter full. The new records made write fences overtake their own trim, which then [failed](history-6-fence-fails-shared-write.md).
Such a trim now succeeds if the block is a hole on all members.

**Still open** in both cases if the trim is large, and skips the block. Requiring all answers [was undone](blocks-1-shared-discard-in-outage.md). Storing a record for every hole was tried, and cured it. But the trim of an empty
volume of 2 GiB then filled the index of the simulated disks and failed with `ENOSPC`, without any fault. A write fence for each trim was rejected on paper: it
needs a controller, and fails the concurrent writes to the extent's other holes.

**Tests.** In `SharedWriteOrderTest`, both `SmallZeroing…` tests fail without the fix, and
both `LargeZeroing…` tests are expected to fail. `SharedTrimTest` fails without the last part. Both of the tester's cases pass in 2 of 2 runs.

**Cost** (not measured). A small trim of holes is one write. If many of them make an index a quarter full, its extents'
absent members are [replaced at once](client-4-unsettled-holes-fill-index.md). No format changes.
