# A full server aborted after its restart (review-2)

**Found by** an independent tester (a model) who reviewed the design.

**Symptom.** A full server that had missed writes restarted while a second member was paused. A client read, and the server aborted in `ReplicaTrust::complete_synchronization`.

**Cause.** The synchronization had collected the replica's own table while that was unverified, and then waited for the paused member. The read made another task restore the verification.
The synchronization classified the blocks without space by the outdated table, and reported them as missing from a verified replica.

**Fix.** A synchronization that lacks space starts again if the replica is verified and its collected table is not, whichever task has restored the verification.
That is the only decision in which the outdated state matters: a restoration only raises the trust, and all other transitions are made by the synchronization itself.
Cancelling the job at every transition was not built, because the job makes most of them, and it would discard a copy that has its space.

**Test.** `ConcurrentVerificationTest`. Its first version read continuously, and passed without the fix: the verification was then restored during the collection of summaries, before the table that matters.
It now restarts the server 20 times, and moves the read through all collections.

**Cost.** One more collection of tables in that case.
