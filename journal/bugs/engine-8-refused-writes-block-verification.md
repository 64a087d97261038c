# Refused writes blocked verification and repair (engine-8, media-6)

**Found by** independent testers (models) of the disk engine and of faulty media.

**Symptom.** After ENOSPC and a restart of all servers, 848 of 896 acknowledged blocks were unreadable.
Without a restart, a dead disk was not repaired onto its replacement.

**Cause.** A refused write stays on the replica that had room. The full ones had to copy it to complete a
synchronization, and failed for ever.

**Fix.** A member of `current` leaves a hole unfilled if the block does not fit and each copy set has a
verified member that lacks it. A restarted member answers as verified for the blocks that it does not lack.
(At first a stored record of its refusals excused it, which lost data; see durability-1.)
New members copy as before, so a visible version stays visible.

**Rejected on paper.**

| Option | Flaw |
|---|---|
| Omit whatever two members lack | Two full disks that were rolled back would lose acknowledged writes |
| Store the version without data | A refused write would leave its block with one copy and `health` critical |
| One record for each volume | It would excuse a rolled-back disk from an extent that moved to it later |

**Tests.** `FullReplicaTest.ServesAcknowledgedBlocksAfterAllServersRestart` and
`RepairsFailedDiskBesideFullMember`; both fail without the fix. The rule is not in the Spin model.

**A regression.** At first no refused write could take the repair reserve. One that two members held, and reads
returned, then kept two copies and failed `fsck`, in 4 of 18 runs of a capacity test. Such a version may take the
reserve again; `CheckCompletesARefusedWriteThatAMajorityHolds` shows it.

**Restarts with continuity.** A replica that [proves that it has lost nothing](copies-3-restart-beside-dead-server.md) is verified
without the refused writes. `ContinuousFullReplicaTest` fails without that.

**Cost.** See durability-1. All 896 acknowledged blocks are readable after a power loss, but `min_copies` is 1 while
the refused writes exceed the reserve. `test_restart_after_refusals.py` expects that failure.

**Why that stays open.** A [full replica is replaced](merging-4-added-disks-do-not-unblock.md) once other disks have space.
Until then, the three disks are in the state of two rollbacks after an acknowledged write, which has one copy. So
`min_copies` 1 is the only safe report, and the block can be neither dropped nor read as zeros. The refused write would have to be
gone before the restart, and none of these was built:

| Option | Flaw |
|---|---|
| The writer overwrites it with zeros | A read can have returned it, or can be writing it back |
| The replica that stored it reverts it | Each refused write becomes a rollback of the one disk that has space, which is then unverified |
| The writer asks the full member first | Bounds the refused writes by the queue depth, which still exceeds the reserve of a small disk |
