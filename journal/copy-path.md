# Source and size of copies

## Problem

A copy can be read from the flagged disk or from the extent's peers, in network batches of any size.
The size of each disk request within a batch is a separate decision, in
[io-scheduling.md](io-scheduling.md), and the layout is in [disk-layout.md](disk-layout.md).

All figures are **measured** with `bench/storm/run.py --disk-count 30`, on 32 cores shared with other
work (load average 30 to 300, the benchmark at a higher priority). Rates repeat within about 10%
there, but p99 ratios scatter from 1.06 to 1.38 and do not separate the variants. Variants ran
alternately, and each is a one-line change: the sort key in `ExtentMove::reserve_disks`,
the maximum of `kRotationalPolicy`, or `kMovingBytesPerDisk`.

## Source

`--scenarios one-disk --memory-gib 12`: 2 GB on one flagged disk.

| Source | MB/s in each run |
|---|---|
| The flagged disk | 72, 75 |
| **The peer with fewer copies in progress** | 342, 458 |
| The flagged disk; slow start, 1.5 GB, six cores of its own | 75, 75, 75 |
| **The peer**, likewise | 394, 196, 388 |

The flagged disk gives half of its sequential rate whatever the fleet's size, and is the disk least
likely to survive being read. Peers scale with the fleet. Their cost is that healthy disks read as
much as they write, which halves the rate of a storm per disk; but 400 flagged disks at 75 MB/s would
supply only 2.6 MB/s per healthy disk. The flagged disk remains the source of last resort.

## Batch size and concurrency

`--scenarios storm --latency-ratio 100`. MB/s per healthy disk over the whole drain.

| Variant | Each run |
|---|---|
| Batches of 1 MiB | 11.3, 11.7, 11.4 |
| **Batches of 4 MiB, four moves per disk** | 17.4, 16.1, 18.6, 17.0 |
| Batches of 4 MiB, eight moves per disk | 16.1, 17.7 |
| Extents of 16 MiB, batches of 4 MiB | 15.1 |
| Extents of 16 MiB, batches of 8 MiB (the protocol's limit) | 16.1 |

A batch costs a seek at its source, and a seek and a commit at its target. More moves per disk gain
nothing beyond the noise, and keep more extents in a transition, where a write goes to four disks.

## A benchmark that fits in memory

Thirty seconds at 18 MB/s on 120 disks is 65 GB. With 1/30 of evenly filled disks flagged, that needs
2 TB of disk files. Draining and refilling disks in turn would last forever, but leaves some disks
with twice the client load and others with none. The benchmark therefore enlarges only the flagged
disks, which still takes five bytes of memory for each byte moved.

The `sustained` scenario drains disks in turn after all, since nothing else reaches 30 s. A healthy
disk receives 540 MB in that time, and it can only lose data by being flagged. Its baseline is taken
after one cycle, with the same uneven load, and is 15% higher. What was tried:

| Flags | Healthy disks | MB/s per disk | p99 ratio | Problem |
|---|---|---|---|---|
| 4 servers at a time, rack after rack of 4 | 120, on 14 busy cores | 4.1 | 1.18 / 1.19 | Whole racks reached the fill limit |
| 4 servers at a time | 120, on 14 busy cores | 6.1 | 1.50 / 1.41 | A quarter of the clients' extents were in a transition |
| 2 servers at a time | 120, contended host | 9.5 | 1.22 / 1.27 | Both ended together, so copies stopped every 3 s |
| The next server when three extents per disk are left | 37, five runs | 15.2, 5.2, 9.3, 9.1, 6.9 | Up to 1.23; the last 1.26 / 1.31 | See below |
| Likewise | 120, on 14 busy cores | 5.6 | 1.30 / 1.24 | See below |
| **The next disk when two extents per disk are left** | 124, on 14 busy cores | 10.4 | 1.21 / 1.18 | |
| With 1.3 extents, with 3, and with 2 and no limit | 122 to 127, on 14 busy cores | 11.7, 11.1, 14.4 | 1.22 / 1.15, 1.28 / 1.18, 1.26 / 1.19 | |
| **The next disk when two extents per disk are left** | 124, on 32 quiet cores | 14.9 | 1.10 / 1.08 | |
| With 3 extents, and with 2 and no limit | 122 and 124, on 32 quiet cores | 15.6, 16.2 | 1.11 / 1.05, 1.08 / 1.04 | |

The scenario and the lack of CPU cost the rate; the throttle was not changed. Each flagged server
started hundreds of transitions and about 40 unthrottled exposed moves at once, every 2 to 3 s. In a
trace, 1.5 to 2.4% of the requests were slow in most such seconds and about 0.5% in the others, so the
throttled moves had to make up for the bursts. Single disks expose extents too, but evenly. Flags by
server with overlap never ran on 32 quiet cores, so the two causes are separated only on 14.

The earlier cycle leaves fresh copies, whose scrubbing can raise the baseline. A restart ends it, and
gave read baselines of 27.1 to 28.7 ms against 28.2 to 28.4. But write p99 rose to 45 to 50 ms and fell
throughout the baseline, probably because no slots were armed yet. A warm-up now follows the restart.

`saturation` counts from the signal to the saturating clients. After 10.0 and 5.9 MB/s in the second
second on a small, busy fleet, it counted from their last completed request for a while. That allowed
up to 3 s after the offered load fell, so it was reverted. On 32 quiet cores the original check gives
13.4 to 13.9 MB/s.

Cold data of zeros in sparse files would have given 30 s with an even load, but is compressible.

Restarting the cluster to switch from `none` to `hdd` started repairs in two ways, and moved up to two
thirds of the cold data before the measurement. Replicas that had not been verified yet cancelled the
grace period of servers that started a second later: a product bug; they now do so only after 3 s.
And a large disk's recovery probably outlasted the local grace period of 15 s, which the benchmark
now raises for the restart.

On a host that withheld 555 s of CPU time during three `sustained` and three `saturation` runs, `fa27aaf` drained
13.9 / 12.6 / 15.0 MB/s per disk at read ratios of 1.20 / 1.24 / 1.20. The runs in docs/operations/evacuation.md lost 78 s.
