# One write after an incomplete rebuild dropped a locked snapshot

**Found by** an independent tester (a model), on real processes. The design page stated it as a limit (J5).

**Symptom.** A rebuild from three outdated servers misses a locked snapshot. The volume gets one write, and the other servers return. The snapshot was gone, and `health` was `ok`.

**Cause.** The write went into a layer that the snapshot reads, and replaced its block.

**Fix.** Such a rebuild opens a new head layer, and the replicas keep what any limit below it reads, as [unknown limits](../../docs/design/snapshot-creation.md#rebuilds-of-the-map).
A missed snapshot therefore returns after any writes and snapshots. An accepted loss also marks the snapshots that have yet to return.

| Option | Result |
|---|---|
| List the snapshot as `damaged` | Its data is still lost. |
| Refuse writers until the disks are back | That is what `--allow-incomplete` exists to avoid. |
| One hidden boundary at the former head | Too little: a returning disk has versions in the layers of several missed snapshots. |

These were rejected by reasoning.

**Tests.** `MissedSnapshotTest.LockedSnapshotReturns*` and `OverwrittenVersionsAreFreed*`. The test with a later snapshot has only two absent servers.
With three, extents are unconfirmed, so a written volume cannot settle, and `snapshot create` is abandoned after 85 s. `SnapshotOfAWrittenVolumeSucceedsBesideUnconfirmedExtents` is the expected failure for that.

**Cost.** Until the missed disks are reconciled or removed, the first overwrite of each block takes new space, also in a reserved volume. A volume can have more than 256 snapshots after the merge.
A server of release 0.4 does not keep those versions, so the map must not be rebuilt with `--allow-incomplete` during a rolling upgrade. A map that release 0.4 has rebuilt keeps its former limit.
