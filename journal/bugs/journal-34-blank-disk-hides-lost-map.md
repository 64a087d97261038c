# One blank disk hid a lost map

Found by an independent tester (a model) of the control plane.

## Symptom

After a map loss, the one running server had an old and a blank disk. `fsck` passed on the empty map.

## Cause

The map counted as lost only if most disks belonged to another cluster.

## Fix

Half of the disks suffice.

## Test

`RollbackTest.OneBlankDiskBesideOneOldDiskDoesNotHideALostMap`.

## Cost and limits

While most running disks are blank, the cluster looks like a new one with reused drives, and shows only
`map_foreign_disks`.
