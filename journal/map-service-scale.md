# The map service at fleet size

## Problem

One thread in each controller serves heartbeats, lookups, the watch and, in the leader, all moves.
The first run of `bench/map/run.py` (600 servers, 3.7 million entries, load average 57 on 32 cores)
collapsed. Lookups alone had a p99 of 1.4 s, cost the leader its office and made 63 healthy disks
`offline`. With 400 disks flagged, `evac status` failed.

The ready queue is FIFO, and one connection could add 1,024 requests to it at once. Heartbeats waited
behind them, so disks looked unavailable, so `status` and the scheduler scanned all extents without
yielding. Clients hedged after 100 ms, which tripled the load. A random map access costs several
hundred nanoseconds in a virtual machine, five times the estimate that the design rested on.

## Changes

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
| A busy leader refuses a quarter of its lookups | Clients settle on the other controllers. |
| A busy leader sends to each server every 200 ms | `sendmsg` was 30% of its time. Before: 211,000 to 284,000 cutovers a minute; not measured since on an idle machine. |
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

## What remains

The lookup target needs more threads. A lookup from one of 1,000 clients costs about 20 us, over half
of it in system calls, so 33,000 a second and the heartbeats fill a controller's thread. The profile
is flat. The next step is lookup threads with a listener of their own and a shared read-only view;
that also gives `replace_replica` a connection without the same client's lookups ahead of it.
