# The copy window under jitter

## Problem

On separate virtual machines, release 0.4 drained 1 to 2 MB/s per disk, and a copy spent 70% of its time in the transfer while links, disks and processors were idle.
Round trips had a median of 4 ms and a p99 of over 100 ms without any copy. The [window](copy-window.md) took those stalls for its own queue.

## Stalls raise the limit

A prototype replayed such delays on one machine, for six servers of five disks. **Measured**, one run a cell: MB/s per healthy disk, and the ratio of the read p99.

| Option | Jitter | Jitter, 300 Mbit/s | Quiet, 300 Mbit/s |
|---|---|---|---|
| Release 0.4 | 3.2 to 5.6; 1.03 | 0.2; 0.97 | 1.7; 1.51 |
| The minimum of eight samples instead of the mean | 5.8; 1.15 | 1.8; 1.10 | 2.3; 1.72 |
| The minimum of three round trips | 6.5; 1.03 | 1.4; 1.09 | 2.0; 1.67 |
| Slow start | 5.1; 1.08 | 0.3; 1.02 | 1.7; 1.59 |
| Faster growth alone | 5.0; 1.01 | 0.5; 1.01 | 1.4; 1.55 |
| Probes shared by a thread | 5.7; 1.05 | 0.3; 1.03 | 1.6; 1.53 |
| A floor from the delivery rate | 5.5; 0.94 | 1.5; 2.36 | 1.9; 1.61 |
| One window for a thread | 3.4; 0.95 | 0.1; 1.02 | 1.3; 1.45 |
| A fixed window of 256 KiB | 8.3; 1.03 | 2.9; 6.11 | 3.0; 5.14 |
| A limit relative to the time-weighted mean | 7.7; 1.06 | 1.9; 1.14 | 2.1; 1.70 |
| An allowance for measured stalls | 8.2; 1.09 | 2.0; 1.18 | 1.9; 1.40 |
| **That, and faster growth on an idle path** | 9.6; 0.98 | 1.6; 1.18 | 1.9; 1.52 |

Every filter that hides stalls also hides part of a real queue. The allowance changes nothing without stalls, so it was kept; in three alternating runs it took the rate from 3.7 to 8.3.
Only the first late round trip of a series may count, and the threshold must follow the present target. Otherwise the window's queue raises its own limit.

## Chunks

On 20 real servers, a build whose copies never ended switched variants every 8 or 9 s, in random order. **Measured**, means of three or four periods; MB/s of copies a server.

| Variant | 29 copies a server | Packets a second | Median read, ms | 9 copies a server | The median client's read p99, ms |
|---|---|---|---|---|---|
| Nearly paused | 4 | 6,900 | 19 | 1 | 50 |
| A quarter of the window, from 16 KiB | 67 | 10,600 | 28 | 50 | 59 |
| At least 52 or 56 KiB | 83 | 10,000 | 27 | 55 | 69 |
| **Half of the window, from 16 to 52 KiB** | | | | 59 | 57 |
| Large chunks, and samples clipped at twice the target | 91 | 10,400 | 28 | 60 | 65 |
| That, with a target of 15 ms; of 5 ms | 114 | 11,300 | 34 | 53 | 58 |
| Fixed at 56 KiB; at 224 KiB | 71; 118 | 9,700; 11,100 | 26; 36 | | |

The tunnel's cost is per packet, as is much of a real host's. Half of the window gains as much as a large minimum, and never bursts more than the window on a slow link.
Clipping and a higher target buy their rate with latency, and were not kept. The p99 of all clients could not rank the variants: without copies, it moved between 82 and 152 ms with the hosts' stolen time.

## Yielding

A copy whose pull took 1 s waited for up to 30 s while its thread pulled a more urgent one. A batch is sized to take 2 s, so on these machines that was every copy, although the urgent copy was limited by its own window.
With 20 extents at risk on 60 threads, over a tenth of the copies stood still. A copy now yields only if its window is below one chunk, which an urgent copy on a full link brings about.
The share of `yielding` in a copy's time on 50 servers fell from 9% in release 0.4 (24% on other machines) to 1% to 3%, but fewer [replacements](tolerated-delay.md) have a part in that. `HealthySourceYieldingTest` shows the change alone.

## The ratio on quiet, slow links: missed

Six servers at 300 Mbit/s, of which the clients use three quarters. **Measured** on a busy machine, two drains of 14 s each.

| Variant | MB/s per disk | Ratio of the read p99 |
|---|---|---|
| Release 0.4 | 1.5, 1.5 | 1.49, 1.42 |
| **Present** | 1.6, 1.6 | 1.51, 1.47 |
| The path counts once instead of twice | 1.5, 1.6 | 1.38, 1.37 |
| The chunk's transmission inside the limit (one run) | 1.8 | 1.46 |
| A floor of 0.3 instead of 2 KiB | 1.5, 1.3 | 1.42, 1.30 |
| That, and the path counts once; half | 1.6, 1.3; 1.5, 1.4 | 1.47, 1.32; 1.33, 1.29 |

No variant reaches 1.25, and each lowers the limit on noisy paths too, so none was kept. The p99 stays near 60 ms while the limit's share of the path falls to a quarter.
The likely cause, not confirmed: a window samples the queue mostly when it is short, and controls its mean, whereas the p99 follows the bursts of a nearly full link. A limit from the clients' reported p99 is untried.

A variant with a target of 0 had a ratio of 4: a division of 0 by 0 made the window NaN, which passes every comparison with a limit. A `latency_ratio` just above 1 could do the same, and now has a test.
