# A refused write survives on a salvaged disk

**Found by** seed 9104467 of the simulation at release 0.3. An independent tester (a model) then showed it on real processes in 6 of 6 runs.

**Symptom.** A disk has lost its journal and is still synchronizing. It alone stores a write, whose writer is then fenced and gets `EPERM`. Later another
member is absent, and a ballot chooses the refused contents over the acknowledged ones.

**Cause.** A version was ignored, but not discarded. The deciding replica erased a salvaged member's fenced version from the *responses*, because it can
come from a freed slot. The older version then looked final, so no ballot ran, and the write stayed on the disk.

**Fix.** Finality is computed from the responses as they were sent. Distrust of a salvaged version only keeps it from being proposed, and the ballot
that follows is above it. A running synchronization now prevents finality too. See [the read rules](../reads-return-only-saved-versions.md).

**Test.** `DiscardedWriteTest.WriteOnlyOnASalvagedDiskIsDiscardedByABallot`.

**Cost.** One ballot for each such block.
