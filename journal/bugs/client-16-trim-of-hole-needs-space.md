# A partial trim of a hole failed with ENOSPC (client-16)

- **Found by** an independent tester (a model) of the client library.
- **Symptom.** In a full cluster, a write to a hole failed, and the block read as zeros. A trim of its first 4 KiB then
  failed with `EVAC_NO_SPACE`.
- **Cause.** A failed write can still take effect, so it was the base of the next partial write. That made the trim a
  write of a data block.
- **Fix.** A write that a full replica refuses waits for the other answers. If every request has been answered, and all
  members still have a hole, the failed write cannot take effect, and the base is zeros.
- **Left.** If a replica with space has stored the failed write, a read can still return it, so the block is no hole.
  Its partial trim needs space, and its whole trim none.
- **Tests.** `FullReplicaTest.PartialTrimNeedsNoSpaceAfterWriteThatNoReplicaStored` fails without the fix.
  `PartialTrimKeepsFailedWriteThatAReplicaStored` covers the other case.
- **Cost.** One more round trip for a partial write after `ENOSPC`. A write that one replica refuses for space waits once
  for a silent one, for up to 1 s. Not measured. No format changes.
