# More than one core for a volume

## Problem

One thread runs all requests of a volume, because one writer orders the writes to each block. With
4 MiB requests that thread was saturated by socket copies and TLS, while the protocol itself took
little of it.

## Options

| Option | Verdict |
|---|---|
| Several clients that share a generation, each with a part of the blocks | Not built: ownership, settling and fencing would span threads, and connections would multiply |
| Threads that own the sockets | Not built: two more thread switches for every 64 KiB request |
| The loop keeps all state, and lends single large transfers to a pool | Chosen |

A job is one non-blocking step: receive and decrypt into the destination, or encrypt and send. A
cancellation waits for the running step, so the rule that a destination is not accessed afterwards
needs no reference counting.

## Measurements

fio through the library, 4 MiB requests, six one-disk servers on tmpfs, 8 cores for everything. Three
alternating runs of 2 s, in requests a second.

| | Without workers | With workers |
|---|---|---|
| One volume, reads at depth 4 | 634 / 649 / 647 | 745 / 636 / 795 |
| The same at depth 8 with TLS | 402 / 469 / 425 | 679 / 625 / 672 |
| One volume, writes at depth 4 | 155 / 152 / 156 | 238 / 266 / 270 |
| The same with TLS | 107 / 122 / 116 | 217 / 232 / 236 |
| Two volumes, reads at depth 4 | 1,032 / 1,214 / 1,139 | 1,104 / 1,125 / 1,146 |
| The same with TLS, which leaves no core idle | 800 / 727 / 832 | 641 / 601 / 646 |

One volume through NBD, five runs of 1 s: reads rose from 288 (275-449) to 362 (350-415), and writes
from 157 (121-179) to 233 (204-268). Reads gain least, because the checksum and the caller's own work
stay on the loop. Without idle cores, workers only add thread switches.

## What failed

- **Workers on storage servers**, for the disk copy, its cipher and the socket: a 4 MiB read cost
  the servers 4.8 ms instead of 2.9, and eight volumes fell from 3,196 to 1,931 reads a second (one
  run on 32 busy cores). The shards already use several cores.
- **A threshold of 256 KiB** was reached by batches of the 64 KiB mix, which then took 6% more CPU
  time. At 512 KiB the difference was within the noise on Zen 5, but on Zen 3 the mix through NBD took
  279 (277-284) us against 229 (228-237) for `896939c`. The threshold now applies to one payload. On a
  noisier host that gave 239 / 291 / 303 against 233 / 252 / 275, and with encrypted disks 247
  (243-285) where it had been 280 (277-282).
- **Copying a library write on a worker** let the close of its volume overtake it. An existing test
  found that.
- **Each worker filled a buffer cache of 64 MiB** with what the loops had allocated, so 32 stalled
  TLS readers grew a gateway to 2.3 GiB.
- **Workers on a busy host** halved throughput: 416-521 reads a second against 941-1,071 without,
  with eight volumes at a load of 40 on 32 cores. The workers waited for a core four times as long as
  they ran. Letting an idle loop run its own queued jobs did not help (484-639 against 885-996), and
  would block a storage thread during recovery.
- **Counting the loop's preemptions** as the sign of a busy host restored that case, but the threads
  that a loop wakes preempt it briefly, so one volume's writes gained only 1.4 times.

## The rule for spare cores

A loop keeps its transfers while it waits for a core for more than a third of the time that it runs,
by the kernel's `schedstat`. On the busy host that gives 1,202-1,460 reads a second against 1,320-1,422
without workers. One volume on the 8 cores above, as the median of three or four runs:

| Gain from workers | Reads | Writes |
|---|---|---|
| Library | 1.0 | 1.8 |
| Library with TLS | 1.7 | 1.8 |
| NBD | 1.1 | 1.3 |
