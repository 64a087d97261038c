# The leases of refused writes kept space from other volumes (drains-9)

**Found by** an independent tester (a model), on real processes.

**Symptom.** One client kept sending writes that a full disk refused. A volume whose disks all had 17 MiB of room got `ENOSPC` for 4 to 8 of its 8 writes.

**Cause.** The leases that the other members had granted lasted for 2 s, and a write gives up after 0.6 s.

**Fix.** After a refusal, the client waits up to 100 ms for the other answers, and releases those leases. Asking the refusing member first was rejected by reasoning: the first attempt of each write would still leave its leases.

**Test.** `FullReplicaTest.RefusedWriteReleasesTheLeasesOfTheOtherMembers`.

**Cost.** One round trip in each refused attempt, and a tagged field. A server of 0.4 takes a release for a renewal.
