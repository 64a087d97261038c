# A record of a refusal excused a rolled-back disk from an acknowledged write

**Found by** an independent tester (a model) of durability. The first fix of engine-8 caused it, and no release has it.

**Symptom.** Two full disks refused a write, acknowledged its retry, and were rolled back to between the two.
They became verified without the block, and after a drain of the third disk it read as zeros.

**Cause.** A replica stored the highest version that it had refused, and took that as proof that it had never
held the version. Retries, write-backs and copies all store such versions later. Nothing that a disk stores can
tell a restart from a rollback.

**Fix.** The record is gone. A restarted replica copies its missing blocks into the reserve. If they do not fit,
it stays unverified, and answers as verified only for the other blocks.

**Failed attempt.** Storing the versions as lost blocks: those are charged as space, so they did not fit either.

**Test.** `RetriedWriteTest.SurvivesRollbackToItsRefusalAndDrainOfItsLastCopy`, within and beyond the reserve.

**Cost.** After a restart, refused writes can take the reserve for repairs, as in 0.2. Beyond the reserve, the
replica does not count toward `min_copies` until space is freed. With two such replicas, reads, trims and hole
queries that include a refused block wait as long.
