# Refused writes blocked verification after a rebuild of the map

**Found by** an independent tester (a model) of durability.

**Symptom.** After ENOSPC and `map reconcile`, 832 of 880 acknowledged blocks were unreadable.

**Cause.** The record that excused a full replica from its refused writes counted only at its own epoch, and a
rebuild raises every epoch.

**Fix and cost.** Those of [durability-1](durability-1-refusal-record-excuses-rollback.md), which needs no record.

**Test.** `FullReplicaTest.ServesAfterMissedEpochAndVerifiesOnceAllBlocksFit`.
