# Space in a rack outage, and rebalancing beside unsteady disks

An independent tester (a model) found the first three faults on release 0.3.

## The repair of an offline rack caused `ENOSPC`

With four racks at 70%, the repair filled the other three to 90%. New blocks failed until 13 s after the rack's return, and for as long as rebalancing was paused or interrupted.

| Option | Result |
|---|---|
| No repair of an offline rack | Rejected: a rack that never returns would need an operator. |
| Every offline disk is repaired only up to the limit of planned moves | Rejected: a single dead server is probably lost, and the reserve exists for it. |
| **Only a rack with most disks offline, on two servers or more** | Chosen. It reuses `early_repair`. |

That leaves clients 1.5% of each disk, so the leader also makes room on any disk above the limit of planned moves. Such moves wait until every queued repair and drain has been
offered space, because they take space that those need, and free none below that limit. Measured with the tester's script, one run each: no error in or after the outage, also while evacuation is paused.

## One pausing disk stopped all rebalancing

Each change of any disk's state cancelled every rebalancing move, and started a pause of 15 s. Both now apply only to the disk that changed.
Measured: added disks reached 36 to 38% in 60 s beside a disk that pauses every 12 s, against 0% before.

## The requested capacity did not suffice

Each blocked copy was charged to its own rack. But with four racks or more, a copy can take the new disk of another rack, whose own copies may be barred from the first.

| Option | Result |
|---|---|
| Prefer a copy's own rack | Fails if the disks are added one by one. |
| Add slack, and let rebalancing exchange extents | Rebalancing stops at a gap of 5% or two extents, and spreads the free space in pieces below one extent. |
| **Ask for so much that no order of moves can block a copy** | Chosen. It asks for n / (n − 2) times the blocked data in n racks: 1.07 times for 30 racks, and up to 3 times for three of four. |

The sizes are also rounded up to what `evac disk add` accepts.

## Moves beside a firewall

- `check_scheduling` seed 747: a move kept a firewalled target for ever. Its entry had an evicted disk and a shared rack, like that of a client which has left an unreachable rack,
  and such a write set was kept unconditionally. Seeds 430 and 830 had failed with the same symptom, but no longer did before the fix, so their cause is presumed.
- A returned member that could not fetch its missed writes kept its extent at two copies. After 10 s of such failures, the move evicts it. Relaying blocks through a controller was
  rejected, because that would put bulk data on the controllers.
