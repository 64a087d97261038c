# A disk that was added again served nothing

- **Found by** an independent tester (a model) of the operator's commands.
- **Symptom.** After `disk add`, the disk was `active`, and answered every request with "has failed".
- **Cause.** The shard kept the dead disk open, and requests found it before the new one with the same id.
- **Fix.** A shard closes a dead disk when the map records its failure, and refuses to serve one disk twice.
  Controllers discard the last report of a failed disk that returns.
- **Test.** `ReturningDiskTest.DeadDiskIsServedAgainAtItsPath` and `CopyOfAServedDiskIsRefusedAtEveryPath`.
- **Cost.** None.
