# A restarted member reverted its copy of an acknowledged write

**Found by** the cluster simulation: seed 32713 on commit d84918a. It was not reproduced on real processes.

| Simulated time (s) | Event |
|---|---|
| 2.698 | disk-5 loses power, restarts, and synchronizes. |
| 3.239 | All three members start to write version 73.15. The synchronization's tables list it only for disk-5. |
| 3.302 | The write is acknowledged. |
| 3.303 | The generation rises to 74, while disk-5 still copies other blocks. |
| 3.310 | disk-5 reverts the block to 73.13. Two copies remain. |

**Cause.** A restarted member that a transition had added reverted its fenced versions above the read floor, because a rollback could
have restored a former membership. That was itself the fix of an earlier bug. It combined the present generation with older tables.

| Option | Verdict |
|---|---|
| Repeat the synchronization if the generation has changed | The seed passes, but a peer's table can still precede that peer's fence. |
| Store each block under the epoch of its replica's join | Chosen. No rollback or salvage can then restore a former membership, so the reversion is deleted. |

The comparison of the journal's map revision with that of the join, and the record of the last offer, went with it. Only the migration of an older disk still uses them.

**The same kind.** The reversion of disproved, salvaged versions also took the present generation. It now takes the lowest one that the tables of `current` report.

**A trap.** The disk engine drops the data of a lower join, but a rebuilt map does not always prove that the members have its writes. Such a disk
now keeps the copy and refuses the join, and a rebuild also erases the join of a holder without a stored entry.

**Tests.** `RejoinTest.KeepsAWriteThatIsAcknowledgedAndFencedDuringItsSynchronization` has the schedule above. The others are
`TableSetTest.DisprovesNoVersionWithATableFromBeforeItsFence` and `RejoinTest.NeitherServesNorFreesACopyOfUnknownLineage`.

Seed 26921 of the same run is untraced: an emptied disk without extents does not recover within 60 s.
