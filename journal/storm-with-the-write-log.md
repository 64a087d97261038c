# The drain rate with the write log

## Problem

Release 0.3 drained 3.6 to 4.4 MB/s per `nearline` disk. The [write log](write-log.md) removes two of the three seeks of a write, but
destaging still takes one for each block: a quarter of a disk at the reference load, plus the seeks back to the copies.
A free disk could copy 47 MB/s, because it transfers each byte three times. Client reads and the log leave 32 to 34.

## Changes

The simulated figures are from `store_benchmark storm nearline 1 1.25 read-back`, in MB/s per disk while all disks have work.
The prototype's are single runs of real processes without crash safety.

| Change | Without | With | Source |
|---|---|---|---|
| Spilling | 7 | 18 | Prototype, steady rate |
| A read wait of 8.4 ms instead of 2.8 | 18.0 | 20.3 | Simulated |
| Copies share the flush of destaging, instead of one each 0.3 s | 19.4 | 23.0 | The design's model, with flash |
| Four moves per disk instead of two | 14.4 | 16.6 | Prototype, with different data sizes and cores |
| Read-back in passes of 64 MiB without buffers | 23.0 | 23.6 | The design's model, with flash |
| Targets and sources by their remaining transfers | | | Not measured by itself |

**The read wait** was proportional to the M/D/1 queueing delay, which the log cut to a quarter. A constant wait failed at light load:

| Wait | Load 0.4: MB/s; read p99 ratio | Load 1: MB/s | Load 1.7: MB/s |
|---|---|---|---|
| 6.3 ms | 30.7; 1.25 | 19.4 | 9.6 |
| 9.5 ms | 31.2; **1.37** | 20.6 | 10.8 |
| 14 ms | 32.2; **1.53** | 21.9 | 11.8 |

It now grows linearly from 3.5 to 8.8 ms. A cap of 12.6 ms gave 13.2 instead of 12.1 MB/s at load 1.7 with flash, but a ratio of 1.30.
In those trials the ratio at load 1 was 1.02, because destaging kept clients waiting too and raised the idle p99 to 30 ms. That
flatters the ratio and harms every idle day, so destaging now keeps clients waiting only beside copies (25 ms).

**The tail.** Moves that start together end together, and the controller counted moves. The disks that ended first thus took all of the
last wave. The ledger now subtracts each move's reported progress, and frees its source during the read-back.

**Overload.** The minimum share of a drain displaced every client. It now displaces only volumes that use over a quarter of the disk. At load 3,
the simulated ratio is 1.02 and the drain nearly stops; the prototype had 1.56 / 1.79. A single volume that overloads the disks still pays the share,
because a disk cannot tell it from a scan that would stop the drain for ever.

**The drive's cache.** Linux has no read with forced unit access short of SCSI pass-through, which no test here could check. The engine
instead tracks the writes within the last cache size of transfers, and reads other slots if a read-back would meet one. This assumes that the drive evicts its oldest
data first. A read-back after the cutover would reach 26 MB/s (prototype), but frees the old copy no sooner.

## What limits the rate

A simulated disk at the reference load spends 42% of its time on the transfers of copies, 29% on client reads, 20% on 16 seeks a second back to a copy, 5% on the log and 3.5% on destaging.
None of these trials was kept, because each gains little or takes the ratio that real processes need for their jitter:

| Change, from 20.2 MB/s and a read p99 ratio of 1.17 (simulated, one seed) | MB/s | Ratio |
|---|---|---|
| A read wait of 11 or 14 ms | 21.1; 21.7 | 1.22; 1.27 |
| The second and third replica of a tied read wait 2 and 4 ms longer, and do not count as a second client. It needs a field in the request. | 21.7 | 1.23 |
| The third or ninth waiting client ends the wait, instead of the second | 20.3 | 1.19 |
| Ties 0.5 or 2 ms apart | 20.0; 20.5 | 1.15 |
| Destaging every 4 or 6 s beside copies, which a lost ring would lose too | 20.8; 20.9 | 1.17 |
| Batches of 30 MiB | 20.4 | 1.17 |

Only fewer reads change more; see the [read cache](read-cache.md).

## Other loads

These figures are simulated with the production servers, controllers and clients in virtual time, one seed each. Pairs are the read / write p99 in ms.

| Symptom | Cause | Change | Its own effect |
|---|---|---|---|
| Requests of 4 KiB to 1 MiB had an idle write p99 of 240 | One write in 20 was a long run, and direct. | Long runs are logged while they are rare. | 77, with 20 instead of 10 disks a server |
| A study raised other reads to 126 on 18 disks | A volume that uses over a quarter of a disk only alternated with the prefetches. | Others overtake a prefetch. | 92 for four service times and 76 for ten; the study took 0.9 s in all three. It is six, because a study also meets saturating volumes. |
| The first seconds of a drain raised the write p99 from 41 to 71 | Writes to a new target are direct until it has a durable block, which took up to 8 s. | The first batch is flushed at once. | 55 |
| The same with large extents | All moves began together, but a thread starts only four copies a second. | The controller adds moves gradually. | Not measured by itself |
| On 192 MiB disks that take 40 ms more, the idle write p99 was 1,369, against 605 without a log | A ring of 22 frames gave a disk 7. The other writes were direct, and the disks paid for both paths. | A small disk gets up to 96 frames. | 220 |
| A drain there raised a skewed load from 103 / 227 to 2,015 / 1,984 | The spill area of 57 slots was full, and the busiest disks fell back to direct writes. | A small disk gets up to 256 slots. | 118 / 496 |

Wrong guesses for that overload: twice the share of the ring gave 384 / 1,089, and a flush each second instead of each 0.3 s made it worse. The minimum share of copies was the first suspect,
since 5% of transfers are 37% of such a disk. A drain now pays the delay, which changed little here. Repairs must not, or one from sources that take 2 s never ends. With direct writes, the 19 remaining disks are overloaded even without copies.

The first write to a target is still direct. Committing the join when a move starts would remove that, but the cancellation of a missing ring's frames relies on every
logged extent having a block. It matters only where most extents move within seconds.

A test of prefetches found a starved flush: a client whose requests follow each other at once made the flush return each grant, which restarted its wait.

## Real processes

The rates are [below](#rates-before-the-time-accounting). Counters in the scheduler gave this share of a disk's time in the middle of the drain with 1 GiB extents:

| | Copies and read-backs | Seeks to them | Client reads | Log | Destaging, flush and commit | Scrubbing and returns | Idle |
|---|---|---|---|---|---|---|---|
| Measured, one run | 37% | 19% | 28% | 5% | 4.5% | 1% | 5% |
| Simulated | 42% | 20% | 29% | 5% | 3.5% | | |

So a busy disk loses only idle time to the model. The rest of the gap is the tail of a drain with one wave of moves. At load 0.4 the flushed rate was no more than a sixth
higher, and the read cache, which removed about a sixth of the disks' reads, gained only 5%. Those runs probably met the copy window of servers that were short of CPU time; that is not traced.

The benchmark's flagged disks held half or less of the intended data, as they once did with release 0.3. A guess is that the fill, which loads only those disks, has them marked
as slow and replaced. The benchmark now reports `drained_gib`.

| Case, one run each | Result |
|---|---|
| 24 disks of 192 MiB that take 40 ms more, at Zipf 0.99, on a loaded host | A drain raises the p99 from 105 / 231 to 122 / 475 ms. Before writers waited for a small ring, it reached 2,654 / 2,228, and without the larger spill area writes once failed after 30 s. |
| The emulated drives of the comparison with Ceph, with three disks a server and no flash | 10.3 MB/s of copied blocks at a p99 of 53 / 99 ms. Other reads had a p99 of 90 ms beside studies, against about 400 in 0.3. Ceph was not run again. |

## Spill area

It is a policy without stored state, like the zones: the return finds its blocks by reading the slot headers. Without a return, a study
would take 19 more seeks for each hour of storm (reasoned). A permanent log structure was rejected for the same reason. Without spilling, a rolling restart at 1.5 times
the reference load had a longest write of 6 s, against 2.1 s with direct writes and 0.6 s with spilling (simulated).

The first version freed a spill slot without reading the new one back, like a client's write. But a client's write goes to three disks, whereas a return can move a
last copy, or one that a move has verified. The read-back costs a third seek for each block in idle time, and one eviction of the drive's cache for 1,024 blocks.

## What failed

- A returning block whose zone was down to its reserve chose a new home for the whole extent.
- A destaging round takes all its slots before it frees any, and so overflowed small zones: an aged extent read in 218 instead of under 150 ms.
  Such a round now spills, or commits early.
- A ring yielded to a saturating volume after each request, because a deep queue always has an old one (write p99 100 ms, limit 76). Exempting
  only busy volumes made it worse, since a volume that waits stops being busy. The ring now keeps the disk for 40 ms after each yield.
- The benchmark filled its image with 64 KiB writes, which the log paces like a real disk. It now uses 1 MiB.

## Rates before the time accounting

    bench/storm/run.py --scenarios nearline --disk-gib 32 --extent-mib 128 --baseline-seconds 15 --sample-verification [--flash-mib 2048]

drains 4 of 120 `nearline` disks at the [reference load](../docs/operations/evacuation.md#benchmark), with 20 disks a server. These are three **measured** rounds that alternate with
release 0.3, on a virtual machine with 32 AMD EPYC cores. Every read was verified. Rates are MB/s per healthy disk, and pairs are read / write.
In the runs marked †, the machine waited long for its host's processors: 869 to 1,291 s in a round of this release, against 4 s in the third.

| | Round | To the last cutover | To three copies | Seconds | p99 before (ms) | p99 in the storm (ms) |
|---|---|---|---|---|---|---|
| Hard disks only | 1 † | 10.9 | 11.8 | 108 | 26 / 44 | 98 / 146 |
| | 2 † | 13.2 | 14.4 | 90 | 45 / 63 | 78 / 117 |
| | 3 | 16.3 | 18.2 | 73 | 28 / 44 | 31 / 52.5 |
| | Target | 18 | | 300 | | 34 / 52 |
| With flash | 1 † | 17.0 | 17.1 | 68 | 26 / 2.8 | 50 / 48 |
| | 2 † | 16.7 | 17.1 | 70 | 29 / 13 | 61 / 61 |
| | 3 | 18.8 | 19.3 | 62 | 26 / 2.7 | 31 / 4.2 |
| | Target | 20 | | 300 | | 32 / 8 |
| Release 0.3, `--disk-gib 12` | 1 | 2.8 | 3.8 | 39 | 31 / 202 | 33 / 215 |
| | 2 † | 2.3 | 2.9 | 47 | 43 / 219 | 55 / 244 |
| | 3 † | 2.3 | 2.9 | 47 | 34 / 207 | 48 / 232 |

No run reaches its target rate, and only round 3 keeps the p99 within 1.25 times or 5 ms. The drains of 0.3 moved only about 12 GiB, a quarter of the intended data,
which understates its rate.

### Other loads

These are single **measured** runs with the default extents of 1 GiB, `--disk-gib 160`, and no [read cache](../docs/design/io-scheduling.md#read-cache) unless stated. Two clusters shared the 32 cores and
kept 18 to 26 of them busy, which raises the p99. **Bold** misses the [benchmark's](../docs/operations/evacuation.md#benchmark) limit.

| Load | Log | To the last cutover (target) | To three copies | Seconds | p99 before (ms) | p99 in the storm (ms) |
|---|---|---|---|---|---|---|
| 0.4 | Hard disks | **18.2** (26) | 20.8 | 154 | 23 / 35 | **32 / 42.1** |
| 1 | Hard disks | **14.8** (18) | 16.8 | 189 | 26 / 44 | **34.0** / 48 |
| 1 | Flash | **15.5** (20) | 16.8 | 139 | 27 / 2.4 | **33 / 10** |
| 1, `--read-cache-share 0.01` | Flash | **16.3** (23) | 18.1 | 132 | 25 / 2.4 | **34 / 15** |
| 3 | Hard disks | Nearly stops | | 60 | **10,304 / 42,498** | **41,427 / 60,822** |
| 3 | Flash | Nearly stops | | 61 | 85 / **4,399** | 67 / **1,798** |
| `mixed-sizes`, alone on the machine, with `--full-disk-gib 12` and extents of 128 MiB | Hard disks | 11.9 (10) | 15.2 | 37 | 78 / 81 | 81 / 95 |

The drains of the first four rows moved only 325 or 249 GB instead of 687, for an unknown reason. A disk thus had two or three moves, and idled in the tail.
While all had work, the disks of the second row transferred 17.5 MB/s of copies. Load 1.7 and drains of five minutes are not measured.

Release 0.3 ran pgbench at 17 transactions a second with one client, and at 57 to 58 with eight.
