# Blocks that no replica can read

## Problem

A synchronization failed as long as one block had no readable copy at the floor. That had three
effects:

- One block that was corrupt on all copies blocked the drain of its extent for ever.
- With two failed disks, one corrupt block on the third kept all other blocks of the extent
  unavailable.
- Seed 26762 of `8c3ed1e`: an unacknowledged write was only on A, where it was corrupt. C restarted.
  The floor from the verified A and B was that write, so C could never become verified, and every
  read failed with "no replica has an intact copy", although B and C held the acknowledged version.

## Options for a block without a copy

| Option | Verdict |
|---|---|
| Skip the block | After two moves, two members have version 0 and reads return zeros. Spin finds it (`lost_keeps_version`). |
| Copy the corrupt bytes with their checksum | The source may deliver no bytes, and the target's scrubber would count checksum errors against a healthy disk |
| Store the version without a slot | Chosen. The journal has had this state for slot conflicts since format 1. |

The drain then frees the corrupt bytes, so a block is given up only when every member has answered
or is `failed`, its table shows the block as corrupt, and two more fetches have failed.

## The floor

The first version lowered the floor to the median of each copy set. With an unacknowledged write on
two disks, both corrupt, it would have replaced the intact acknowledged version on the third by a
lost block. A verified member that lacks a version proves that its set never saved it, so the floor
is now that member's version.

A read reports corruption only once all of `current` are verified. Before that, another answer can
still lower its floor, so it retries.

## A fault of the whole disk

The first version marked a block as corrupt after any persistent read error. In the simulation, a sole
survivor whose reads failed for 30 s was flagged and drained within that time: the targets stored lost
blocks and the cutover freed the only copy. Three draining members with such a fault did the same.

| Option | Verdict |
|---|---|
| Never release a member that has a corrupt copy | One bad sector blocks the drain for ever again |
| Wait some minutes before giving up | Only moves the limit |
| Mark a block only if the same wrong bytes return, or the superblock reads alike 8 times and one more attempt fails | Chosen. It needs no new message. |

## A transient fault of one sector

A sector that was unreadable for seconds on a disk that otherwise worked was still given up
(`KeepsUnreadableLastCopyForGracePeriod`). No number of reads tells a transient error from a permanent
one, so a drain that must end needs a timeout. The options differ in what waits for it; all but the
last were rejected on paper.

| Option | Verdict |
|---|---|
| Mark the block only after the timeout | It delays the usual repair from a peer, and a sole survivor's whole extent is unavailable meanwhile |
| Finish the drain, keep the slot, and send the block when it is readable | The disk would be reported as drained, and so be pulled, while it has the only copy. A restart would free the slot. |
| An operator confirms each loss | A new request, and drains no longer end unattended |
| Only a member outside the write set hides the mark from its peers until the timeout | Chosen. A lost block is reversible and a cutover is not, so only the cutover waits. A repair keeps the survivor and proceeds at once, unless that disk is also slow. |

The timeout is the grace period, which already says how long to wait for a disk. The cost is that
delay in the drain of a disk with a block that is really lost.

Two more changes were needed:

- Replicas with a lost block fail their synchronization during the wait. After a restart they would
  stay unverified, so a replica is now verified once it has all versions.
- The model completes a synchronization without data only if every member has answered. The code
  skipped that check if the replica already had the version. With all of `next` corrupt, the cutover
  freed an offline member with an intact copy (`KeepsOfflineMemberWhileAllOfWriteSetAreCorrupt`).

The first version scanned all recorded read errors for expired ones whenever a block failed. With
32,768 unreadable blocks, `TracksManyUnreadableBlocksUntilTheyAreRewritten` was stopped after 90 s.
With a scan each time their number has doubled, it takes 1.3 s (measured, one run each).

## Sectors that take 7 s to fail

In 0.1.2 one such sector was read 15 times and flagged its disk. The causes were separate: three
attempts for each read, one read for each client, new attempts at a block already marked, large
requests that crossed the slot, and at a start 32 attempts for each overlapping request.

The duration of a failure tells a bad sector from a random error, which needs its 32 attempts at an
error rate of 0.5. Returning a batch without the blocks of its failed request would save the second
read, but a synchronization would take the intact ones for unreadable. Checksum errors had the same
flaw: the repair attempts for one damaged block flagged all three disks within 30 s.
