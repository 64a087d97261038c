# A suspension lowered the versions of shared writes (closing-1)

- **Found by** an independent tester (a model) of the clock limit for audit-3, which caused it.
- **Symptom.** All wall clocks were correct. After a gateway's suspension of 3 s, another's abandoned write replaced its acknowledged one.
- **Cause.** The limit advanced with the monotonic clock, which stops in a suspension. The author had listed that as a mere cost.
- **Fix.** The limit is an offset from the host's wall clock, so a clock that was not ahead at the latest responses is never lowered.
- **Test.** `ClusterClockTest.KeepsACorrectClockAfterASuspension`.
