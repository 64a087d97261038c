# A rollback to a membership from before the upgrade revived a discarded write

**Found by** a developer (a model), as the remainder of [an earlier fix](union-rule-after-takeover.md). A scripted simulation then
showed it; it was not run on real processes.

**How it showed.** A disk left an extent and rejoined it in format 2. After `evac upgrade finish`, it was rolled back to its former
membership, without a stored entry, while a second member lost power. Reads returned a write that a takeover had discarded.

**Cause.** Such a join has no map revision, so nothing told the former membership from the present one.

**Fix.** A disk that starts in format 3 with records of an earlier format, and with data but no entry of such an extent, counts as
salvaged. The other members then decide on its fenced versions.

A salvaged replica with a version floor kept a disproved block, and its peers saw that block as zeros at the floor, which can exceed
the acknowledged version. They now see version 0, and the replica reverts to their highest version.

**Rejected on paper.** Dropping the extent, as a disk does that knows of its former membership: after a power loss in the moment
of the upgrade, all three members could do that.

**Test.** `RejoinBeforeUpgradeTest` in tests/simulation/discarded_write_test.cc fails without the fix, with and without a floor.

**Cost and limits.** A disk with a full record space that misses the upgrade counts as salvaged until it has synchronized. Format 1
records no joins at all.
