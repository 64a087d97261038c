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

**Still open:** a writer keeps the contents of 256 failed writes. Beyond that, it searches the members for the base,
and can miss its own failed write if that is still in flight or only on a silent member outside the write set. A
concurrent reader can then see it once. Ballots do not apply, because the generation is not fenced. The untried fix is
that the writer waits until it is idle and takes a new generation before such a partial write. Refusing the write
instead would fail the retries of a virtual machine that was paused by `ENOSPC`.
