# An extent stayed blocked beside a healed disk with room (space-1)

**Found by** an independent tester (a model) of ownership, as a lead from a random load on a full cluster; traced by a developer (a model).

**Symptom.** Four extents stayed blocked for 70 s, until the end of the run, although a healed and undrained disk was half empty. Overwrites of
some of their blocks waited for 30 s and got `ENOSPC`.

**Cause.** A full member lacked the blocks that a substitute had taken for it. The substitute was then evicted, for write errors or for lack
of space. Only a cutover clears `evicted`, and placement prefers an available member to an evicted disk, even the member that has just failed.
So the one possible target was never tried again. The move also kept the extent's first size for ever, so trims of it did not count.

**Fix.** Every 10 s, the next move of a deferred extent with evictions queries its size again, and what each unflagged evicted disk stores
of it. If the move has no other target, it tries once each of those that has room for the rest.

**Tests.** `EvictedSubstituteTest.TakesTheExtentOnceItHasRoom` and `TakesTheExtentOnceThatHasShrunk` fail without the fix.
`IsRetriedOnlyAtIntervalsWhileItFailsWrites` bounds the alternation for which [requests-4](requests-4-substitute-needs-space-twice.md) had rejected this fix.

**Cost.** Two transitions in 10 s for each evicted disk of a blocked extent that has room, fails again and is not flagged. A blocked extent can
move to a disk that was evicted because a client could not reach it; that client then has it replaced again. No format changes.
