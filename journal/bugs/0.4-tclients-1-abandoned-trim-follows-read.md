# An abandoned trim took effect after a later read of its session (tclients-1)

**Found by** an independent tester (a model), on real processes.

**Symptom.** In a full cluster, a trim timed out or lost its connection. The session then read the old data, and afterwards zeros.

**Cause.** The trim was merged with a queued write. The read waited for that batch, which got `ENOSPC`, and not for its trims, which then ran alone.

**Fix.** A read or `FLUSH` that waits for a batch also waits for its trims.

**Test.** `FullReplicaTest.ReadWaitsForAnAbandonedTrimBehindARefusedWrite`.

**Cost.** Such a read waits for one more write.
