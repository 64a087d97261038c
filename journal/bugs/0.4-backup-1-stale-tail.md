# A third site kept data beyond the end of a smaller snapshot (backup-1)

**Found by** an independent tester (a model), on real processes of release 0.4.

**Symptom.** After a failback to a smaller volume and its growth, a third site had given-up data where the original with the same UUID had zeros.

**Cause.** The changes of a snapshot end at its size, so nothing zeroed what its larger base had beyond that.

**Fix.** `copy_changes` adds that range as zeros.

**Test.** `test_snapshot_that_is_smaller_than_its_base_zeroes_the_rest`.

**Cost.** None. A secondary that already has such a tail keeps it; delete it, and start its mirror again.
