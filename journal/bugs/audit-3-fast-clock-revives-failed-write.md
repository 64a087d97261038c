# A failed write with a fast clock replaced a later write to a shared volume

**Found by** an independent tester (a model) who checked clients' requests against the promises.

**Symptom.** A gateway whose clock was 30 s ahead got `ENOSPC` for a write that one member had stored. Another gateway wrote the same blocks, which was
acknowledged, but reads returned the failed write.

**Cause.** The version query ended at a read quorum without that member, which then acknowledged the lower version without storing it.

**Fix.** The query also waits for the whole write set, and has absent members replaced as a write does.

That does not help if the holder is absent, leaves the write set and returns. A client therefore also limits its wall time to that of the fastest
controller (`ClusterClockTest`). On real processes with a paused holder, the write was lost in 2 of 2 runs without that limit, and in 0 of 3 with it.
Its first versions caused two losses, [blocks-5](blocks-5-slow-controller-lowers-versions.md) and [closing-1](closing-1-suspended-writer.md).

**Still open** beside an absent holder, if the fast clock is a controller's that only the first writer follows, if such a clock is set back, or if fewer than two controllers have answered. A writer would have to
store each version on a majority before it sends the data, which is a further durable round for every write and a new record on the disks. That was not tried.

**Tests.** `SharedWriteOrderTest.WriteSupersedesFailedWriteOfAFastClock` fails without the fix, and `…OnAnAbsentMember` is expected to fail. The tester's script
passes in 2 of 2 runs. The planted bug `version_query_ignores_next` now removes the new wait too, which would mask it.

**Cost** (not measured). The query of a shared write waits for three members instead of two. No format changes.

**Later fixed** by [reserved versions](../reserved-versions.md).
