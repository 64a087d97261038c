# A promotion printed a time after writes that it lacked (backup-7)

**Found by** an independent tester (a model), on real processes of release 0.4.

**Symptom.** With one write stalled for 12 s, the promoted snapshot lacked writes from 11.8 s before its `creation_time`.

**Cause.** That time was taken when the snapshot became ready.

**Fix.** It is the time at which the successful attempt has opened its layer. Expiry and lock still count from the completion.

**Test.** `SnapshotRecordTest.CreationTimeIsThatOfTheBoundary`.

**Cost.** None.
