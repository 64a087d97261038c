# Opening and scrubbing 20 TB disks

## Problem

A server with twenty 20 TB disks must open in two minutes on eight cores, with 2.4 GiB a disk. The estimate
of 2 to 4.5 minutes came from one 4 TB disk in virtual time. `restart_benchmark` measures full-size disks
instead. They share one image that has only the journal, so memory is needed only for the indexes. Five
disks on one thread took 380, 408 and 361 s, and blocked that thread for over 4 s at a time.

The estimate was wrong in three ways. CPU time is not linear, because a 2 GiB index misses every cache and
the TLB. The old benchmark placed its armed slots side by side, which hid half of their seeks. And it
counted glibc's heap, whereas `evac` uses mimalloc, whose size classes are up to 25% apart.

## Limits

| Resource | Limit for one `aged` disk of 244 million blocks |
|---|---|
| Armed slots | 4,096 requests of 12.6 ms on `nearline`, which charges a random seek at any distance: 52 s |
| Journal | Two snapshots and the records between them: 4.3 GiB, or 31 s at 150 MB/s |
| CPU | The scan needs the end of the journal, so the replay has 68 s. That is 14 s a disk on the server's four threads, or 27 s on eight cores. |
| Memory | 3 bits for the owner, 30 for its counter and 14 for the slot: 1.3 GiB. `shared` has a clock of 43 bits: 1.7 GiB. |

## Steps

Measured on an AMD EPYC guest, with the `longest` journal and five disks to a thread and two cores. One run
each, unless several are listed. The CPU time of one image varied by 30% between runs, partly with the cost
of touching new memory in the guest.

| Step | `aged`: time; CPU per disk, s | `shared` |
|---|---|---|
| Before | 380, 408, 361; 66, 72, 62 | |
| Fields in bits, a table of writers, read-ahead, skipping the groups that the older half has supplied | 297; 50 | |
| The same with huge pages, not kept | 279; 46 | |
| Replay on worker threads, prefetching for a page's `put` records, one pass over a group instead of three | 139, 139; 34, 34 | |
| The allocator is built during the scan | 124; 31 | |
| The same with huge pages, not kept | 120; 29 | |
| Rotation at 1.25 times the snapshot instead of 1.5 | 108, 100, 117; 24, 19, 28 | 133, 117, 117, 119; 32, 26, 27, 26 |
| At least 16 snapshot pages a commit instead of 4 | 108, 111, 105; 23, 24, 21 | 116, 107, 105; 24, 20, 18 |

The steps within a row were not timed separately. The three runs before were alternated with the last row,
except the first, which preceded it. Images were being written on the guest's other cores during that
run, the 124 and 120 s, and the first run of each kind at 1.25.

The first guess was that the bytes of the journal dominate. They never did: 36% of the CPU time was three
dependent cache misses per `put`, and 25% the passes over each entry. The last step gains little for `aged`,
less than the noise, and was kept for `shared`. It adds 0.3 ms to each copy of an awaited commit during a
snapshot. Earlier rotation doubles the number of snapshots. Huge pages gain 4 to 6%, and would have changed
the memory of every storage server.

Later runs of shorter journals were no faster: `archive` took 92, 117 and 108 s, and `aged` at its `shortest` 98, 106
and 108 s, with half the bytes to read and 18 to 29 s of CPU. That was not profiled. The time therefore depends
on this guest at least as much as on the journal, and the margin to 120 s is small.

## Memory

`aged` went from 2.50 to 2.06 GiB. `shared` went from 4.2 GiB (the old benchmark's 18.6 bytes a block) to 2.54, and misses the
target by 6%. A group of its 64 blocks takes 616 bytes, which mimalloc rounds to 640. The next class, 512,
would need a clock in seconds. The clock now advances in steps of 4,096 ns, which saves 12 bits and still lets one
writer do 244,000 writes a second without running ahead.

The first version chose a table only when a value did not fit. A group whose field was already 64 bits wide
fits everything, so it never got one. Groups are now also packed again when they outgrow their allocation.

## Rejected on paper

| Option | Reason |
|---|---|
| Eight storage threads by default | It doubles every client's connections |
| Fewer armed slots | Each costs 12.6 ms at a start, but a write that finds none costs two more seeks |
| Reading the armed slots during the replay | Their set is known only at the journal's end, and interleaving adds a seek to each chunk |
| An index on disk, paged in on demand | It removes both costs, but adds a seek to cold reads and a second structure to recover |

## Scrubbing

The scrubber paced each batch from its own start, so a batch that clients delayed lost that time for good. In
`scrub_benchmark` (simulated, one seed), a 20 TB disk reached 11.3 MB/s of the 14.7 that it was paced at, and 15.0 at the
doubled pace of a late pass, against 13.2 needed. With one running deadline per extent it reaches 14.6 and 19.3.

The same benchmark showed what is left. With scattered writes, armed slots cover too few of 15,000 extents, and
the write p99 is 225 ms instead of 72. More armed slots would cost the time to open. Writing to an armed
slot of another zone would avoid the commit, but scatters the extent; it was not tried.
