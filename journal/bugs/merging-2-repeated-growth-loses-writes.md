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

## With disks that the rebuilt map does not list

**Found by** an independent tester (a model). The growth went to disks that were added while the first three servers
were stopped, and the map was rebuilt from those three. 60 of 120 blocks then read as zeros.

**Cause.** No merge by version is correct once both histories have writes. The floor outranks the other history's
blocks and has erased the record of which blocks were trimmed, and zeroing a hole leaves no version.

**Fix.** A reconciliation merges only if the later history provably has no write. Otherwise the extent is unconfirmed,
and `volume accept-loss` merges the histories on the disks that have not failed. Nothing new is stored, because disks
keep their former entries of an unconfirmed extent.

**Test.** `DivergedHistoriesAreKeptUntilTheOperatorSelectsOne`, `AcceptedLossMergesDivergedHistoriesForGood`, and the
seeded `SuccessiveRecoveryTest`.

**Cost and limits.** The proof is per volume: one write anywhere, a shared volume, or a second rebuild makes every
missed extent return errors until the operator decides. Two histories with epochs of one range, which a rolled-back
map causes while only outdated servers run, are still merged by version.

**Rejected.** No floors and no skipped holes in recovered extents: the map cannot know whether a disk is missing, so
the trim records would stay forever.

## Attempts to show the merge after a rollback

The limit above has not been shown on real processes. In eight runs with six servers, each group of three grew the
volume and wrote the new extent, the second group on the rolled-back map. No block was lost, whether the histories
wrote different blocks, with trims and reconnections in the second, or the same blocks. The runs did not check that
the second history had raised the version floor, which the loss probably needs.
