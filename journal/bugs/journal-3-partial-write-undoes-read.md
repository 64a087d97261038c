# A partial write reverted bytes that a read had returned

**Found by** the project's simulation, whose checker exempted it; an independent tester (a model) who recorded
histories showed it on real processes.

**Symptom.** A 512-byte write of the new owner reverted the rest of the block to older data.

**Cause.** Its base was not decided: a reader could spread the former writer's last write after the base had been
read.

**Fix.** The base is final or decided by a [ballot](journal-1-takeover-read-inversion.md), and never a provisional
read. The simulation's exemption is removed.

**Test.** `TakeoverRaceTest` with a partial write.

**Cost.** That of a ballot.

## The writer's own failed write

**Cause.** A writer kept the contents of 256 failed writes. Beyond that, it searched the members for the base, and
missed a write that was still in flight or only on a silent member.

**Fix.** It keeps 4,096 if their requests are unanswered. Without the contents, the partial write fails unless the
search finds the failed version, or all members answer and no request is in flight. Refusing from 256 on would have
failed the retries after an ordinary outage. Taking a new generation instead was not tried.

**Test.** `PartialWriteTest`: `IncludesUnansweredWriteAfter256OtherFailedWrites` and
`FailsUntilAnUnansweredWriteWithoutKeptContentsHasArrived`.

**Cost.** Up to 256 MiB instead of 16 MiB for each writer. Beyond that, a partial write to such a block can get `EIO`
until the block is overwritten, its extent moves, or the volume is closed cleanly.
