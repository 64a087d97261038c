# Moves that others wait for, and the verification of a second copy

## Open transitions

A sweep and a version floor need an extent without a transition. A pause left one open [without a bound](bugs/0.4-drains-4-5-paused-move-blocks-sweep-and-floor.md).
Only the last option was built.

| Option | Result |
|---|---|
| Cancel every move at a pause | A pause in each peak would discard up to four partial copies per disk. |
| Complete an awaited move | It copies a whole extent in the hours for which the operator has paused that, and the snapshot waits for the copy. |
| Sweep and raise floors during a transition | Both rules and their models assume one copy set. |
| Cancel only an awaited move | The flagged member fetches the writes that it has missed. |

Outside a pause, the scheduler used to restart an awaited move with a higher priority, and checked every running move for that at each rebuild of its queues.
Each poll of a copy now chooses the priority, which also covers the rebalancer's moves.

## Verification

A first simulation of [A24](bugs/0.4-A24-one-verified-copy-after-power-loss.md) had no drain and no write log, and did not show it. With both it does: 12 `nearline` disks on six servers,
1 GiB in extents of 4 MiB, two disks draining, and a power loss of all servers. These are **simulated** seconds until `min_copies` stayed at 2, with one run each.

| Multiple of the reference load | Servers that stay down | Before | After | Longest write before; after |
|---|---|---|---|---|
| 1.5 | 1 | 31 | 6 | 19; 21 |
| 2 | 0 | 6 | 8 | 27; 26 |
| 2 | 1 | 46 | 6 | 44; 43 |
| 3 | 0 | 10 | 5 | 63; 65 |
| 3 | 1 | 41 | 10 | 99; 99 |

The long requests do not depend on the verification. The load is open-loop and exceeds what the remaining disks can serve, so they are its backlog.

| Rejected by reasoning | Why |
|---|---|
| Every verification as a last copy | A single returning server would preempt clients although two copies are verified. |
| Raising the priority once a synchronization has its tables | The extents that wait for one of the disk's 16 synchronizations would not be seen. |
| A query before every synchronization | It doubles the requests of every restart. After the first second, most replicas are verified. |

## Sweeps beside a changing writer

For [J57](bugs/0.4-J57-sweep-misses-changing-writer.md), a simulated writer of 64 extents on 12 `nearline` disks was killed and restarted periodically. The six servers restarted in turn, each 1 s after
the previous one's moves had ended. These are the **simulated** seconds of ten snapshots in one run; a failure takes 85.

| Writer's period; server's downtime | Before | Prompt sweeps | Also 10 s before an absent member is replaced |
|---|---|---|---|
| 2.3 s; 3 s | 1 to 49, and 3 failures | 1 to 15 | 1 to 11 |
| 3 s; 3 s | 8 to 75, and 4 failures | 1 to 9 | 1 to 10 |
| 3 s; 8 s | 1 to 71 | 0.1 to 26 | 7 to 20, and one immediate refusal that was not traced |

The delay before a replacement was meant to save copies for a restart. It gains little, and doubles the typical time beside a longer outage, so it was dropped.
With a fixed 4 s between the restarts, some extents were always moving, and both variants still failed in a sixth to five sixths of the attempts, except prompt sweeps with a downtime of 8 s.

## Waits that remain

| Case | Result | What stands in the way |
|---|---|---|
| Two members are dead or hang (J56) | With 128 MiB, requests waited 7 to 10 simulated seconds beside a member with write errors, 27 s beside one with 100 ms per request, and 89 to 102 s with 500 ms. That is the time of the copy, whose limit is 64 s in the last case. | A read needs two of `current`. One member cannot prove that the other two have not returned and replaced it, so this needs a new quorum rule. [One was built](#a-read-from-the-last-member), and answers wrongly. |
| All members have bad sectors in a drain, and the volume is unsettled (J42) | A session's reads took up to 15 and 31 simulated seconds, against 6 to 7 s on a settled volume. | The same: a ballot needs two of `current`, which stall for 7 s at each sector. |
| The last copy is on a server that its peers cannot reach (J41) | The repair waits, and ends once the network does. | A relay needs a process that reaches both servers. A controller's certificate may not read blocks, and that is worth more than this case of three faults. |
| A drain at 99% of the clients' space (J53) | `simulate_fleet --server-count 60 --flagged-count 40 --copy-megabytes 18`, once each with `--data-petabytes` 1.386, 1.37 and 1.33. At 99.0%, it moved nothing of 139 TB; at 97.9%, 16 TB; at 95.0%, 132 of 133 TB. In the last two, no extent stayed at risk; in the first, 4,065 did. | 99% is 86.6% of each disk, and planned moves stop at 86% so that clients keep their space. `status` names the capacity to add. |
| `disk undrain` | 36 moves of 64 MiB ended in 4.5 to 5 simulated seconds at the reference load, and none completed. Without clients, 2,844 ended within 0.5 s. | The undrained disk first fetches the writes that it has missed. A leader starts 512 such cancellations at once, and 128 more each second. |
| Two verified copies on saturated hard disks | In two of four runs of one random fault schedule on real processes, `min_copies` was still 2 after 50 s, as in three runs on release 0.4. In the traced run, one member's disk spent 70% of its time destaging and 19% on clients, and a copy of three blocks took 37 s. | With two verified copies, a repair keeps only its [minimum share](../docs/design/io-scheduling.md), and spends it in seeks. A larger share was not tried. In `RepairShareTest`, an expected failure, 32 MiB take 0.9 simulated seconds on idle disks, 5.6 beside 32 readers, and 54 beside 32 writers; 27 with a write log. |

## A read from the last member

For J56, a prototype let a read return a version that is known as saved from one verified member of `current`, if all of `next` answer at the same epoch. Both results are simulated, with an extent of 32 MiB.

| Case | Present rule | Prototype |
|---|---|---|
| Two members are dead, and the third takes 500 ms: a read | 21.8 s | 4.1 s |
| The write after it ends at | 21.9 s | 21.9 s |
| A partition cuts off the reader with `next`. The two absent members return, and a writer's new value is acknowledged. | The read waits. | It returns the former value. |

So it answers wrongly, and a guest would still stop at its first write, which also needs two of `current`. A lookup at the controllers after each such read might repair the first flaw, but not the second. The code was not kept.
