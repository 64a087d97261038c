# After a map recovery, readers took generations for clocks

**Found by** an independent tester (a model) of the recovery procedures.

**Symptom.** In a recovered cluster, a reader returned a write that the new owner had discarded, in 9 of 9 takeovers.

**Cause.** A recovery raises revisions to about 2^50, and every version above 2^48 counted as that of a shared volume.

**Fix.** The bound is 2^56, which is the year 4253 in microseconds and 1972 in nanoseconds. Passing the kind of the
volume into every quorum was not built, because an error in the remaining direction only repeats a read.

**Test.** `BallotTest.WriteOfALaterOwnerIsNoCopyOfAFencedVersionAfterARecovery`.

**Cost.** None.
