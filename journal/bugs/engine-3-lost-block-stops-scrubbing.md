# One lost block stopped all scrubbing of its disks

**Found by** an independent tester (a model) of the disk engine.

**Symptom.** With one block corrupt on all copies, no pass ended in eight periods, and single bit flips
destroyed a block of another volume.

**Cause.** The repair fetched that block twice a second. Each fetch counted as a copy, and the scrubber
waited without bound for 2 s without one.

**Fix.** A fetch that returns no block is no copy, and copies delay a batch by at most 10 s.

**Test.** `ScrubFaultTest.RepairsOtherBlocksBesideBlockWithoutIntactCopy`, which fails without the fix.

**Cost.** During a long drain a disk also scrubs one batch, of 1 to 8 MiB, at most every 10 s.
