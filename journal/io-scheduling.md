# I/O scheduling on one disk

## Problem

The main figure is the copy rate of an `hdd` disk that also serves 21 reads and 20 writes a second,
with client p99 within 1.25x. The starting queue model charged every copy request a seek, so it had
to trade request size against latency and peaked at 14 MB/s with 512 KiB requests.

A request that starts where the last one ended pays no seek. A copy can therefore be sent as small
consecutive pieces: the disk streams at full rate while no client is waiting, and a client waits for
one piece. Only the return to the stream after a client costs a seek.

Roofline: clients leave the disk idle 65% of the time, in gaps of 24 ms on average. 72% of that time
remains after the return seek, which at 141 MB/s of payload is 66 MB/s, or 33 MB/s read plus 33 MB/s
written. Each 4 MiB batch also pays a seek to start reading, one to start writing, and a commit.

## Measurements

All simulated in virtual time with the production engine: `store_benchmark copy 16 zipf`, 16 MiB
extents aged by two rewrites per block, four copy streams, 600 s. Variants are one-line changes.
Without copies, read p99 is 27.3 ms and write p99 (slowest of three disks) 33.4 ms. The p99 values
vary by about 1 ms with the random sequence.

| Piece | Copy MB/s | Read p99 ms | Write p99 ms | Worse ratio |
|---|---|---|---|---|
| 68 KiB | 24.6 | 29.9 | 34.7 | 1.10 |
| 136 KiB | 24.8 | 30.5 | 35.7 | 1.12 |
| **272 KiB** | 25.3 | 30.4 | 36.8 | 1.11 |
| 544 KiB | 26.2 | 33.0 | 40.4 | 1.21 |
| 1,088 KiB | 27.7 | 35.5 | 41.7 | 1.30 |
| 2,176 KiB | 30.1 | 41.9 | 45.3 | 1.53 |

The first choice was 136 KiB. 272 KiB has the same latency and half the wake-ups, each of which is
idle disk time in a real process. 544 KiB gains 4% and leaves almost no margin for the network.

Repeated with the short first piece (see below) and seeds 1 to 3 (`store_benchmark copy 16 zipf SEED`):

| Piece | Copy MB/s | Worse p99 ratio |
|---|---|---|
| 68 KiB | 24.6, 24.8, 24.6 | 1.08, 1.10, 1.13 |
| 136 KiB | 24.7, 24.9, 24.7 | 1.10, 1.11, 1.12 |
| **272 KiB** | 25.0, 25.2, 25.0 | 1.13, 1.12, 1.15 |
| 544 KiB | 25.6, 25.8, 25.5 | 1.19, 1.16, 1.15 |
| 1,088 KiB | 26.6, 26.9, 26.7 | 1.26, 1.22, 1.24 |
| 2,176 KiB | 28.7, 29.0, 28.8 | 1.42, 1.40, 1.39 |

Each rule removed by itself, with 136 KiB pieces (24.8 MB/s with all of them):

| Removed | Copy MB/s | Note |
|---|---|---|
| A preempted stream resumes first | 4.7 | Streams interleave, and every piece pays a seek |
| Reading through holes of up to 16 slots | 22.8 | |
| A finished batch queues behind the other streams before it commits | 23.5 | Shares one commit among batches, without a timer |

One stream alone reaches 23.6 MB/s, so the copier needs little concurrency per disk.

## The first piece after a client

The request that returns to a stream pays a seek, so a client that arrives then waits up to 9.8 ms.
With one slot in that request it waits up to 8.5 ms. Simulated as above, one run each:

| Extents | First piece | Copy MB/s | Read p99 ms | Write p99 ms |
|---|---|---|---|---|
| 4 MiB | 272 KiB | 24.9 | 31.5 | 39.8 |
| | **68 KiB** | 24.6 | 30.5 | 38.2 |
| 16 MiB | 272 KiB | 25.3 | 30.4 | 36.8 |
| | **68 KiB** | 24.9 | 30.3 | 35.8 |

## Simulated against measured

In real processes (31 disks, 16 to 19 MB/s each, two runs), the modelled disks were busy 81 to 82% of
the time. Gaps between the pieces of a stream took 3.5%, and the rest had no batch queued. Eight moves
per disk instead of four did not change that.

## Floor

Strict priority starves copies under client saturation. After 200 ms without a background request,
the first background stream gets 1 MiB without preemption, which is 7% of the disk's time. At normal
load a client busy period that long is rare. Among background classes, one that has waited 1 s goes
next, but clients can still preempt it, so starvation of the scrubber never shows in client p99.

## Service time

`StoreStatistics::service_time` feeds the detection of slow disks. An average of all requests would
fall from 8.5 ms to about 2 ms on a disk that copies, and make its healthy peers look slow. It
therefore ignores sequential requests on a rotational disk, and is scaled to one slot otherwise.

## Not done

- Arming a whole zone ahead of a copy would remove its commits, for perhaps 1 MB/s more.
- Client requests are not sorted by position: the `hdd` model charges every seek alike.
- The figures contain no wake-up latency and no real I/O. The storm benchmark measures those.
