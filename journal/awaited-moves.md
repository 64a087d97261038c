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
