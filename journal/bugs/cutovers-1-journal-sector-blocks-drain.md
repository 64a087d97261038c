# A bad sector in a journal blocked a drain

**Found by** an independent tester (a model) of cutovers. It is a regression of the [journal's read-back](journal-read-back.md).

**Symptom.** The only target of a drain had one bad sector in its journal, and every attempt of the move stalled it again.

**Cause.** The read of that sector stalls the disk, so the controller changes the write set. That cancelled the read-back before it
had recorded anything. It also repaired nothing, and concurrent moves each read the sector.

**Fix.** The store owns the read of a chunk, so it outlives its caller. Concurrent read-backs share it, and it rewrites a damaged
copy from the other one.

**Tests.** `OnlyTargetTest` and `JournalTest.ConcurrentReadBacksShareTheirReadsAndRepairADamagedCopy` fail without the fix. The
tester's script was lost. In a new one, on real processes, the drain of one extent took 76 and 72 s before, and 16 s twice after the fix.

**Cost.** No format changes. The sector is still read twice, in the chunk and alone, and counts as two read errors.
