# A secondary that a pull had filled could not be promoted (backup-5, backup-12, backup-15)

**Found by** an independent tester (a model), on real processes of release 0.4.

**Symptom.** Every `promote --force` failed with a full disk, although the result needed 24 of 56 MiB. After a crash in a first pull, the next one counted 179 GiB of undecided holes as data.

**Cause.** The copy works in the order of offsets, and stopped before the zeroings that would have freed space. Without a base, it did not wait until the target was settled.

**Fix.** After `no_space`, `copy_changes` reads the source where the target has earlier changes, zeroes those blocks that are zeros there, and tries once more. It always waits for the settling.
Zeroing the source's holes first was rejected: it needs the allocation of the whole snapshot in every revert.

**A first fix failed.** It trimmed all of the target's changes, and [made reverts need new space](0.4-ttools-3-4-failed-transfer-trims-changes.md).

**Test.** `test_secondary_that_a_pull_has_filled_is_promoted`, with and without its source. The wait has no test in the project.

**Cost.** A pull that does not fit reads what it has written three times in each attempt.
