# The map service at fleet size

## Problem

At first, one thread in each controller served heartbeats, lookups, the watch and, in the leader, all moves.
The first run of `bench/map/run.py` (600 servers, 3.7 million entries, load average 57 on 32 cores)
collapsed. Lookups alone had a p99 of 1.4 s, cost the leader its office and made 63 healthy disks
`offline`. With 400 disks flagged, `evac status` failed.

The ready queue is FIFO, and one connection could add 1,024 requests to it at once. Heartbeats waited
behind them, so disks looked unavailable, so `status` and the scheduler scanned all extents without
yielding. Clients hedged after 100 ms, which tripled the load. A random map access costs several
hundred nanoseconds in a virtual machine, five times the estimate that the design rested on.

## Changes on one thread

The machine was too loaded to measure each change alone, so most figures are for groups.

| Change | Reason or effect |
|---|---|
| Lookups take turns by connection, 128 in a round | Backpressure. Refusing a small lookup costs almost as much as answering it. |
| No hedging while the controller answers other lookups | Removes the amplification |
| Admission queues with `overloaded` for large lookups, opens, registrations and snapshots | 10,000 cold clients finish without an error |
| Snapshots and large lookups get half of the thread's time | One in each round was not enough: with 20 ms rounds the watch fell behind, and the leader changed three times in a cold start. |
| At most 2,000 early heartbeat answers a second | Each commit of 127 pages concerns about 340 shards (calculated). |
| A backlogged leader waits for a shard's view before it sends `synchronize` | Otherwise the shard polls all three controllers at once. |
| A restarted controller first answers older heartbeats with a retry hint | No snapshot is sent after a restart. |
| Clients pause their latency reports, to 1,000 a second in all | 10,000 clients would send 50,000 a second to each controller. |
| Scans yield; disks are indexed by id, stored id and server | `status` and queue rebuilds no longer block the thread. |
| Twelve concurrent ranges in a snapshot; huge pages | A start took 50 s at load average 80 before, and takes 4 to 6 s on an idle machine. |
| A busy leader refuses a quarter of its lookups | Clients settle on the other controllers. Removed with the threads below. |
| A busy leader sends to each server every 200 ms | `sendmsg` was 30% of its time. Before: 211,000 to 284,000 cutovers a minute; not measured alone. Now 100 ms. |
| No search for a target while no disk has room | In a full fleet, each of 370,000 blocked extents examined 12,000 disks. |

## What did not work

- Admission queues without turns. Lookups still filled the ready queue, and the leader changed five
  times in 15 s.
- A cached largest room that ignored reservations. A few disks with room, all of it reserved, kept
  every search exhaustive.
- Sampling 5 disks instead of 16 for a new extent showed no gain: creating the map took 218 s before
  (load average 55) and after (load average 99).
- Starved of CPU, with over a million queued extents, a leader made no cutover for a minute. Late
  heartbeats leave extents undecided, `start_moves` discarded the whole queue without yielding, and
  that made more heartbeats late. Each round now examines 2,048 elements. Before that was found, the
  leader got two other guards, which did not end the stall: it starts no moves while its ready queue
  is long, and its cutovers count as renewals.

## Threads

With those changes a controller reached 211,000 to 284,000 cutovers a minute and a lookup p99 of
133 to 195 ms. A lookup costs about 20 us, over half of it in system calls, so 33,000 a second and
the heartbeats filled the thread.

| Option | Verdict |
|---|---|
| A second listener for lookups | Needs another address in every configuration, and leaves TLS handshakes and the system calls of heartbeats on the main thread. Not built. |
| `SO_REUSEPORT` | A second controller started by mistake would share the port without an error. One thread accepts and deals out the sockets instead. |
| A reader-writer lock on the map | A commit of 127 pages would block all lookups for a millisecond. Not built. |
| Immutable pages, and an index for each thread | Chosen. No lock; an index has 233,000 elements, and a revision reaches it as one message. |
| Scheduling divided among the controllers | Reservations and the throttle would have to be shared. Not needed at this size. |

Lookups were never linearizable: any controller answers from its watch, at or above the revision
that the client names. A thread receives a revision before any answer that the main thread completes
later, so a connection sees the same order as before. Opening a volume still commits on the main
thread.

Steps, measured once each on 8 cores of a loaded machine, with 10,000 lookups a second. The 8 cores
limit the rate, so the main thread's time for a cutover is the figure to compare. It includes the
heartbeats.

| Step | Cutovers a minute | Main thread, cores | us for a cutover |
|---|---|---|---|
| Connection threads, an etcd thread, and 16 commit lanes on one queue | 182,000 | 0.64 | 211 |
| The leader's requests to shards on two threads | 246,000 | 0.56 | 137 |
| Prefetching in placement and heartbeat answers; `reserve` in the decoder | 264,000 | 0.57 | 130 |
| The same on an idle machine of 32 cores, beside 100,000 lookups a second | 585,000 | 0.95 | 97 |

The first row's three changes were not measured apart. The lanes follow from arithmetic: 500,000
cutovers a minute are 131 transactions of 127 pages a second, so four lanes need a round trip below
30 ms, and a replacement, which is one commit, has a p99 of 52 to 60 ms under this load. The gain of the third row is within the noise.

With one-block extents on the same 8 cores, the end-to-end rate rose from 154,000 moves a minute (one
run) to 231,000 to 267,000. That comparison includes the changes to pacing and to the data path.

Costs: an idle controller of 600 servers uses 0.55 cores instead of 0.25, because each heartbeat
wakes two threads twice, and its peak memory rose from 918 to about 1,100 MiB.

Wrong guesses and traps:

- The connection threads first checked every method against the general policy. That refused a
  controller's requests to itself, and so its HTTP interface under TLS. They now authorize only what
  they answer.
- Connection numbers, which order the heartbeats of a shard, were counted by each RPC server. With
  several servers they have to be counted by the process.
- Five load processes were each 78% busy, and the lookup p99 of 4.1 to 4.2 ms included their queues.
  The benchmark now uses ten. That gained less than expected: the p99 of the ten-minute run, at
  568,000 cutovers a minute, was 3.9 ms.

## A nearly full fleet

The simulation reported a 90% full fleet as blocked, with planned moves limited to 82%. That fleet
cannot exist. A 64 KiB block takes a slot of 68 KiB and the journal 1/32 of the disk, so data fills at
most 91.2% of the raw capacity, and clients stop at 87.5%. The stand-in disks had allowed 99%. They
now use the limits of the block store, and a fill level is given as a share of what clients can write.

The reserve for repair is the 3.7% above the clients' limit. The 5.5% below it only let thin volumes
grow after a drain, which on a 4 TB disk is 220 GB. It is now 1 GiB, within 1.5% and 5.5% of the disk.
It cannot be 0: once every healthy disk is at the clients' limit, a growing extent needs three
flagged disks, and the drain would be what makes a write fail.

## fsck

It checked one volume at a time, so with 40 volumes of 150 extents on 400 disks each volume waited
for its busiest disk while most were idle. The checks of one disk also took turns after every MiB.

| Cluster (`hdd`, loaded machine, two or three runs) | Before | All volumes at once | And 8 MiB batches | Disk limit |
|---|---|---|---|---|
| 20 disks of 180 MiB, 8 volumes | 3.6 to 3.8 s | 3.2 to 3.6 s | 2.0 to 2.1 s | 1.7 s |
| 400 disks of 19 MiB, 40 volumes | 2.8 to 3.0 s | 1.9 to 2.1 s | | 0.3 s |

The second cluster ran at a load average of 130, and its 7.5 GiB of copies are also work for the
processors. The cluster on which it had not finished in 25 s was not rebuilt.

## What remains

The leader's main thread is bound by memory latency, and its profile is flat: the queue rebuild 12%,
applying the watch 11%, heartbeats 13%, building transactions 8%, placement 8%. The next step is to
answer heartbeats from the connection threads, which a fleet beyond 2,400 servers needs first.
