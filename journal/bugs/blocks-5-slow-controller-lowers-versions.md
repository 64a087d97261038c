# One slow controller lowered the versions of shared writes (blocks-5)

- **Found by** an independent tester (a model) of the clock limit for audit-3, which caused it.
- **Symptom.** A gateway had reached only a controller whose clock was 30 s slow. An abandoned write then replaced its acknowledged one.
- **Cause.** The client limited its correct clock to that controller's. The change had also rewritten the assertion that guarded against this.
- **Fix.** The limit applies once two controllers have answered.
- **Test.** `ClusterClockTest.FollowsACorrectedClockButNoDelayedResponse`, with its former assertion.
