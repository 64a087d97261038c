# The first write after a gateway restart queried every block that had been read

- **Found by** an independent tester (a model) of the fixes to the order of writes.
- **Symptom.** After reading 1 GiB from hard disks, the write took 9 s instead of 0.05 s.
- **Cause.** The [comparison of reads](fencing-2-delayed-write-changes-read.md) had no bound.
- **Fix.** It covers the first 1,024 blocks. A delayed write of a closed connection can change a later one
  unnoticed, which is a known issue. Comparing the tables of whole extents would end that, and was not tried.
- **Open.** The write takes 1.2 s, which still fails the tester's script.
- **Test.** `GatewayChangeTest.FirstWriteDoesNotQueryAllThatWasRead`.
