# A rebuild undid a loss that was accepted with an intact map

**Found by** an independent tester (a model) of the merging of copies.

**How it showed.** After `volume accept-loss`, the owner zeroed blocks. The map was lost, and the failed disks took
part in the rebuild. The zeroed blocks had their former data again.

**Cause.** Only a loss that a reconciliation accepted was recorded in the entry, and it counted only against other
histories. The failed disks shared no member with the new entry, so the rebuild merged them.

**Fix.** Every accepted loss is recorded, and supersedes the copies of all lower epochs.

**Test.** `RebuildKeepsALossThatWasAcceptedWithAnIntactMap` in tests/simulation/incomplete_map_test.cc.

**Cost and limits.** Such an entry has one more origin. Format 1 cannot store it.
