# A reconciliation could not finish (recovery-10, recovery-11)

Found by an independent tester (a model) of backup, restore and upgrade.

## Symptom

`map reconcile` waited for ever for two servers that held half of the disks. A removed disk of version
0.1 that was still in its slot made it demand a backup, or revived a deleted volume.

## Cause

The wait counted disks instead of servers, and the rebuild used the inventory of a disk that all others
record as removed.

## Fix

The count of disks applies only if three servers are missing. The rebuild ignores a disk without records
that is recorded as removed, or as failed and empty.

## Test

`UnevenServerTest.RebuildProceedsWithoutTwoServersThatHoldHalfOfTheDisks`,
`LateDiskTest.RemovedDiskWithoutRecordsTakesNoPartInARebuild`.

## Cost and limits

The inventories are read twice if such a disk is present.
