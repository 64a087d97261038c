# A full target made overwrites fail

- **Found by** an independent tester (a model) of drains and repairs.
- **Symptom.** In a full cluster, overwrites got ENOSPC after a pause of a drain, or beside a slow disk.
- **Cause.** An overwrite needs space on a new member, and a full one could be replaced only by a disk with room.
- **Fix.** Without such a disk, the write set returns to `current` if all its members are readable.
- **Test.** `InterruptedMoveTest.FullTargetFailsNoOverwrite`.
- **Cost.** Writes then wait for a slow member, and the target's partial copy is discarded.
