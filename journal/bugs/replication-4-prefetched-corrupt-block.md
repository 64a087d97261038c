# A corrupt copy that read-ahead found waited for the scrubber

**Found by** an independent tester (a model) of replication.

**Symptom.** `min_copies` was 2 for over a minute, with two intact peers.

**Cause.** The repair slept until a reader notified it. A prefetch, a cancelled read and an abandoned batch
mark a block without doing so.

**Fix.** The repair also looks at the store's corrupt extents every 5 s, which covers every kind of read.

**Test.** `prefetch_repair_test.cc`, which fails without the fix.

**Cost.** One timer for each disk.

**Failed attempt.** With 0.5 s, `ReadAheadTest.StaysWithinItsBudget`, which corrupts every copy of 512
blocks, took 120 s of virtual time instead of 85 s, and so exceeded its timeout.
