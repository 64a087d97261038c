# `status` did not report the loss of both disks of a short set (A28)

**Found by** the restored test of three servers in `test_read_stability.py`, on real processes.

**Symptom.** Both disks of a short set had failed, and the third member had returned. Reads waited for `volume accept-loss`, but `status` lacked the check `lost_extents`,
and said that the moves are retried by themselves. The test's first version passed whenever it saw a status from before the return.

**Cause.** That check ran only with `min_copies=0`. The third member counts as a copy.

**Fix.** It runs whenever `min_copies` is below 2.

**Test.** That integration test, which requires the check again a second later. `ShortSetTest.ReadsWaitAfterTheLossOfBothDisksUntilItIsAccepted` requires it too, but passes without the fix.

**Cost.** A critical status visits the extents of the failed disks.
