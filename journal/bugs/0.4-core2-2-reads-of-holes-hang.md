# Reads of holes waited for an absent server (core2-2, partly open)

**Found by** an independent tester (a model), on real processes.

**Symptom.** One of three servers failed together with the writer's gateway. A copy of a thin volume then hung after three times the size of a disk, and so did reads of holes in other volumes.

**Cause.** The absent member can hold a write of the former writer, so each hole is decided by a ballot, which took one record. At a quarter of the index, further ballots wait for a repair, and three servers allow none.

**Fix.** Adjacent holes get the same ballot until the map changes, so a disk stores a ballot of zeros as a trim range, and ranges of one version merge. The tester's copy of 512 MiB on disks of 64 MiB now completes.

**Test.** `FloorTest.BallotOfAdjacentHolesTakesOneRecord`.

**Still open.** Holes that are not adjacent take one record each. `reads_of_holes_hang_beside_absent_server.py` now reads every other block, and is expected to fail.

**A failed attempt.** Ballots of holes were allowed the whole index. That script then passed. With a volume of 4 GiB, the reads hung at 1,225 MiB instead of 306, again on both volumes (one run each).
That is four times as far, and by then the index has no room left for the records of new blocks. The code was not kept.

| Option, on paper | Flaw |
|---|---|
| Return a hole without a ballot | The absent member's write can be chosen later, and the block changes after its read. |
| One ballot for all holes of an extent | Removes the cause, but needs promises for ranges in the protocol and its model. |
