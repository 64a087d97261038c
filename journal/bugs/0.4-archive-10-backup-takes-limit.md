# A backup took half of its volume's limit (archive-10)

**Found by** an independent tester (a model).

**Symptom.** An application at 70% of the limit fell from 90 to 65 requests a second.

**Cause.** The reader of a snapshot was an equal client in the division of the limit.

**Fix.** A client that has read only snapshots says so in its demand. Such clients divide what the others leave, and at least a tenth, so that a backup always
ends.

**Test.** `VolumeLimiterTest.ReaderOfASnapshotGetsWhatTheApplicationLeaves`.

**Cost.** A backup beside an application that exhausts the limit gets a tenth of it instead of half.
