# An extent size for each volume

## Problem

100 PB are 93 million extents of 1 GiB. With [packed entries](packed-map-entries.md), a controller would have needed 4.5 GiB and 250 CPU-seconds to start, against
targets of 4 GiB and 30 s. A storm of 2,000 disks had 22 million candidates, and a volume of 1 PiB took 43 s to create.

## The size

| Extent, GiB | 1 | 4 | 16 |
|---|---|---|---|
| Extents in 100 PB, millions | 93 | 23 | 5.8 |
| One copy at 18 MB/s, min | 1 | 4 | 16 |
| A sixtieth of the disks drains, min (target: 240) | Not run | 206 | 212 |
| Longest time with two flagged copies, min (target: 30) | Not run | 14 | 24 |
| Storms with a loss, of 2,000, if an urgent move takes two copy times | 0; 0 | 0; 1 | 0; 11 |
| The same if it also waits 82 minutes behind the others | 66; 884 | 24; 322 | 10; 137 |

The drains are one run each of `simulate_fleet --server-count 60 --data-petabytes 5 --disk-terabytes 20 --flagged-count 20 --copy-megabytes 18 --link-megabytes 611
--speedup 100`. The losses are of `estimate_loss`, with and without prediction, for 2,000 of 24,000 disks that fail in 30 days.

The whole fleet at 16 GiB, with `--speedup 200`, took 238 minutes, and an extent had two flagged copies for 38, which misses the target. The speedup multiplies the
controller's delays, and nothing was copied at first; how much of the 14 further minutes that explains is untraced. If they are real, 8 GiB is the better maximum.

I expected fewer replica sets to make a loss rarer in any case. They do only if urgent moves queue. If each starts at once, the window of a loss is the copy
time, and the risk grows with its square, faster than the number of sets falls. With prediction, 16 GiB is the only size that stays below 1% under both assumptions.
32 GiB would need 32 minutes for one copy, and so miss the target for two flagged copies.

On today's disks, a storm gives each healthy disk 34 GB. Two extents of 16 GiB would leave most disks idle at the end, so the size is also limited to 1/1024 of the median disk.
A volume keeps at least 256 extents, so that its load spreads over about 750 disks.

## Where the size is stored

| Option | Verdict |
|---|---|
| A larger size for the whole cluster | Existing volumes would have to be rewritten, and small ones would lie on few disks. |
| In each entry | No entry would fit in 8 bytes. |
| In slot headers and join records, for which format 4 had reserved fields | They would only help a rebuild without the volume's record, which cannot serve the volume anyway, for lack of its stripes. |
| **In the volume's record, as a power of two times the cluster's size** | Chosen. The engine accepts any index below the maximum, and the reserved fields are gone. |

A shard can lack the record: for an offered entry, and after such a rebuild. It then assumes the maximum. With the cluster's size, a move would have copied the
first GiB and freed the rest.

Zones keep the cluster's size, so a large extent has several. Rewrites went to the newest one, and left holes in all others. They now stay in their block's zone,
and a spilled block returns to that of a neighbor.

Placement, rebalancing and the capacity forecast counted extents. They now use the bytes that each disk's extents can reach.

## Costs

- Whatever waits for a move waits up to 16 times as long: the sweep of a dead writer, and so its snapshot.
- A loss of one extent is 16 times as large.
- A stripe group spans 256 GiB, so a busy region of that size lies on 48 disks instead of 768. The effect of wider stripes was not measured.
- No real disk has copied a full extent of 16 GiB in a test; the largest one had 1 GiB and was sparse.
