# Three regressions of fixes, and a gap in one (tfix3-1 to -4)

**Found by** an independent tester of those fixes, on real processes. Each repeated, and passed without its trigger.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a write got `EIO` in a full cluster, reads of its block stalled for 19 s. | A snapshot retained the former contents, so the [undo](0.4-tcore-2-undone-write-is-read.md) needed space and failed. The holders went on withholding the write. | Such an undo does not start. A release after any failed undo was rejected, because part of it can be stored, and a reader would then see the contents go back. | `FullReplicaTest.WriteOverRetainedContentsIsNotWithheldForAnUndo` |
| A late lock of a thin volume never reached the secondary. | The holes beyond the last snapshot's size counted as data, three times. | They are subtracted. | `PullPlanTest.HolesBeyondTheLaterSnapshotNeedNoSpace` |
| One flagged hard disk sent a deleted volume to the SSDs, whose volumes then got `ENOSPC`. | A volume in the trash left its class as soon as that class lacked a target. | It leaves only when all disks of its class are flagged. It can still fill the other class then, up to the limit of planned moves. | `DiskClassTest.OnlyVolumeInTheTrashLeavesAClassThatIsRetired`, which now expects the extent to stay beside two unflagged disks |
| In a pause, writes and trims filled the indexes of an extent, and a write got `EIO`. | A paused move of another extent kept the volume unsettled after a crash, so no extent got a floor. The move was cancelled only for the index of one of its own members. | While any disk's index fills, the open moves of unsettled volumes count as awaited. A search for that disk's volumes would cost a scan for each move. | `DisjointPausedMoveTest` |

The first stall also showed without a snapshot if the full member ran release 0.4 (4 of 4 runs). Why that undo failed was not traced. [Ballots have replaced the withholding](0.4-tcore-2-undone-write-is-read.md#an-interrupted-undo)
and its test. In one run of each build, the read then took under 0.1 s instead of 20.0.
