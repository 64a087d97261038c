# A rebuild undid a fence and a restore (recovery-18, journal-13)

Found by an independent tester (a model) of backup, restore and upgrade.

## Symptom

The only present member of a volume had been down during `volume fence` and `volume restore`. Both were
undone for good, although the other members returned.

## Cause

A returning disk's later record was overwritten with the rebuilt one.

## Fix

Partial. A rebuilt record notes the copy that it came from. A returning disk keeps a later copy with
another name, trash state or fences, which raises `map_unknown_extents`, and the next `map reconcile`
merges it.

## Test

`LateDiskTest.FenceAndRestoreThatOnlyAbsentDisksRecordAreTakenIn`.

## Cost and limits

Still open: the change is undone until such a disk returns, and for good if no disk stored it. Closing
that needs commands that return only once three servers have stored the record, also on disks that are
not members.
