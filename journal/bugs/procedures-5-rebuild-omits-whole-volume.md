# A rebuild omitted a volume that only three absent servers held

**Found by** an independent tester (a model) of the operator's procedures.

**How it showed.** Plain `map reconcile` exited 0 without the volume, health was `ok`, and after `disk fail`
its only copies were listed as safe to pull.

**Cause.** The command waited only for unconfirmed extents of known volumes, or if half of the disks were
missing. No check reported the missed disks.

**Fix.** Three missing servers always need `--allow-incomplete`. `map_incomplete` stays while missed disks of
three servers are neither reconciled nor removed; it fails `fsck` and `--safe-to-pull`.

**Test.** `RebuildWaitsForThreeServersThatCanHoldAWholeVolume`, `MapIsIncompleteUntilTheMissedDisksAreRemoved`
in tests/simulation/incomplete_map_test.cc. Without the fix, they fail.

**Cost and limits.** The command also waits for three servers that held nothing. With the flag it names the
disks, and exits 0 if no known volume is incomplete.
