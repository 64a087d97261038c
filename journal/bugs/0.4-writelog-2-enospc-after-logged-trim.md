# A block got `ENOSPC` just after its trim (writelog-2)

**Found by** an independent tester (a model), on real processes.

**Symptom.** In a full cluster with a write log, 10 to 17 of 20 writes of a reserved volume failed if they followed the trim of their block. They succeeded 3 s later.

**Cause.** The lease counted new blocks in the catalog, which has the logged trim, and free space in the index, which does not.

**Fix.** Before a disk refuses a lease, it destages its logged trims and tries again. Crediting their space in advance was rejected by reasoning: their slots are not free until the commit.

**Test.** `LoggedTrimTest.ReservedBlockIsWritableAtOnceInAFullCluster`.

**Cost.** Such a write waits for one round of destaging. A disk without logged trims refuses at once.
