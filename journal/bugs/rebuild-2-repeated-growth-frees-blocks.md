# A repeated growth freed the extents of a missed one

**Found by** an independent tester (a model) of the fixes of map recovery.

**How it showed.** An incomplete rebuild undid a growth. The operator repeated it, and the new extents moved.
When the disks returned, 128 of 128 acknowledged blocks read as zeros.

**Cause.** The new extents started at epoch 1, so their later epochs passed for proof that the former copies
had moved.

**Fix.** New extents of a recovered volume start at the rebuild's epoch, with an origin without holders. A
returning copy then counts as missed, and the next reconciliation merges it.

**Test.** `RepeatedGrowthDoesNotFreeTheExtentsOfTheMissedOne` in tests/simulation/incomplete_map_test.cc.
Without the fix, it fails.

**Cost and limits.** These replicas start unverified. The delay was not measured.
