# `fsck` counted two copies of a snapshot's block

**Found by** an independent tester (a model), once, on real processes: hard disks with flash, a full cluster, trims, snapshots and replaced disks.

**Symptom.** With `health` at `ok`, `fsck` reported `block=218 in snapshots s3: version=6763.82 has only 2 copies`. No read of that run was wrong.

**Wrong guess.** A retained trim record below the version floor could stay on one member, while the others report the floor. A scripted simulation raised the floor above such a record, and every member erased it, because a floor starts a reclamation.
A record that becomes retained during that reclamation is erased up to 10 s later, which could explain the report. That was not shown.

**Cause.** The guess had the wrong trigger. A snapshot reads a trim record below the floor, and an older snapshot keeps the data under it. Once that one is deleted, each member erases both records by its own timer, and then reports the floor.
The last member still reports the trim's lower version for up to a second, and `fsck` waits only 500 ms. A simulation gave the same message for 2 of 8 times of the deletion. The tester's logs were not kept, so only the message connects the two.

**Fix.** A trim record counts as a copy of its member's floor. Both are zeros.

**Test.** `LateReclamationTest`.

**A second trigger.** Seed 541000739 confirmed the guess after all. A trimmed block was overwritten during the commit of a floor, and the reclamation after that commit sees only committed records. So one member kept the trim record for up to 10 s.
The same fix covers it. `SnapshotReplicaTest.CheckCountsARetainedTrimBelowTheFloorAsACopyOfAHole` spreads 32 overwrites over the commit, and failed in five of five histories without the fix.
