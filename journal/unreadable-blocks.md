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

A sector that stays unreadable for seconds on a disk that otherwise works is still given up.
