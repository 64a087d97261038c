# A volume without a record was served in the wrong order (recovery-15, journal-14, control-4)

Found by an independent tester (a model) of backup, restore and upgrade, and by one of the control plane.

## Symptom

With full record space, a striped volume became `recovered-ID`, and 12 of 16 blocks returned other
blocks, despite a current backup. Disks that returned with the real record were refused.

## Cause

The backup was used only for disks of format 1. The invented record assumed no stripes, and its zero
creation id counted as another volume.

## Fix

The backup supplies the record of every volume that has extents and none. An invented record is marked:
the volume cannot be opened and its extents stay unconfirmed, a returning disk keeps the real record,
and the completion restores it.

## Test

`UnrecordedVolumeTest.TakesItsRecordFromABackup`,
`UnrecordedVolumeTest.IsNotServedUntilADiskReturnsWithItsRecord`.

## Cost and limits

An unstriped volume without a record now needs `volume accept-loss`, which serves any such volume in the
order of its extents.
