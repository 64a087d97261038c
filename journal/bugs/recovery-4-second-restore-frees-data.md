# A second restore of etcd freed live data

Found by an independent tester (a model) of backup, restore and upgrade.

## Symptom

etcd was restored from an early image, reconciled, and restored from a later image under running
controllers. 48 of 256 acknowledged blocks then read as zeros.

## Cause

The watch resumed at its revision in the other history, and the controllers published those old entries.
The disks dropped their replicas without comparing epochs.

## Fix

A resumed watch compares a digest of its last revision, which includes the commit's random id, within
the new stream. Independently, a disk frees data only for an entry that descends from the one that it
stores (`src/map/entry_lineage.cc`). It keeps any other copy unserved and reports it, and the controller
declares a rollback. A snapshot that omits an extent no longer frees it.

## Test

`WatchHistoryTest.ResumesOnlyAfterTheRevisionThatWasDelivered`,
`RollbackTest.DiskKeepsItsDataAgainstAnEntryOfALowerEpoch`.

## Cost and limits

A watch that breaks before its first revision reloads the map.

## Rejected

Reading the cluster key before the watch reconnects: etcd can be replaced between the read and the new
stream.
