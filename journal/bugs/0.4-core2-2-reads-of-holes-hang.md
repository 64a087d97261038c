# Reads of holes waited for an absent server (core2-2, partly open)

**Found by** an independent tester (a model), on real processes.

**Symptom.** One of three servers failed together with the writer's gateway. A copy of a thin volume then hung after three times the size of a disk, and so did reads of holes in other volumes.

**Cause.** The absent member can hold a write of the former writer, so each hole is decided by a ballot, which took one record. At a quarter of the index, further ballots wait for a repair, and three servers allow none.

**Fix.** Adjacent holes get the same ballot until the map changes, so a disk stores a ballot of zeros as a trim range, and ranges of one version merge. The tester's copy of 512 MiB on disks of 64 MiB now completes.

**Test.** `FloorTest.BallotOfAdjacentHolesTakesOneRecord`.

**Still open.** Holes that are not adjacent take one record each. `reads_of_holes_hang_beside_absent_server.py` now reads every other block, and is expected to fail.

| Option, on paper | Flaw |
|---|---|
| Let ballots use more of the index | Moves the limit by a factor of three at most, and new blocks then get `ENOSPC`. |
| Return a hole without a ballot | The absent member's write can be chosen later, and the block changes after its read. |
| One ballot for all holes of an extent | Removes the cause, but needs promises for ranges in the protocol and its model. |
