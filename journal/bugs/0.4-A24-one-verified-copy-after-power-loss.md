# One verified copy remained for a minute after a power loss (A24)

**Found by** four of 20 runs of the release check.

**Symptom.** After a power loss in a drain, with saturated hard disks, `min_copies` stayed at 1 for up to 67 s.

**Cause.** A verification had the priority of repairs unless a read waited for it. A disk also runs only 16 at once, and the restarted targets of a drain occupy those with whole extents.

**Fix.** A second task of each disk finds the replicas with fewer than two verified peers, and synchronizes them as last copies. [The measurements](../awaited-moves.md#verification).

**Test.** `SaturatedClusterTest.SecondCopy*` takes 4 simulated seconds with the fix, and 16 without it.

**Cost.** One round of table summaries for each unverified replica, at most 1,000 a second per disk.
