# Purged volumes returned (recovery-6, recovery-19)

Found by an independent tester (a model) of backup, restore and upgrade.

## Symptom

A rebuild revived a volume from one stale holder, after a later purge had used the same key. A
completion revived a volume that was purged while it read the inventories.

## Cause

Each of the 256 purge keys held only the last purge, and the completion judged old inventories against a
newer map.

## Fix

A purge key also lists all its purged ids as ranges. The completion skips volumes that this history has
purged.

## Test

`LateDiskTest.PurgedVolumeStaysPurgedAfterALaterPurgeWithTheSameKey`,
`LateDiskTest.CompletionDoesNotReviveAVolumeThatIsPurgedMeanwhile`.

## Cost and limits

A purge key grows by one range for each live volume between purged ones. Purges by version 0.2 are not
listed.

## Rejected

One key for each purge: the disks' record space is bounded.
