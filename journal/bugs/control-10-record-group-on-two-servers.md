# Two servers held a whole group of disk records

Found by an independent tester (a model) of the control plane.

## Symptom

With 136 disks added to eight servers in turn, a rebuild without two servers never proceeded, or lost
drains, scores and removals.

## Cause

A disk's group was its id modulo the number of groups, which has the same period as the servers.

## Fix

In format 3, each run of ids is rotated by a hash, so groups keep their sizes and follow no period.

## Test

`DiskGroupingTest.EachGroupSpansThreeServersThatReceiveDisksInTurn`.

## Cost and limits

Disks exchange their records once at the switch. If two servers have nearly all disks, a group can still
lie on them.
