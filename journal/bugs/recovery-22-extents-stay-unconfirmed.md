# Extents stayed unconfirmed after every disk had returned

Found by an independent tester (a model) of backup, restore and upgrade.

## Symptom

After a crash during drains and an incomplete rebuild, 175 extents returned errors although all disks
were back.

## Cause

The completion always required two witnesses of `next`, but the targets had not stored the entry.

## Fix

An extent is also confirmed if all absent disks, including those that the map lists as empty, are in at
most two servers. Disks keep unconfirmed extents and cannot be removed meanwhile, so one copy of each
write is then present.

## Test

`LateDiskTest.OneReturningHolderConfirmsAnExtentWhileTwoServersAreAbsent`.

## Cost and limits

None known.
