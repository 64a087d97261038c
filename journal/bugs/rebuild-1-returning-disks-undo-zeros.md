# Returning disks undid zeros after an accepted loss

**Found by** an independent tester (a model) of the fixes of map recovery.

**How it showed.** After `--allow-incomplete` and `accept-loss`, the failed disks returned. The next
reconciliation gave 16 to 28 of 256 zeroed blocks their former data. Release 0.2 did not.

**Cause.** The fix that keeps the copies of late disks also kept and merged these. Zeroing a hole leaves no
version that could outrank them.

**Fix.** The accepted entry has an origin that marks the loss. Copies of earlier histories are freed, as they
are if the map was never lost, and a further rebuild does not merge them.

**Test.** `AcceptedLossTest.ReturningDisksDoNotReplaceZeros` in tests/simulation/incomplete_map_test.cc.
Without the fix, it fails.

**Cost and limits.** An accepted loss is final. A copy without a stored entry is still merged.
