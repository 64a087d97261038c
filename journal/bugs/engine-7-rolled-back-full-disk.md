# A rolled-back disk at 75% never caught up

**Found by** an independent tester (a model) of the disk engine.

**Symptom.** A client trimmed its blocks and wrote as many others. A disk that returned with the earlier
image failed every synchronization with "the disk is full".

**Cause.** The synchronization reserved space for all new blocks before it applied the trims.

**Fix.** It stores the trims first. They take effect even if the reservation then fails, so the retries of
other extents find the space too.

**Test.** `FullReplicaTest.AppliesTrimsBeforeWritesAfterRollback`, which fails without the fix.

**Cost.** None; only the order changes.
