# A second restart beside a stopped server blocked their common extents

**Found by** an independent tester (a model) of restarts and the operator's tools.

**How it showed.** One server is stopped. Another, which is a substitute or the target of a move, restarts twice. Their common
extents then answer no request until the first server returns.

**Cause.** After a start, a replica outside `current` is unverified, and cleared the whole disk's flag of completeness until its
extent had been copied. The next process then treated no replica as continuous.

**Fix.** Only a member of `current` clears the flag, because no other can be continuous. A target that is still unverified at its
cutover clears it then.

**Test.** `ContinuityTest.ServesAfterRestartsOfAnUnverifiedTargetOfAnotherExtent`, which failed without the fix. The tester's script passes.

**Cost.** No format changes; CPU not measured.
