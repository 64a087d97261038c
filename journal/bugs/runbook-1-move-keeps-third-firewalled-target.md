# A repair kept its third firewalled target for ever

**Found by** an independent tester (a model) of the runbook.

**Symptom.** Added servers could not connect to the others, and a disk died. An extent whose first three targets were on those servers
stayed at two copies, although healthy disks had room.

**Cause.** An extent excludes at most two targets, so that one which fails for its own reasons does not exclude the whole fleet. Without
an exclusion, placement kept the present target.

**Fix.** From the third target on, the extent replaces a failing target for itself alone, by an unflagged disk on a server that it has
not tried, or else on any other server. The failures that this needs double with every three replaced targets.

**Rejected.** Without the limit on exclusions, extents that wait for a silent source would keep healthy shards excluded for all moves.

**Test.** `FirewalledTargetsTest.MoveLeavesItsThirdFailedTarget` fails without the fix, for a repair and for a drain.

**Cost.** An extent that no target can copy keeps each former target in its entry until the cutover: about 40 after a day (calculated).
`server_unreachable` does not name these targets; `extents_blocked` shows the extent.
