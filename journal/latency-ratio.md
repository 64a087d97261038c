# The latency ratio of a drain

## Problem

A drain must keep the clients' p99 within 1.25 times its former value. Release 0.4 missed that for writes on slow, busy disks, and by a factor of four for writes with flash in the first 10 s.

## The first write to a new member

A count of the reasons for each direct write found one cause for both. A new member logged no write until a commit had stored a block of the extent, and its copy can take seconds to begin:
a thread starts four large copies a second, and then waits for the buffers of two disks. A direct write takes three seeks and a shared commit, so 1% of them set the p99.

A disk that logs now commits the join when it learns of it. That commit also stores the entry and the map revision, which is all that [the log needs](write-log.md) from the first write.
The cancellation of a missing ring's frames had assumed that an extent without blocks has no frame. A stored join now counts as a record of its extent, also for the reserve of index space and for the proof that a rejoin needs.

**Simulated**, one seed each: 24 `hdd` disks that take 40 ms more, 150 requests a second, and a drain of five disks. Pairs are the read / write p99 in ms.

| Disks; extents | Variant | Direct first writes | Before the drain | In it | Extents moved |
|---|---|---|---|---|---|
| 32 GiB; 1 MiB | Release 0.4 | 241 | 108 / 227 | 128 / 692 | 294 in 40 s |
| | The join is committed at once | 12 | 108 / 227 | 127 / 233 | 304 |
| | And a copy of one long request lets the disk spill | 8 | 108 / 227 | 125 / 233 | 411 |
| 32 GiB; 32 MiB | Release 0.4 | 80 | 111 / 228 | 128 / 445 | 27 in 60 s |
| | Both changes | 9 | 111 / 228 | 127 / 234 | 27 |
| 192 MiB; 1 MiB | Release 0.4 | 284 | 106 / 216 | 123 / 1,065 | 153 in 40 s |
| | Both changes | Not counted | 106 / 216 | 126 / 1,157 | 166 |

A disk had counted as copying only after two adjacent requests, but a slow disk sends a small extent in one.

**Disks of 192 MiB still miss the ratio.** Their ring has under 96 frames, so writes become direct once a disk has 29 of them. Clients, the log and destaging take 77% of each disk before the drain,
19 disks must then do the work of 24, and the spill area is full after 30 s. None of these brought the write p99 below 800 ms: no minimum share for the drain (1,164), no turns for copies that destaging has starved (1,691), both (816),
a pause of the drain while a frame is 3 s old (1,482), and urgent rounds from 60% of the limit (1,090).

A commit that waits up to 950 ms for another one had as many direct writes, and saved only 5% of the commits.

## More copying at the same ratio

The storm's read p99 is at its limit, so only changes that cost no latency can raise its rate. **Simulated** with `store_benchmark storm`, for 200 s and one seed, from 20.27 MB/s at a read ratio of 1.174:

| Change | MB/s | Ratio | Verdict |
|---|---|---|---|
| The wait follows a mean of 128 service times instead of 8 | 20.53 | 1.165 | Kept. Unequal waits cancelled the stagger of a tied read, so two replicas started it. |
| Destaging waits up to 200 ms for a client's interruption | 20.52 | 1.171 | Kept |
| Both, and commits wait likewise | 20.78 | 1.167 | The commits add nothing. |
| The first, and three reads may wait instead of one | 20.95 | 1.177 | Kept, with a wait that is a tenth shorter |
| The three together, as built | 20.8 | 1.16 | |
| Destaging every 3 or 4 s | 20.57; 20.71 | 1.175 | A lost ring would lose more. |
| A wait of 1.3 times the former one | 21.14 | 1.226 | Real processes need that margin. |
| Each disk is a preferred reader for a random 15%, 30% or 50% of the time, and otherwise waits 10, 11 or 14 ms | 21.41; 21.21; 20.95 | 1.21; 1.22; 1.28 | No better than a longer wait |
| Four slots in the request that seeks back | 20.59 | 1.174 | No gain over the first row |

The model has no bindings. In a drain a server changes a host of its log every 4 s, for which each of its disks made two commits of its own. They now share those of destaging.

## The disk's share and the window's

The two were thought to add up on quiet, capped links, where the ratio is 1.3 to 1.4. But a disk spends its share only when it limits the drain, because a tied read otherwise finds a replica that is not copying.
With copies that are paced from outside, the simulated read ratio is 0.94 at 1.4 MB/s, 0.98 at 7.2, 1.08 at 15.4 and 1.16 without a limit. Dropping the wait on an idle disk would thus gain nothing there (0.92), and was not built.

## Reads on slow disks

With all of the above, one simulated seed had a read ratio of 1.26. One request of such a disk is longer than the whole wait, so a drain now keeps no client waiting there. In four seeds
the read p99 went from 124, 127, 125 and 132 ms to 125, 123, 125 and 129, at the same rate. The rest is the request in progress, which cannot be interrupted.

The larger part is not the copying at all. Long after a drain of 5 of the 24 disks has ended, the read p99 is still 130 to 135 ms, against 106 before it, because 19 disks serve the load of 24. After a drain of three it is 113 to 115 (three seeds each).
The test first drained five, and compared windows of 40 s, whose baseline varied from 103 to 115 ms. It failed or passed with the random sequence, so it now drains three, after a baseline of 120 s.

## Real processes

    bench/storm/run.py --scenarios nearline --disk-count 80 --disk-gib 24 --extent-mib 256 --baseline-seconds 20 --repeats 3 --sample-verification [--flash-mib 600] --other-binary RELEASE_0.4

**Measured** alternately with release 0.4, with every read verified, on eight cores of a host with a load average of 40 to 170. The new build includes that day's changes to the copy window and to the choice of sources.
The benchmark had given the other program no flash and its default read cache. Both now get the same. **Bold** misses a target.

| Log | Build | MB/s (target 18; 20) | Read p99 ratio | Write p99 ratio | Write p99 of the first 10 s, over its limit |
|---|---|---|---|---|---|
| Hard disks | 0.4 | **15.9; 16.7; 15.7** | 1.23; 1.21; **1.37** | 1.05; **1.27**; 1.16 | 0.89; **1.02**; 0.95 |
| | New | **16.7; 16.9; 15.9** | 1.23; 1.20; **1.32** | 1.01; 1.20; 1.19 | 0.81; **1.02**; 0.88 |
| Flash | 0.4 | **17.8; 16.8; 19.6** | **1.30; 1.41**; 1.20 | 8.9 to 12.5; **8.9 to 32.9**; 9.6 to 11.7 ms | **2.5; 4.1; 2.4** |
| | New | **18.0; 17.3; 18.1** | **1.25; 1.30; 1.27** | 8.7 to 11.8; **6.7 to 17.1; 6.0 to 12.5** ms | 0.99; **1.56; 1.05** |

One volume at Zipf 0.99 on the 24 slow disks, with a drain of five and windows of 40 s, under the same conditions:

| Disks | Build | p99 before | p99 in the drain |
|---|---|---|---|
| 4 GiB | 0.4 | 99 / 311; 104 / 328; 102 / 332 | 133 / 442; 135 / 475; 127 / 446 |
| | New | 97 / 336; 97 / 324; 99 / 328 | **141 / 614**; 117 / 369; 121 / 356 |
| 192 MiB | 0.4 | A stall of the host; 105 / 242; 103 / 227 | 126 / 455; 154 / 672; 126 / 508 |
| | New | 101 / 229; 113 / 283; 103 / 238 | **203 / 819; 139 / 655; 128 / 557** |

The first new run on 4 GiB is unexplained. The smallest disks have gained nothing, and may have lost.

## What stands in the way

- **The host decides more than the changes do.** With flash, the build before them drained 20.4 MB/s at a read ratio of 1.18 while 17 of the 32 cores were busy. With 24 to 31 busy cores, timers were 2 to 3 ms late at their p99,
  and the write p99 was 6 to 9 ms before the drain. A late cancellation of a tied read costs a duplicate: the model copies 21.5, 20.3 and 18.7 MB/s at delays of 0.1, 0.5 and 1 ms. No run of the new build had a quiet host.
- **Seeks.** In the first new run, transfers got 38% of a disk, client reads 27%, seeks back to a copy 15% and between copies 3.5%, the log 5%, destaging 5%, and waiting for peers 4%. The drain took 59 s against a limit of 34.
  Each further 1% of rate from a longer wait costs about 0.012 of the read ratio, which has no margin left.
- With flash at 1.7 times the reference load, the simulated read ratio is 1.26 to 1.27, as before. A wait that is 7% shorter did not change it.
