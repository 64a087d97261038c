# A salvage that was accepted before the reconciliation left a snapshot ready

**Found by** an independent tester (a model), on real processes.

**Symptom.** The three servers of a volume crash just after a snapshot and lose their flash devices, and etcd loses its data. After `map reconcile --allow-incomplete`, `disk accept-salvage --force` and
`map reconcile`, the snapshot was `ready`, and 32 of its 64 blocks were outdated.

**Cause.** The map lacked the volume, so the acceptance marked nothing. The reconciliation marks only copies without records, and a disk that has lost its write log keeps them.

**Fix.** [Salvaged disks now supply their records](0.4-procedures-8-salvaged-disks-block-rebuild.md), so the map has the volume. If they return after the rebuild, the acceptance asks for a reconciliation first.

The acceptance also skipped unconfirmed extents without blocks, whose writes can all have been in the log. It now marks them too.

A mark on the disk, as the tester proposed, would not reach a map that gets the volume from other disks while this one is absent.

**Tests.** `SalvagedRebuildTest.Acceptance*`.

**Cost.** One more command in that case.
