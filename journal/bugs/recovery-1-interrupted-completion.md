# An interrupted completion dropped volumes (recovery-1, control-3)

Found by an independent tester (a model) of backup, restore and upgrade, and by one of the control plane.

## Symptom

The second `map reconcile` conflicted with a move or was interrupted. It exited 0 without the returned
volumes. Their entries later crashed every controller at each start.

## Cause

Entries were committed before the volume's record, and a repetition skipped every volume whose entries
existed. The check for lost extents dereferenced the missing volume.

## Fix

The completion compares the volumes' records with the disks, whatever entries exist. Entries without a
volume raise `map_incomplete`, which fails `fsck`, and are tolerated everywhere. Entries are committed
on the condition that the volume's record is unchanged, and a volume takes its name in the same way as a
creation.

## Test

`LateDiskTest.RepeatedCompletionAddsTheVolumeOfAnInterruptedOne`,
`LateDiskTest.ControllersSurviveTheLossOfAnExtentWithoutVolume`.

## Cost and limits

If all disks of the volume are destroyed between the interruption and the repetition, the entries remain
until the map is rebuilt.

## Rejected

Committing the record first in the state `creating`: the leader would abandon and purge it.
