# A wrong backup was written or restored (recovery-21)

Found by an independent tester (a model) of backup, restore and upgrade.

## Symptom

The backup of a rolled-back map overwrote a newer one. The backup of another cluster stopped a healthy
cluster that had no volume yet.

## Cause

`map backup` did not wait for the servers to confirm the map, and `map restore` compared cluster ids
only with waiting disks.

## Fix

A backup needs a confirmed map, and a restore also compares with the registered disks.

## Test

`RollbackTest.UnconfirmedMapGivesNoBackup`, `RollbackTest.ClusterWithoutVolumesRefusesAForeignBackup`.

## Cost and limits

Controllers that start while the servers are stopped give no backup.
