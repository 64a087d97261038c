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

Measured on one shared machine, with eight servers and 1,000 writes a second; one run each, before the two corrections above.

| Servers are stopped with `SIGSTOP` | Replacements | Extents moved for good | Write p99; longest (s) |
|---|---|---|---|
| One, for 300 ms of every second, for 20 s: before | 1,885 | 1,723 | 0.29; 0.4 |
| After | 124 | 0 | 0.30; 0.5 |
| All for 15% of the time and one for 45%, up to 400 ms, for 30 s: before | 1,050 | 402 | 0.24; 0.5 |
| After | 168 | 0 | 0.26; 0.5 |

**Cost.** For 30 to 60 s after a stall, a write waits for a silent server for up to 500 ms instead of 125. A congested or lossy server keeps its extents for 10 s longer.
