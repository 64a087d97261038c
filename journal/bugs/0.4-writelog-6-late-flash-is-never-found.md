# A server stopped looking for its missing flash device (writelog-6)

**Found by** an independent tester (a model) of the write log.

**Symptom.** With data disks that opened 40 s late, a flash device that returned to its path was not found, and `accept-salvage` asked for `--force`.

**Cause.** The search ended for good after 60 s unless a disk had already opened without the ring.

**Fix.** The search no longer depends on that moment. Each path is checked every second while its disk is closed and another disk waits for its ring or misses it.
That includes a host that died after it had opened.

**Test.** `LateRingTest`.

**Cost.** One timer for each path. A device that dies at each scan is opened again until its disks are verified.
