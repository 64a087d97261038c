# An extent with two intact copies hung after the loss of its write set

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** A power loss destroyed the three disks of `next`. Two of `current` were intact, but reads
hung, and `accept-loss` found no loss.

**Cause.** The restarted members were unverified, and the union rule needed an answer from every copy set.

**Fix.** Two answers of `current` that were not salvaged stand for a copy set whose disks have all failed.
Every saved write is on two of `current`, so one of them has it, and two fence the earlier epochs. Like the
sole survivor of a set, that one is trusted not to have been rolled back.

**Test.** `LastCopyTest.RepairsFromRestartedMembersAfterLossOfWholeWriteSet`, which fails without the fix.
The Spin searches have at most two failed disks, and do not reach the rule.

**Cost.** None.
