# Servers that stall keep their extents

## Problem

On 50 virtual machines without a fault, clients had 40 to 60 replicas replaced each second, and kept 200 to 400 healthy extents moving. The round trip was 4 ms at the median
and 100 to 200 ms at p99. Those copies had the priority of repairs, and a drain waited for them for a quarter of its time. On one machine, a server that pauses for 300 ms of every second
lost 1,700 extents for good in 20 s, although no write took over 0.4 s.

| Path | Cause |
|---|---|
| Temporary replacement | The threshold followed the *median* of the machines' peaks of 2 to 4 s. Stalls hit few machines at a time, so it stayed near 125 ms. |
| The same, by the controller | A write asked after 250 ms, and the controller agreed because the same stall had delayed a heartbeat. That is probably why [a flat threshold of 500 ms](scale-out.md#the-collapse-at-100-servers) gained nothing. |
| Complete copy | Two late pings within 2 s counted as a recurring delay, and 500 ms of that evicted the server. On such a network nearly every late server qualifies. |
| The drain's wait | A copy yields to every more urgent pull of its thread, and each completion was a repair. |

## Decision

- **Learn from answered pings.** Only they show that waiting would have helped. A dead or cut-off server answers none, so it raises no threshold, and a quiet network keeps its bounds.
  A machine's own stalls count for it, and those of two machines for all: a client of a large cluster samples each machine too rarely.
- **The tolerated delay also defers the write's question** to the controller.
- **It is at most 500 ms,** which leaves time to replace a dead server within the bound of 1 s. A connection fails after that much silence anyway.
- **Only delays of 500 ms recur,** and they must do so for 10 s. A lossy or congested link still loses its written extents.
- **The copy after an eviction has the priority of a drain,** unless the evicted disk is full, slow or fails writes, or a copy is missing. It is not lower, because the drain of the same extent waits for it.
  The small copy after a temporary replacement remains a repair: it is brief, and ends the transition.

## Failed attempts

Both simulated, with a server whose link carries half of its traffic. Its writes must stay below 1 s.

| Attempt | Longest write | Cause |
|---|---|---|
| The tolerated delay for each attempt | 1,567 ms | The server now keeps its extents for long enough to lag behind the map. The write offered it the entry, and waited for that without a limit. |
| That, with a timeout of 250 ms for the offer | 1,090 ms | The next attempt tolerated the delay again. It now counts for the whole write. |

A budget of evictions for each server, and the evidence of several clients, were not built. Both need state that three controllers share, and both delay a client that alone is cut off from a rack.

## Results

Measured on six cores of a shared machine, with eight servers and 1,000 writes a second. The builds alternated, three runs each, and also differ by other changes of the same day.

| Servers are stopped with `SIGSTOP` | Replacements | Extents moved for good | Write p99 (s) | Longest write (s) |
|---|---|---|---|---|
| One, for 300 ms of every second, for 20 s: before | 1,103 to 1,894 | 795 to 1,679 | 0.32 to 0.76 | 0.5 to 1.6 |
| After | 94 to 101 | 0 | 0.29 to 0.31 | 0.4 to 0.5 |
| All for 15% of the time and one for 45%, up to 400 ms, for 30 s: before | 975 to 1,186 | 430 to 471 | 0.25 to 0.29 | 0.5 to 1.1 |
| After | 145 to 174 | 0 | 0.26 to 0.27 | 0.5 |

On 50 virtual servers, one run had 12 replacements a second before the drain and 17 in it, against 40 to 60 on other machines. Of all 5,801, 117 were for good.

**Cost.** For 30 to 60 s after a stall, a write waits for a silent server for up to 500 ms instead of 125. A congested or lossy server keeps its extents for 10 s longer.
On a quiet network, `measure_stalls.py` still has writes of 158 to 179 ms for a paused server. `measure_partial_faults.py`, two runs of one build and then two of the other:

| Longest write; read (ms) | Before | After |
|---|---|---|
| A server is silent | 246, 274; 74, 45 | 170, 204; 47, 55 |
| Its link carries 45% of its traffic | 229, 280; 48, 67 | **610, 670; 311, 296** |
| It loses 30% of its packets | 366, 290; 121, 64 | **598, 633; 262, 208** |
| A rack is cut off from the clients | 364, 294; 79, 100 | 294, 334; 97, 97 |

## What stands in the way of no replacements

One of the 50 servers lost 65% of its processor time throughout, with round trips of 105 ms at the median and 400 at p99. The other clients' write p99 was 220 to 450 ms, and 0.1% of their writes took over 500 ms.
Such a write should leave the server, and the leader then returns the extent at once. The logs did not name the replaced disks, so that server's share of the replacements is inferred.

Some clients also had a read p99 of 300 ms. The hedge is not the cause: a read of a block that is being written waits for its third copy. Simulated, with one of eight servers paused for 65% of the time:

| A client's requests | Read p99 (ms) | Write p99 (ms) |
|---|---|---|
| Only reads, of 2,048 blocks | 65 | |
| 24% writes, to 2,048 blocks | 67 | 438 |
| 24% writes, to 16 blocks | 291 | 429 |

A server that is late most of the time [now loses its written extents](bugs/0.4-scale-2-starved-server-keeps-extents.md). Keeping the substitute while the server stays slow would avoid both. That was not built: the controllers have no measure of when such a server has recovered, and it would then have to copy all the writes that it has missed.
