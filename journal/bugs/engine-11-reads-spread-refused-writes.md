# Reads spread refused writes into the reserve, and then hung

**Found by** an independent tester (a model) of the disk engine.

**Symptom.** After ENOSPC, plain reads filled two disks from 87.5% to 90.4%, and then ran into `io_timeout`.

**Cause.** A read took the refused version from the replica that had room, and wrote it back with the space
class of repairs. When that failed, each retry chose the same version.

**Fix.** A write-back to a member of `current` has the clients' limit. Its refusal has the code of a fenced
write-back, on which released clients too ask all members and return the version at the floor. Only a
version that this read cannot avoid takes the reserve.

**Test.** `FullReplicaTest.ReadsSpreadNoRefusedWriteIntoReserve`, which fails without the fix.

**Cost.** A second round for such a read. While one of the two full members is away and the reserve of the
other is used up, a read of a refused block still waits, because the absent member may hold the write.
