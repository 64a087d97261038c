# Queued trims of a shared volume fill a small index (blocks-4)

- **Found by** an independent tester (a model) of the fix of audit-1, which caused it.
- **Symptom.** With 512 or more trims of 4 MiB in flight on an empty striped volume, and disks of 128 MiB, 3 to 12 of 8,192 got `EIO` or `ENOSPC` in 3 of 4 runs.
- **Cause.** Each part of such a trim has at most 16 holes, so it stores records. All trims in flight have seen an index that was not yet filling.
- **Fix.** None was tried. The fix of audit-1 stays, because that bug lost data. The queue bounds the excess, so by reading only very small disks are affected.
- **Test.** `queued_shared_trims_fill_index.py` is expected to fail.

**Later fixed** by [reserved versions](../reserved-versions.md).
