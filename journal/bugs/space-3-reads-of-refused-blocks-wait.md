# Each read of a refused block through another gateway took 2 s (space-3)

**Found by** a developer (a model), who read all volumes back after a random load on a full cluster.

**Symptom.** The owner's host read its volume through a second gateway. Every request with a block whose write had got `ENOSPC`
took 2 s, and 256 MiB took over 30 s instead of 1 s.

**Cause.** Such a connection has the highest version completed before it reads. The members had no space for it, the replica reported
`unavailable`, and the client retried for 2 s before it made the read provisional.

**Fix.** The replica answers at once with a settlement that is not final, after which the client makes the same provisional read.

**Test.** `FullReplicaTest.OwnersOtherConnectionReadsRefusedBlocksWithoutDelay` fails without the fix.

**Cost.** Space that is freed within those 2 s no longer makes the read final. No format changes.
