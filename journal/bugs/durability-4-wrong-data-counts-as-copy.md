# A drive that returned only zeros counted as a copy

- **Found by** an independent tester (a model) of durability.
- **Symptom.** `min_copies` stayed 3 beside two such drives, a pause stopped their replacement, and `disk fail`
  refused them.
- **Cause.** A fault of the whole device marks no block as corrupt, and every read without an error counted as a
  success.
- **Fix.** After a block and all superblocks have read as wrong bytes, reads count as failures until a block or a
  superblock is valid. The disk then [stalls as for read errors](evacuation-2-failing-disk-counts-as-copy.md).
- **Test.** `DyingDiskTest.DiskThatReturnsOnlyZerosIsNoCopyUntilItRecovers`.
- **Cost.** None on a healthy disk. On an idle disk, only the scrubber notices the fault.
