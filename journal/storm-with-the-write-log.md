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

## Result

On real processes, the one undisturbed run of three gave [16.3 MB/s, and 18.8 with flash](../docs/performance.md#storm), against 20.3 and 22.2 simulated.
With hard disks only, 8 of its 73 s followed the last copy; the rest of the gap is not traced. The drains were short and had extents of 128 MiB.
On 24 disks of 192 MiB that take 40 ms more per request, a drain raised the p99 from 1.4 / 1.8 to 2.3 / 2.8 s (one run on a loaded host). Release 0.3 had
an idle read p99 of 0.2 s there and 7 s in the drain, so the log has made the idle case worse.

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
