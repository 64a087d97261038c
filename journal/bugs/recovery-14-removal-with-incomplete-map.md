# An incomplete map allowed the removal of the only copies

Found by an independent tester (a model) of backup, restore and upgrade.

## Symptom

`disk wait` reported 100% and `disk remove` succeeded for flagged disks that the rebuild had missed.
They were refused when they returned.

## Cause

The entries of an incomplete map do not name the missing disks, so these looked empty.

## Fix

The rebuild marks the missing disks, until a reconciliation has read them. One predicate,
`may_hold_unrecorded_copies`, blocks the removal, the event `drained`, `disk wait` and `--safe-to-pull`.

## Test

`LateDiskTest.DiskThatTheRebuildMissedIsRemovableOnlyOnceFailed`.

## Cost and limits

No offline or failed disk can be removed while any extent is unconfirmed.

## Rejected

Checking only for unconfirmed extents: a volume that lies wholly on the missing disks has none.
