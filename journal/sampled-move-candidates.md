# The leader samples the extents of a large storm

## Problem

Each rebuild of the leader's queues read and ranked every extent of every flagged disk, and `status` put each of them into a hash
table. A storm of 2,000 disks at 100 PB has 23 million, of which the leader moves 5,000 a second. At 4 million extents, a new leader
needed 6 to 11 s for its first cutover.

## Options

| Option | Verdict |
|---|---|
| Queues and counts that follow each change | An extent's rank also depends on heartbeats, batches, settings and time. Each would need a hook, a missed one would leave an extent unrepaired for ever, and a new leader would still scan everything. |
| A cursor for each flagged disk | A hash set has no stable position, and blocked extents at the front would hide the others. |
| **One pass over 32-bit extent numbers with a bitmap** | Chosen. It finds the extents with two endangered copies without reading an entry, and keeps no state but a counter. |

Of the extents with one copy on a flagged or failed disk, the pass takes those whose hash has this rebuild's residue, 65,000 to
131,000 of them. Smaller storms are ranked completely, as before. `status` uses the same bitmap for the extents at risk.

The pass is still linear, and the extents of offline and slow disks are still all read, because their urgency depends on the other
copies. So are those of failed disks in `status`.

## Results

Built with `-Oz`, one run each.

| Figure | Before | After |
|---|---|---|
| 2,000 of 24,000 disks, 30 million packed extents: entries read; CPU seconds | 7.5 million; 3.6 | 0.7 million; 0.65 |
| `bench/map/run.py --server-count 120 --shards-per-server 1 --flagged-count 200 --storm-seconds 20 --phases failover`: cutovers a minute | 89,000 | 166,000 |
| Slowest `status`, s | 4.1 | 0.27 |
| First cutover after the leader's death, s | 6.5 | 1.8 |

The last three rows are wall times on a machine under a load of 68 and 54, and include the gain of the packed entries. Under a load of 166 to 250,
the new version reached only 21,000 cutovers a minute, 3.9 s and 5.2 s.
