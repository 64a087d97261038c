# A write waited for the copy of its extent off two full disks (drains-10)

**Found by** an independent tester (a model), on real processes.

**Symptom.** Two disks of an extent of 4 GiB were full, and empty ones had been added. A write of a new block timed out after 30 s.

**Cause.** The transition replaced both members, but a write needs two of `current` until the cutover.

**Fix.** Members that leave together store the extent's writes in their reserve for repairs, as new members do. The cutover frees that space.
Returning `ENOSPC` was rejected by reasoning: the cluster has room, and qemu would pause its guest.

**Test.** `FullReplicaTest.WriteIsAcknowledgedWhileItsExtentLeavesTwoFullDisks`.

**Cost.** The reserve is smaller during that move, and stays so if the move is cancelled. If the writes during the copy exceed it, they wait for the cutover as before.
