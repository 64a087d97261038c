# A moderately slow disk stalled writes

- **Found by** an independent tester (a model) of drains and repairs.
- **Symptom.** Beside a disk that was 3 to 7 times slower, writes stalled for 13 to 27 s.
- **Cause.** The service time excludes queueing, so the disk was saturated without being an outlier.
- **Fix.** The [same rule as for write errors](evacuation-9-write-errors-stall-writes.md). Counting queueing as
  service time was rejected: all three disks of a busy extent would be slow.
- **Test.** `SaturatedDiskTest.DelaysWritesOnlyBriefly`. In one run of the tester's load, the longest stall was 2.3
  s.
- **Cost.** Each extent that leaves the disk is copied whole.
