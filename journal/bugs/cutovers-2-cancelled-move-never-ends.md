# A cancelled move with a bad sector never ended

**Found by** an independent tester (a model) of cutovers. It is a regression of [moves-2](moves-2-cancellation-frees-last-copy.md).

**Symptom.** After `disk undrain`, an extent that was being written changed its write set every 2 to 3 s, and one member stayed stalled.

**Cause.** The cancellation's read-back reached a bad sector. A write evicted the stalled member, and the new epoch cancelled the read
before it had marked the block as corrupt. The next cancellation read the same sector.

**Fix.** The disk owns the read of a batch, so it completes after its job is cancelled.

**Test.** `BadSectorTest.CancelledMoveEndsAlthoughItsReadBackEvictsTheMember` fails without the fix. The tester's script was lost.
In a new one, on real processes, the move was still open after 100 s before the fix, and ended within 22 s after it.

**Cost.** A cancelled job still reads one batch of up to 15 MiB, and holds its buffers meanwhile (not measured).
