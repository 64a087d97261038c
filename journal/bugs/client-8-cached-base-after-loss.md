# A cached base undid zeros after an accepted loss

**Found by** an independent tester (a model) of the library.

**Symptom.** After `accept-loss`, bytes that had been zeroed and read as zeros returned with the next partial write.

**Cause.** The writer keeps the results of four partial writes, assuming that only a newer writer can change them. An
accepted loss does too.

**Fix.** A cached base is valid only at the epoch at which it was written. Any request that sees the lost extent,
including the hole query of a zeroing, has learned the new epoch. Raising the generation in `accept-loss` was not
built: it would fence an owner whose other extents are intact.

**Test.** `SkippedHoleTest.PartialWriteAfterAnAcceptedLossKeepsAcknowledgedZeros`.

**Cost.** One more read for a stream of partial writes after each change of its extent's entry.
