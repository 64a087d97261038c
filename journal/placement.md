# Placement, batches and the order of moves

## Problem

Version 0.1.2 treated a firmware batch as a tie-break, and its rebalancer ignored batches. Drains,
repair and rebalancing each had their own rules for racks and space, and got stuck or did harm where
those disagreed. No benchmark let a storm's disks die.

All figures are **simulated** with `simulate_fleet`: 12,000 disks, ten batches, and the storm of
docs/operations/sizing.md. "0.1.2" is that program linked to the controller of commit 2503a2b, whose moves are
those of 896939c. The new controller ran as of 2cc0c15, or a few commits before it.

| Event | 0.1.2: extents lost; down to one copy | Now |
|---|---|---|
| Storm after growth by rebalancing | 0; 761 and 662 (two seeds, the first at 15 MB/s) | 0; 0 (ten seeds) |
| The same from the placement of 0.1.2 | | 0; 86 to 119 (ten seeds) |
| Storm after growth by new volumes, placement of 0.1.2 | 10; 1,619 | 0; 205 |
| The whole batch dies | 2,662; 77,907 | 0; 0 |
| One of two equal batches dies (counted from the placement) | 120,799; 1.9 million | 0; 1.8 million |
| Cost: MB/s per disk in a drain of 400 disks of one batch | 15.0 | 14.3 |
| Cost: extents on the fullest disk, mean 931 | 956 | 952 |

Order and preemption together thus gain a factor of 7 in extents with one copy, and the copy limits
remove the rest. The drain is 5% slower, probably because a tenth of the disks are no targets.

## Decisions

**One vector of violations.** A candidate set gets a count for each constraint, compared
lexicographically. Repair takes the least. A planned move is one swap that lowers its goal and raises
nothing more important. The old code kept the target of an open transition without checking it, which
is how a drain that interrupted rebalancing lost a rack; that target is now only the cheapest candidate.

**A budget of space for each pass.** Urgent extents that lacked space retried on their own timers, so
space that appeared in between went to whoever asked first. Claims by blocked extents on particular
disks were rejected, because an extent can use thousands. Instead, the space for planned moves only
shrinks until all blocked extents are queued again in order.

**At most twice the share for an empty disk.** The lowest fill level sent a whole volume to three new
disks. A factor of 1 + fill was rejected as too weak to correct random drift. A step at the candidates'
mean corrects it, and three new disks among 27 took 15 of 81 copies (measured on a local cluster).

**"Too few other disks" is a fixed third.** Falling back to suspect disks when the others are busy was
rejected: in a storm all disks are busy, so the rule would always yield.

**Suspicion is a Poisson test on incident times.** The old threshold was 52 of 1,200 disks, and
`disk remove` erased them. The new one is 17. Comparing with the other batches keeps the loss of a rack
from making all of them suspect.

**Sources are chosen again every 2 s.** With a source fixed at the start, a few disks ended with four
copies while most were idle. On 1,200 disks at 15 MB/s and `--speedup 1`:

| Drain | 0.1.2 | New placement, fixed source | Source chosen again |
|---|---|---|---|
| One disk of 1 TB | 2.39 min | 2.39 min | 1.69 min |
| 40 disks of 100 GB | 5.69 min | 6.06 min | 4.89 min |

The second drain runs at 13.9 MB/s per disk in its first 10 s, and at 14.0 until 90% are copied.

**A changed disk's extents are queued at once.** In a storm, rebuilds of the queues are seconds apart.
The gain was not measured alone: with it, critical priority, new sources, faster detection of hung
disks and 16.5 instead of 15 MB/s, one seed went from 160 to 113 extents with one copy.

## The property test

On the moves of 0.1.2, 177 of 600 seeds fail:

| Property | Seeds | First | The known fault of this kind |
|---|---|---|---|
| `moves_end` | 73 | 2 | A firewalled target |
| `planned_move_keeps_client_space` | 68 | 23 | A restart turns a drain into a repair |
| `planned_move_keeps_racks` | 3 | 73 | A drain interrupts rebalancing |
| `rebalancing_unblocks_moves` | 30 | 8 | Repair and rebalancer wait for each other |
| `space_goes_to_most_urgent` | 3 | 18 | Space is short in a storm |
| `drained_disk_is_last_target` | 5 | 2 | A server stops |
| `drain_finishes`, `repair_finishes`, `racks_are_restored` | 9, 15, 3 | 19, 40, 73 | |

It also found three faults in the new code. The rebalancer did not report its failures, and retried a
firewalled server forever. Urgent drains at repair priority were admitted into the reserve, hence
`keeps_reserve`. An open transition replaced a disk that had stalled 100 ms earlier, without the grace
period.

## Left open

- A hung disk is an incident only once it is flagged or failed.
- A firewalled server is noticed only when a move fails. Until then it receives new extents.
- Rebalancing restores a limit by single swaps, so it leaves an extent that would need two at once.
- At 99% full on 1,200 disks, 0.1.2 drained 23 TB before it blocked, and the new placement 3 TB. All
  disks are now equally above the limit of planned moves, whereas 0.1.2 had assigned some 10% more than
  the mean.

## Full members took turns

With two full members and one free server, a refused write replaced one member, then the other, and each
change copied the write into the reserve for repair. Measured on four servers in three racks: up to 17 epochs
for one write, and `fsck` failed in 5 of 36 runs. Checking first that both can be replaced still left 4 or 5
epochs in most runs, because it used outdated reports of the candidates. Evicting all full members in one
transition, or none, left the epoch at 1 in 33 of 36 runs, and `fsck` passed in all.
