# After a transfer that does not fit, no revert fits either

**Found by** an independent tester, on real processes. Both cases are regressions of the first fix of [backup-5](0.4-backup-5-full-secondary.md).

**Symptom.** A source was rewritten, its pull filled the secondary, and `mirror promote --force` then failed for good. A `volume revert` that got `ENOSPC` could not return to its `before-revert` snapshot.

**Cause.** After `no_space`, the transfer trimmed all changes since its base. A revert copies the snapshot's data into each changed block. It overwrites a written block in place, but needs new space for a trimmed one.
The trims covered more blocks than had ever fitted: those of each attempt, and in a revert also those that it had not written.

**Fix.** A transfer frees only the blocks that its source has as zeros, which it would have freed in the end anyway.

**A second fix.** As in release 0.4, a pull that zeroed some of the last snapshot's data and then filled the cluster still left no space for the revert. A pull now writes the data of its whole group first, and zeroes afterwards.
That costs no space, because the base retains those blocks anyway. Blocks that a failed pull has written do free space, so they are zeroed earlier, but only if they are at least as many as the missing ones.
Deferring alone was not enough: the next snapshot's trims freed the blocks of the failed pull, and its data took their space.

**Cost.** A pull lists its runs of zeros in memory, at 24 bytes each. A pull that can free some blocks, but not enough, [reads the missing ones](0.4-final-tfixb-2-3-full-secondary-and-its-backups.md) once more.

**What remains.** Another volume can take the freed space: the next member of a group, which `zeroing_pull_blocks_promotion.py` shows, or any volume if the source is lost during the zeroing.
Freeing nothing before the whole group fits would need its members' plans in advance, and would leave the second case. Only a revert that drops a layer avoids both.

**Tests.** `test_revert_that_does_not_fit_can_be_undone`, `test_secondary_is_promoted_after_a_zeroing_pull_that_does_not_fit` and `test_group_is_promoted_after_a_pull_has_zeroed_one_volume_and_failed_at_the_next`.
