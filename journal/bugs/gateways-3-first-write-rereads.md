# The first write after a gateway restart queried every block that had been read

- **Found by** an independent tester (a model) of the fixes to the order of writes.
- **Symptom.** After reading 1 GiB from hard disks, the write took 9 s instead of 0.05 s.
- **Cause.** The [comparison of reads](fencing-2-delayed-write-changes-read.md) had no bound.
- **Failed attempt.** Comparing only the first 1,024 blocks took 1.2 s, and missed a delayed write to a later one.
- **Fix.** The [read log](gateways-4-delayed-write-escapes-comparison.md) is compared with one table for each extent.
- **Test.** `GatewayChangeTest.FirstWriteDoesNotQueryAllThatWasRead`.
