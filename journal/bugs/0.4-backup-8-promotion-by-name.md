# A forced promotion of a group mixed two snapshots (backup-8)

**Found by** an independent tester (a model), on real processes of release 0.4.

**Symptom.** One volume was reverted to an older snapshot with the same name.

**Cause.** The revert took the name of the first volume's snapshot, although copies are renamed.

**Fix.** `revert_to_snapshot` receives each volume's snapshot. `list_snapshot_sets` forms sets by UUID alone, for mirrors and reverts.

**Test.** `test_forced_promotion_of_a_group_selects_its_snapshots_by_uuid`.

**Cost.** None.
