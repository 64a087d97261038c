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

## Version 0.1.2 on 32 cores

Real etcd members (data on a local disk) and controllers, without TLS. Fake servers send real
heartbeats and answer moves without data, at most 600,000 a minute. All run on one otherwise idle
machine with 32 AMD EPYC cores. The figures are from one run of version 0.1.2, which takes 13 minutes.

    ./build.sh release evac map_load
    bench/map/run.py

| Figure | Target | Result |
|---|---|---|
| Cutovers a minute for ten minutes, beside 100,000 lookups a second | 500,000 | 586,000; lowest minute 559,000 |
| Lookup p99 meanwhile, from 1,000 clients | 5 ms | 3.5 ms (median 0.23 ms) |
| Replacement of a replica meanwhile, p99 | | 64 ms |
| `evac status` meanwhile, slowest | 1 s | 0.30 s |
| Cores meanwhile: leader, its main thread, a follower, the busiest etcd member | | 3.6, 0.95, 2.3, 3.3 |
| etcd's size meanwhile | Levels off | From 71 MiB to 822 MiB in four minutes, then constant |
| Controller memory, peak | 2 GiB | 1,264 MiB |
| Lookup p99 without moves | | 1.2 ms |
| Controller start in a storm, until it answers `status` | 10 s | 5.0 s |
| Leader killed: election; next cutover | 3 s | 1.4 s; 1.9 s |
| 10,000 cold clients each open a volume and load 3,726 entries | No collapse | 7.7 s; slowest replacement 40 ms |
| 600 servers start at once | No collapse | 6.6 s with new disks; 5.2 s after a restart |

The leader's main thread is the limit for cutovers, and needs a core of its own.

Heartbeat cost grows with servers and their threads. Without moves, measured on 8 cores of a loaded
machine with `--phases idle`:

| Servers of one thread | Controller, cores | Its main thread | All servers start at once |
|---|---|---|---|
| 600 | 0.5 to 0.6 | 0.23 | 6.3 s |
| 2,400 (`--server-count 2400 --volume-count 40`) | 1.2 | 0.53 | 36 s, with new disks |

## Versions 0.2.0 and 0.1.2 on 8 cores

No idle machine of 32 cores was available. On 8, the default of 100,000 lookups a second alone gave a
p99 of 150 ms, the storm then changed the leader twice in a minute, and the run was ended. These runs
alternated with `--lookup-rate 10000 --cutover-seconds 120`, on commit 0245b0d and on 896939c. The load
average was 27 to 33 during the cutovers, so they compare the versions and bound nothing.

| Figure | 0.2.0 | 0.1.2 |
|---|---|---|
| Creating the volumes, s | 175, 178, 146 | 104, 82, 86 |
| Cutovers a minute, thousands | 128, 160, 150 | 244, 293, 345 |
| The leader's main thread meanwhile, cores | 0.58, 0.60, 0.60 | 0.60, 0.65, 0.68 |
| The same with lookups only | 0.33, 0.33, 0.34 | 0.26, 0.26, 0.25 |
| Lookup p99 during the cutovers, ms | 31, 31, 30 | 51, 53, 33 |
| Cold clients that timed out, of 10,000 | 5,162, 973, 1,286 | 2,864, 1,125, 621 |
| First cutover after the leader's death, s | 2.5, 3.7, 3.3 | 2.6, 3.1, 2.8 |
| Controller start, s | 13.9, 13.5, 13.0 | 12.1, 12.6, 8.9 |
| Map recovery, s | 97, 88, 86 | |

The rate halved, and the cause was not found. Ten seconds of the leader's main thread had a flat profile:
heartbeats 12%, applying the watch 11%, planning moves 10%, the queue rebuild 10%, latency reports 4%.
The scheduler's limits are unchanged. It starts no move while its thread is more than 25 ms behind, so on a
saturated machine a small rise of the fixed costs could have this effect, but no run shows that.
