# `fsck` and `volume extents` omitted extents that cannot be read

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `fsck` reported three copies and no error while all copies were salvaged. `volume extents` ended at the
first unconfirmed extent and exited with 0.

**Cause.** `fsck` ignored that a table was salvaged. The listing took a short lookup for the end of the volume.

**Fix.** An unconfirmed salvaged copy is an error and does not count. The listing marks an unconfirmed extent and
continues. `fsck` no longer calls the kept copies of such an extent unrecorded.

**Test.** `test_blocks_are_salvaged_when_journals_are_destroyed` and
`test_extent_on_missing_disks_returns_errors_until_they_return`.

**Cost.** None.
