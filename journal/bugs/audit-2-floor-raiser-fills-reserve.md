# Raising a version floor copied refused writes into the repair reserve (audit-2)

**Found by** an independent tester (a model) that audited the code against the promises.

**Symptom.** Two full disks had refused a write of 8 MiB, which the third stored. Within 35 s of a trim of 2 MiB in that extent, both were at 90.4%.

**Cause.** A floor needs equal versions on all members, so the raiser completes abandoned writes. Those copies had the space of a repair.

**Fix.** They get the clients' space, unless the raiser's index is a quarter full. Without that exception, trim records could fill the index.

**Test.** `FullReplicaTest.RaisingTheFloorSpreadsNoRefusedWriteIntoReserve` fails without the fix.

**Cost.** One tagged field, which servers of 0.2 ignore. The extent keeps its trim records until the write fits.

**Left.** The write still takes the clients' space that the trim has freed. One that two members hold
[takes the reserve](requests-1-refused-writes-fill-reserve.md) in the raiser's synchronization.
