# A map that was lost during the upgrade from 0.2 could not be rebuilt

**Found by** an independent tester (a model) of the fixes of map recovery.

**How it showed.** `map reconcile` stopped the cluster, and waited for three servers of 0.2 that were running.

**Cause.** The empty map has format 3 and refused them. The recovering map kept that format.

**Fix.** A map without disks accepts the connections of older programs, though not their disks. Adopting the
lost cluster lowers the format to 2, and the rebuild takes the format from the disks.

**Test.** tests/integration/test_map_loss_in_upgrade.py, which fails without the fix.

**Cost and limits.** A rebuilt map still has at least format 2, which refuses programs of 0.1 (recovery-16, open). Keeping format 1 was
rejected on paper: it stores no origins, unconfirmed extents or interim ids, on which the disks rely before they free data.
