# The merge of a repeated growth lost acknowledged writes

**Found by** an independent tester (a model) of the merging of copies.

**How it showed.** An incomplete rebuild undid a growth, and the operator repeated it. The owner wrote and trimmed
one block of each new extent, and reconnected. When the disks returned, 75 of the 120 other blocks read as zeros.

**Cause** (from the code). The version floor of a new extent outranks the blocks of the returning disks, and
zeroing a hole leaves no version.

**Fix.** `volume grow` refuses a recovered volume while disks of three or more servers are unreconciled, even if they
are online again, unless all are removed.

**Test.** `GrowthIsRefusedUntilTheMissedDisksAreReconciled` and `OnlyNewVolumesGrowUntilTheMissedDisksAreRemoved` in
tests/simulation/incomplete_map_test.cc. Both fail without the fix.
`RepeatedGrowthDoesNotFreeTheExtentsOfTheMissedOne` keeps its assertions, and clears `is_unreconciled` during its growth.

**Cost and limits.** Such a volume cannot grow until the disks are reconciled or removed. The merge is unchanged, and
disks that the rebuilt map does not list cause no refusal.
