# A delayed creation gave a deleted UUID to other contents (snapshots-12)

**Found by** an independent tester (a model), on real processes of release 0.4.

**Symptom.** A request that was delayed during 17 deletions created the deleted snapshot again, and its former URI read new data.

**Cause.** The record remembers only 16 deleted UUIDs.

**Fix.** The record also counts its deletions. A request has the count that its sender has seen, and fails once the list can have forgotten its UUID.
Comparing the highest deleted limit with the observed head was rejected: any concurrent creation and deletion, as of an export, would fail the request.

**Test.** `SnapshotReplicaTest.DelayedRetryFailsOnceTheVolumeHasForgottenItsUuid`.

**Cost.** A command fails, and says to repeat it, if over 16 snapshots of its volume are deleted between its first two requests. Commands of 0.4 send no count.
