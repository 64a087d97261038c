# The path to a real disk

## Problem

On the virtio disk, writes reached 600 to 1,200 a second, a request at queue depth 1 took 3 to 6
times the device's time, and there was no drain comparison with Ceph.
[docs/performance.md](../docs/performance.md) has the current figures.

All figures are measured. "Quiet" is a 32-vCPU guest that runs nothing else; "loaded" is eight of
its vCPUs while compilers use the others and the disk. Each series alternated its
variants in three rounds. The rejected polling is close to `busy_poll` in commit `e209696`.

## Where the time goes

`perf record` of the `block`, `io_uring`, `ext4` and socket tracepoints, loaded, over TCP, before
any change. Typical values from single requests; tracing adds to each.

| Step, us | Read | Write |
|---|---|---|
| The client sends, until the last server runs | 45 | 135 (three blocks, one after the other) |
| Receive, checks, submission | 30 | 65 |
| Pinning 17 pages and issuing the request | 25 | 30 |
| Data request | 110 | 190 (three on one device) |
| Inode write | | 110 |
| Cache flush | | 130 (two in series) |
| From the interrupt until the server runs | 35 | 55 |
| Checksum and response, until the client runs | 80 | 35 |
| Client | 30 | 20 |

- The device is one host thread: three requests complete together, after three service times.
- Nothing is punted to io-wq, and a write costs no journal request.
- Each write changes the file's modification time, and ext4 without a journal writes the inode in
  every `fdatasync` that finds it changed. fio on one file pays that once per 4 ms tick; twelve files
  pay it on nearly every write. A block device has no such request. Flushing through a second,
  clean file would avoid it, but no file system promises that this covers another file.

## Writes

The 600 to 1,200 a second did not reproduce: the unchanged code wrote 6,500 to 7,200. At times,
probably after many gigabytes of first writes, the host slows the whole disk: fio fell from 25,000 to 3,400 a second
in one such period. The earlier comparison ran after creating 52 GB of files. Figures are therefore
ratios within pairs of short runs.

| Change, quiet | 1,000 writes a second | fio in the same pair | Decision |
|---|---|---|---|
| None | 6.7 / 6.5 / 7.2 | 25.5 / 25.4 / 32.4 | |
| One `fdatasync` for all completed writes, from four writes in progress | 8.6 / 8.2 / 8.3 | 28.5 / 25.0 / 23.5 | Kept |
| Huge pages and `IORING_SETUP_COOP_TASKRUN` | 7.6 / 5.5 / 7.7 | 28.9 / 22.6 / 31.5 | Kept for reads: 27.9 / 27.8 / 28.6 against 24.0 / 23.6 / 27.2 |
| Files not prewritten, just after their first fill | 3.0 / 5.5 / 3.7 | 3.4 / 9.6 / 23.3 | Default unchanged |

`RWF_DSYNC` blocks one kernel worker per write for a flush; several hundred ran on the core that
takes the disk's interrupt. The shared flush needs one more thread hand-off, so a write with few
others in progress keeps `RWF_DSYNC`, as does a drive with forced unit access, where it needs no flush.

The first version counted only the failures of shared flushes. Linux reports a writeback error to one
`fdatasync` per file description, and an `RWF_DSYNC` write includes one, so either kind of write could
take the other's error. Each now waits for the overlapping flushes of the other kind and fails with
them. On a file system without direct I/O every write takes the shared flush. That rule first
applied only with io_uring; on threads, one of two lost writes succeeded (`WritebackErrorTest`). The
figures above were measured before this change. Writes a second of three servers on the virtio disk, in three
alternating runs of 2 s on 8 cores of a loaded machine (measured):

| Queue depth | Before | After |
|---|---|---|
| 3 | 2,250 / 1,996 / 1,852 | 2,680 / 2,067 / 2,578 |
| 6 | 3,045 / 2,953 / 2,832 | 2,827 / 2,578 / 3,206 |
| 32 | 4,451 / 5,563 / 6,049 | 6,431 / 5,318 / 5,941 |

Without `prewrite`, the first fill ran at 3,300 to 4,600 blocks a second instead of 5,100. That cost
ends once a slot has been written. Prewriting only moves it to the start, where it takes hours for
a terabyte.

## Queue depth 1

| Quiet, TCP, us | Read | Write |
|---|---|---|
| Device | 84 to 108 | 169 to 230 |
| Three concurrent durable writes: the floor of a write on one shared device | | 326 to 440 |
| No polling | 342 / 338 / 322 | 897 / 750 / 799 |
| Poll only while a disk request or a call is outstanding | 358 / 338 / 367 | 954 / 799 / 848 |
| The same, with `sched_yield` | 358 / 297 / 338 | 897 / 750 / 709 |
| Poll for 20 ms after each request, with huge pages | 212 / 206 / 179 | 510 / 553 / 489 |

**Wrong guess:** polling for a known event seemed the cheap way, and gained a quarter on the loaded
machine. It gained nothing on the quiet one. The servers apparently have to be running when the
request arrives.

Polling after every request would keep a core per shard busy from about 100 requests a second on,
which is any real load. A server cannot tell one serial client, whose throughput is the inverse of
its latency, from independent arrivals at the same rate. The client can: none of its requests overlap.
It therefore sends a hint, and no other load polls. The price is about six times the CPU time per
request for that client. A thread that gets less than 70% of its core stops for a second.

Three servers with one disk each, loaded, through shared memory, in three alternating rounds:

| us | Read | Write |
|---|---|---|
| No polling | 399 / 395 / 338 | 995 / 1,090 / 881 |
| Polling on a hint | 181 / 208 / 183 | 709 / 831 / 610 |
| And `IORING_SETUP_COOP_TASKRUN`, which spares the polling thread an interrupt | 157 / 175 / 136 | 618 / 733 / 473 |

## Drain

The benchmark had a flaw: the server that one drain emptied received most copies of the next, and
its two disks limited the rate. Each drain now starts from recreated volumes.

Twelve disks share the device, so one copy request per disk is a queue of ten, and a client write
passes that queue up to four times: data, inode and two flushes. Quiet, before the shared flush and
huge pages, with the throttle replaced by a fixed rate:

| Copy request while clients are active | MB/s | Client p99, ms |
|---|---|---|
| 272 KiB, no limit | 472 / 537 / 447 | 12.4 / 14.7 / 16.9 |
| **136 KiB**, at most 70 MB/s per disk | 491 / 439 / 384 | 5.4 / 8.1 / 9.6 |
| 68 KiB, no limit | 355 / 342 / 316 | 4.7 / 4.9 / 6.3 |

With all changes and half as much data again, 136 KiB reach 642 / 529 / 653 MB/s at 4.4 / 5.8 / 4.5 ms.

The idle drain stays at about two thirds of fio's copy rate. Slot headers cost 6%, and about 0.25 s
of a 2 s drain pass before the first copy and after the last. The rest is not explained. Huge pages
for the whole heap raised the share from 76 / 70 / 78% to 85 / 86 / 81% (loaded), so copy batches now
come from the huge page arena; on the quiet machine it went from 54 / 49 / 45% to 66 / 62%, together
with the other changes.

Not tried: one flush per copy batch instead of one per request, estimated at 10 to 20%. It needs
writes that are not yet durable in the `Device` interface and in the crash tests.

## Other sizes

A 4 MiB write costs 176 us of CPU time per block and a 64 KiB write 169 (loaded, tmpfs), so its gap
to reads is the three replicas. One sequential stream is bound by its client thread, which copies
each block three times.
In single quiet runs, the stream went from 0.6 to 1.3 GB/s, probably through shared memory, and
4 MiB reads fell from 8.8 to 5.7 GB/s. Shared memory is not the cause of that fall (loaded: 654 / 698 /
753 reads a second with it, 567 / 618 / 681 without), and no other was looked for.

A 4 KiB write reads and rewrites its block. The writer now keeps its last four patched blocks, so
sequential 4 KiB writes skip the read: eight volumes at depth 1 went from 13,600 / 13,600 / 13,100 to
21,700 / 21,800 / 23,300 a second (loaded, tmpfs, no polling). Random ones gain nothing, and need a
protocol that replicates less than a block.
