# A disk that was rolled back across two rebuilds made an intact volume return errors

**Found by** an independent tester (a model) of restarts and rollbacks.

**How it showed.** One server was rolled back to an image from before two complete rebuilds. `evac status` advised `map reconcile`,
which reported two histories. 32 to 96 of 128 blocks then returned `EIO`, although each had three current copies.

**Cause.** A rebuild without missing disks dropped the origins of earlier histories, so nothing proved the old copies outdated.

**Fix.** Every rebuild keeps all origins.

**Test.** `DiskThatIsRolledBackAcrossTwoRebuildsFreesItsFormerExtent` in tests/simulation/incomplete_map_test.cc fails without the fix.

**Cost.** Each rebuild adds an epoch and its holders to every entry; not measured.
