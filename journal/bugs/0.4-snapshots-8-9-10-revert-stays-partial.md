# A refused or failed revert left an intact volume partial (snapshots-8, snapshots-9, snapshots-10)

**Found by** an independent tester (a model) of snapshots.

| Id | Symptom | Cause |
|---|---|---|
| snapshots-8 | A group's revert was refused for a damaged snapshot of its second volume, but had made the first one partial. | The check was in the loop that begins the transfers. |
| snapshots-9 | After the advised `volume fence`, a revert from the owner's host failed as fenced, and left the volume partial. | The fence of a host also applied to its later transfer. |
| snapshots-10 | In a full cluster, a revert that would free space got `ENOSPC` in every attempt. | It wrote in the order of the offsets, and never reached the blocks that it would free. |

**Fix.** These had no change of their own. Their scripts stopped failing with the fixes of [reverts](0.4-archive-4-newest-snapshot-has-given-up-data.md),
[fences](0.4-backup-6-fence-stops-failback.md) and [full secondaries](0.4-backup-5-full-secondary.md), which share the transfer's code.

**Tests.** The three scripts in `tests/known_bugs/fixed_bugs.txt`, which fail with release 0.4.
