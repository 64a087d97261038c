# Overwrites fail or wait in a full cluster while a server is down (open)

**Found by** a developer (a model), after the fix of [traces-2](traces-2-overwrites-in-a-filling-cluster.md).

**Symptom.** Six disks of 64 MiB were full, and one server was killed. In two runs, 342 overwrites succeeded, 10 got `ENOSPC`, and the next
had no reply after 40 s. It succeeded when the server returned. In a run with the library, all 1,792 blocks stayed readable.

**Cause.** Each overwrite needs a third copy. The absent disk holds 56 MiB, and the reserves of the other five 9.4 MiB, which were all used.

| The write set has | Result |
|---|---|
| A substitute that has filled up | `ENOSPC` |
| The offline disk, because no substitute has space | The write waits as in any outage: for `io_timeout` in the library, and without a limit in a gateway. This is no deadlock; `evac status` shows `extents_blocked` and `stalled_clients`. |

**Not fixed.** No choice of targets avoids it. Options, on paper:

| Option | Flaw |
|---|---|
| Acknowledge two copies | Breaks the first promise |
| Return `ENOSPC` instead of waiting | A restart of one server then fails the writes of file systems that would have survived it |
| Wait instead of returning `ENOSPC` | Turns the error into the hang |
| Keep the largest server's data free on the others | Removes the cause, and that of [operator-6](operator-6-reserved-volume-in-outage.md). It costs a sixth of this cluster's capacity, and needs a limit for each disk from the controllers, where each disk now decides alone. Below 18 servers, less than the promised 85% of a disk would be usable. |

With a reserve of 2.5%, the space is missing below about 35 servers (calculated).

**No rule that acts during the outage can fix it.** An acknowledged write needs three durable copies, and the absent disk takes none. Overwriting each block of that disk once therefore
needs its whole data, 56 MiB here, on disks that have 9.4 MiB. Only deleting acknowledged data would free more. The same count holds for operator-6, and for a full member that returns without room for the
new blocks that it has missed. The space must be withheld before the outage, which is the last option above.

**A failed attempt.** A prototype withheld the space by lowering each disk's limit for clients, which is 87.5%. Each script ran once on six disks.

| Limit | Overwrites in the outage | operator-6 | Blocks that the cluster takes |
|---|---|---|---|
| 75% | 6 of 1,536 got `ENOSPC` | Passes | 1,536 |
| 70% | All succeed | Passes | 1,420 |

The cure thus costs this cluster a fifth of its capacity, and would make every cluster above that limit refuse new blocks after the upgrade. The two simulations of a full member's return can then no longer store their data.
The code was not kept. An operator gets the same effect by keeping that much free.

**Test.** `tests/known_bugs/scripts/full_cluster_overwrites_in_outage.py` is expected to fail.
