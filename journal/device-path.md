# The path to a real disk

## Problem

On the virtio disk, writes reached 600 to 1,200 a second, a request at queue depth 1 took 3 to 6
times the device's time, and there was no drain comparison with Ceph.
[docs/reference/performance.md](../docs/reference/performance.md) has the current figures.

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

Six further rounds, quiet, through shared memory. Nothing was kept:

| Median, us | |
|---|---|
| Read | 153 / 146 / 140 / 153 / 148 / 142 |
| Its mean time in the block layer | 87 / 82 / 83 / 85 / 88 / 83 |
| fio read | 88 / 108 / 94 / 102 / 89 / 86 |
| fio read with registered buffers and files | 82 / 98 / 81 / 91 / 85 / 97 |
| Write | 502 / 578 / 514 / 569 / 522 / 586 |
| Write with a concurrent `fdatasync`, to overlap the inode write with the data | 494 / 569 / 537 / 553 / 578 / 498 |
| Write followed by `fdatasync`, instead of `RWF_DSYNC` | 618 / 578 / 561 / 659 / 733 / 553 |
| fio write | 171 / 171 / 175 / 206 / 228 / 191 |
| fio write with registered buffers and files | 198 / 224 / 208 / 212 / 202 / 198 |

Registration saves fio at most 12 us of a read and nothing of a write, so it was not built. On this
host the read's ratio, 1.4 to 1.7, varied with fio's time rather than its own; the 230 us of an earlier
run did not recur. Three concurrent writes to twelve files took 395 to 553 us in three rounds, and
over 3 ms in the others. That is at least 2.3 times one write, before any message or copy.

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

### One flush per batch

Commit `4d354a8` writes the requests of a batch without `RWF_DSYNC` and flushes once. MB/s at client
p99 in ms:

| Copy request while clients are active | Quiet | Loaded |
|---|---|---|
| **136 KiB, each durable** | 174 / 508 / 370 at 15.6 / 6.4 / 24.1 | 612 / 572 / 641 at 8.6 / 8.3 / 7.9 |
| 136 KiB, one flush | 659 / 715 / 668 at 11.6 / 9.3 / 10.6 | 619 / 685 / 777 at 15.4 / 11.3 / 12.5 |
| 68 KiB, one flush | 574 / 574 / 565 at 5.6 / 5.8 / 6.2 | 500 / 539 / 638 at 12.3 / 9.1 / 7.1 |

**Wrong guess:** the estimate was a free gain of 10 to 20%. The rate does rise, but so does p99,
because more copy data is queued at any time. Rejected: it does not beat the 642 MB/s at 4.4 ms above,
and adds unflushed writes to the `Device` interface. The first quiet series is the evidence against
this decision. It always ran first, just after a write test, and its low rate is not explained.

## Idle drain

The idle drain reached two thirds of fio's copy rate. Huge pages for the whole heap had raised the
share from 76 / 70 / 78% to 85 / 86 / 81% (loaded), so copy batches come from the huge page arena.

`/sys/block/vda/stat` showed the main cause: 11,900 reads, 35,600 writes and 9,000 flushes for 1.7 GB.
A journal commit has the priority of a client, and counted as client activity. Every batch ends with
one, so the copies limited themselves to one request of 136 KiB at a time. The same drain now takes
about 1,500 reads, 6,500 writes and 1,300 flushes. Scrubbing, arming and the journal add under 2% to
the bytes; slot headers add 6%.

| MB/s | Quiet | Loaded | Decision |
|---|---|---|---|
| Before | 724 / 731 / 242 | 526 / 667 / 444 | |
| Commits are not client activity | 1,184 / 1,418 / 699 | 1,169 / 1,331 / 1,267 | Kept |
| And the scheduler wakes on a flag instead of polling every 50 ms | 997 / 1,135 / 1,333 | 1,197 / 1,360 / 1,389 | Removed |
| And eight moves per disk instead of four | 1,248 / 926 / 1,082 | 1,424 / 1,432 / 1,435 | Rejected |

The drain is now timed until `evac disk drain --wait` returns. That took up to 250 ms after the last
copy, because a busy disk slows the controller's answers and the command polls at nine times their
latency. The interval is now at most half of the estimated remaining time.

Two further series, loaded, in random order; each variant below the second row includes that row:

| | MB/s |
|---|---|
| The third row above | 1,445 / 1,400 / 1,445 / 1,445 / 972 |
| A move that waits for its cutover does not count against the limit | 1,574 / 1,444 / 1,550 / 1,476 / 1,448 |
| Eight moves per disk | 1,396 / 1,465 / 1,555 / 1,526 / 1,458 |
| One contiguous buffer per write instead of 32 | 1,573 / 1,488 / 1,339 / 1,528 / 939 |
| Batches of 2 MiB with one flush | 1,478 / 1,349 / 1,338 / 1,378 / 975 |
| Batches of 4 MiB with one flush, contiguous buffers | 1,548 / 1,498 / 1,541 / 1,581 / 1,081 |
| Second series: the second row | 1,315 / 1,173 / 1,236 / 1,269 |
| 16 batches per disk instead of 4 | 1,368 / 1,406 / 1,185 / 1,312 |
| And 16 requests per disk instead of 4 | 1,358 / 1,311 / 1,259 / 1,391 |

The wake-up and the uncounted cutover (commit `c6ad507`) gain about 5% each at best. They were
removed because the `sustained` storm on 31 `hdd` disks (loaded) ran at 8.0 / 4.7 / 3.1 / 11.5 MB/s per
disk with them and 11.7 / 15.0 / 13.7 / 12.9 without. The first three pairs also differ in other
commits, and no mechanism is known. Two later runs without them had 15.8 and 8.3, so it may be noise.

### The device's limit

One fio run after the drain overlapped the scrubber, and varied from 436 to 1,195 MB/s. The benchmark
now takes the faster of two runs, just before and just after the drain. fio's settings matter more:

| fio with 1 MiB requests and `O_DSYNC`, loaded | MB/s copied |
|---|---|
| Eight jobs at depth 2, 4 KiB pages (`device`) | 855 / 873 / 722 / 738 |
| One job at depth 16, huge pages | 1,655 / 1,949 / 1,647 / 1,708 |
| One job at depth 64, huge pages (`tuned_device`) | 2,604 / 2,129 / 2,109 / 2,330 / 1,893 |

The last row is paired with the first row of the previous table, so the drain has 51 to 69% of the
best fio rate. Slot headers and the 0.1 s of start and end explain about 14 points. With a queue of 20
requests the device moves the drain's bytes at 1,600 to 1,800 MB/s, and why fio's are faster is open.

In the run against Ceph (quiet, with commit `c6ad507`, on a host whose disk was slow), the idle drain had
579 / 930 / 846 MB/s, `device` 980 / 674 / 705 and `tuned_device` 667 / 543 / 556. The loaded drain had
619 / 694 / 560 MB/s at 30.7 / 4.5 / 6.9 ms, and Ceph with one backfill 338 / 141 / 153 MB/s.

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
