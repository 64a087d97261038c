# A change of class moved nothing (drains-12, drains-14)

**Found by** an independent tester (a model), on real processes.

**Symptom.** `volume set-class` moved no extent of a sparse volume to disks below its extent size, and none at all beside a lost block of another volume.

**Cause.** The selector searched for room for the whole extent size. It also excluded every disk that had a degraded extent.

**Fix.** An extent is proposed if a target has room for one block, and its move then queries the size. A failed class move no longer delays leveling.
Only the degraded extent is excluded, unless its disk has more than the 256 that a heartbeat lists.

**Test.** `DiskClassTest.SelectsExtentsWhoseExtentSizeExceeds*` and `DegradedExtentStopsNoOtherExtentOfItsDisks`. Both scripts passed with the fix, and were removed.

**Cost.** Extents that fit only because they are sparse start at 16 per volume and half second.
