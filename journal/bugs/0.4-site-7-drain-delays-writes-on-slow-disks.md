# A drain triples the write p99 of slow disks (site-7)

**Found by** a tester of release 0.3, on disks that take 40 ms more for each request. Release 0.4 had fixed the reads.

**Symptom.** A drain raised the simulated write p99 from 227 to 692 ms. With flash on ordinary disks, it was four times its limit in the first 10 s.

**Cause.** A new member logged no write until its copy had stored a block, which takes seconds. Those writes were direct.

**Fix.** A disk that logs commits the join at once. [The ratio](../latency-ratio.md) has the measurements. Disks that are too small for a ring of 96 frames still miss it.

**Tests.** `WriteLogTest.LogsFirstWriteOfNewMemberOnceItsJoinIsDurable`, `WriteLogTest.OperationBeforeLateReplayCancelsFramesOfExtentWithoutStoredBlock` and `LargeSlowDiskDrainTest.DrainKeepsTheLatencyRatio`.

**Cost.** One commit for the moves that start together on a disk, which saves the early flush of their first batches. An unwritten extent that has moved takes about 40 bytes of the index, up to a quarter of it.
