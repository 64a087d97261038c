# After a transfer that does not fit, no revert fits either

**Found by** an independent tester, on real processes. Both cases are regressions of the first fix of [backup-5](0.4-backup-5-full-secondary.md).

**Symptom.** A source was rewritten, its pull filled the secondary, and `mirror promote --force` then failed for good. A `volume revert` that got `ENOSPC` could not return to its `before-revert` snapshot.

**Cause.** After `no_space`, the transfer trimmed all changes since its base. A revert copies the snapshot's data into each changed block. It overwrites a written block in place, but needs new space for a trimmed one.
The trims covered more blocks than had ever fitted: those of each attempt, and in a revert also those that it had not written.

**Fix.** A transfer frees only the blocks that its source has as zeros, which it would have freed in the end anyway.

**What remains.** A pull that zeroes much of the last snapshot's data and also fills the cluster by overwriting other data of it leaves too little space for the revert, as in release 0.4. Only a revert that drops a layer would avoid that.
`zeroing_pull_blocks_promotion.py` shows it with 80 MiB on disks of 128 MiB, of which the source zeroes a quarter.

**Test.** `test_revert_that_does_not_fit_can_be_undone`. The tester's scripts for both cases pass.
