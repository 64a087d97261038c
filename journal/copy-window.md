# A window per connection instead of the central throttle

## Problem

The throttle of 0.1.2 set one rate from one cluster-wide histogram. It had 47 constants, did not
apply to repairs or exposed extents, and reacted to the wrong things: one large read every 10 s cut a
drain from 16 MB/s per disk to between 1.4 and 5.7. On 12 servers with links at twice their client
traffic, exposed extents stalled writes for 22 to 38 s and caused 95 false `offline` events.

A prototype in network namespaces showed that a delay-based window uses 54 to 58% of the spare
capacity at 1.16 to 1.29 times the read p99. It had rejected a fixed window (1.73 to 1.89 behind an
uplink), a delay-based rate (1.98), one window per server, a delay that includes disk time, and BBR on
the clients' connections (1.59 to 1.67). Those options were not measured again.

## Buffers

The prototype held four batches per target and any number per source. A bound of 64 MiB per disk
leaves four for both roles. **Simulated** as a closed queueing network of 60 disks with two moves each,
reads before writes; the figure is the share of the disks' copy time that is used.

| Order | Target + source batches | Staged per move | Fast network | Transfer takes 30% of a read |
|---|---|---|---|---|
| Reserve at the target, then stage (prototype) | 4 + unbounded | 2 | 96% | 95% |
| The same | 2 + 2 | 2 | 89% | 86% |
| The same | 3 + 1 | 2 | 93% | 88% |
| **Stage, then reserve** | 2 + 2 | 1 | 93% | 93% |
| The same | 2 + 2 | 2 | 88% | 88% |

A second staged batch per move is worse, because one slow target then holds all buffers of its source.
Batches are 15 MiB, so that a reserve for each priority fits within the bound.

## Window

**Measured** on 12 separate virtual machines with 20 `hdd` disks each, links of 450 Mbit/s, and the
reference load, which leaves 29 MB/s of each. The network is a software tunnel, with a round trip of 4
to 5 ms at that load (p99 12 to 19 ms). Each row is one window of 13 to 39 s. The p99 without a drain
varied from 33 / 46 to 37 / 49 ms between runs, so the table has absolute values.

| Variant | Spare capacity used | Read / write p99 in ms |
|---|---|---|
| The prototype's rule: each sample against 4 ms + minimum, halving, 8 KiB chunks | 32%, 30% | 38 / 57, 43 / 57 |
| The same with 6 ms | 35% | 42 / 54 |
| A fixed window of 10 KiB | 35% | 42 / 56 |
| Mean of four samples, both gains at 0.3, 4 ms | 33% | 40 / 53 |
| The same with 6 ms; 8 ms | 39%; 56% | 42 / 56; 45 / 59 |
| 8 ms with chunks of 16 KiB; of 32 KiB | 59%; 54% | 45 / 59; 46 / 60 |
| 12 ms with chunks of 16 KiB | 64% | 47 / 63 |
| Limit relative to the unloaded round trip, with weight 3; 2 | 57%; 54% | 42 / 55; 42 / 55 |

The last row also has the longer stagger of [tied reads](tied-reads.md).

- The prototype's rule was limited by noise. Any slow sample halved a window, so most stayed near
  5 KiB whatever the load.
- A fixed limit cannot suit both this network, whose mean delay is 3 ms without copies, and a quiet one.
  The probes measure that mean.
- Chunks of 16 KiB save a quarter of the CPU time that copies take, compared with 8 KiB.

The weight was chosen in namespaces on one machine (`bench/cluster/namespaces.sh`, five servers, p99
21 / 35 ms without a drain): weight 3 used 50% at 1.30 / 1.10, and weight 1.5 also 50%, at 1.23 / 1.09.
The first 5 s of that drain, with weight 3, had 2.3 / 2.6; the cause was not isolated.

### Later connections

A unit test with ten connections on one link showed a queue of 18 ms at a target of 4 ms. Each later
connection took the standing queue for the length of its path. At 600 servers nearly every move opens a
new connection, so the queue would grow without bound on a link that clients rarely empty. The prototype's runs
of 22 s on six servers could not show that. All connections now pause at the same wall time, as BBR's
flows do to measure their minimum.

Small probes then made a chunk's own transmission count as delay. In the simulation at 64 Mbit/s, a
repair took 13.8 s where the links need 1.7 s, so that time is subtracted.

### Priorities

With one limit for all planned moves, exposed extents got no more of a link than others, since priority
within a connection does nothing between connections. Twice the tolerance for repairs gave 1.53 / 1.71
times the p99 while a server was repaired, so it is 1.5.

A drain that a repair has slowed to the minimum window would hold its source's buffers for minutes
(from reading the code). It now gives up the rest of its batch after 2 s.

### Tables

Comparing the tables of a 1 GiB extent blocked a thread for about 25 ms. It now yields after every 256
blocks, and a thread requests the large tables of one extent at a time. The gain was not measured alone.

## Second pass on separate machines

The same 12 servers, on busier hosts: up to two of a machine's four cores were stolen, and the read p99
without a drain moved between 30 and 85 ms within minutes. Each figure is one window of 10 to 20 s, so
differences under 10% mean nothing.

One early run had a false `offline` event: two shards went unheard for 1.7 s, while only the clients on the
leader's machine stalled. The tunnel between those two machines is the likely cause.

### The start

The first 3 s of a drain had a p99 of 170 / 320 ms, against 37 / 50 before.

| Cause | Change | Worst second afterwards |
|---|---|---|
| All moves staged 15 MiB, and touched 500 MB of new memory per server | Batches start at 1 MiB and follow the link | 120 / 200 ms |
| Each thread did ten handshakes and compared 30 tables at once; 176 windows of 16 KiB are a queue of 50 ms | Four starts a second; windows start at 4 KiB | 1.0 to 1.35 times over the first 8 s |

### Probes

The logged unloaded round trip equalled the loaded one, so the highest limit always applied. There were two causes.

- The hosts' clocks differed by up to 55 ms, more than a probe phase. Connections now exchange a clock.
- Ten probes per connection and phase were three times as many requests as the copies sent. On a server
  confined to one core, probes took 5.5 ms and chunks 4.5. One probe per phase lowered the unloaded round
  trip on uncapped links from about 3.5 to 1.8 ms. Its price is a noisy estimate in a connection's first phases.

### Jitter

With five `nearline` disks per server and uncapped links, a batch took 1.3 s to pull although no queue grew.
Each delay spike takes a share of the window, which growth of 0.6 KiB per round trip balances at 100 KiB.

| Variant | MB/s per healthy disk |
|---|---|
| Growth of 0.6 KiB | 9.3; 8.5 |
| Staging the next batch during the pull | 9.1 |
| That with three buffers of 10 MiB; and with chunks of 64 KiB | 9.7; 10.3 |
| Three buffers, staging ahead, and growth of 2.5 KiB | 12.7 |
| Growth of 6 KiB and 1 ms more delay, with and without those two | 13.4; 13.6 |
| No delay limit | 13.4; later on the same machines, 11.8 |

Staging ahead gained nothing once the window was large, and was not kept. Growth now rises with the square
root of the window, so that the many small windows of a capped link hardly change.

| Path weight | `nearline`, MB/s | Capped links | Capped links in namespaces | Uplink in namespaces |
|---|---|---|---|---|
| 2 (chosen) | 10.1; 10.1 | 191 to 210 MB/s | 60 MB/s at 1.18 / 1.09 | 1.26 / 1.18 |
| 3 | 11.2 | | | |
| 4, and no delay counts for more than twice the target | 10.2 | 211 to 216 MB/s | 67 MB/s at 1.21 to 1.54 | 1.46 / 1.35 |

A busy loop of idle priority on every core, meant to avoid the wake-up latency of virtual processors,
made the baseline worse.

### Urgent copies on slow links

Extents at risk took 10.9 simulated seconds on links of 64 Mbit/s that need 1.6 s. The simulated link
reserved the destination while a segment still waited at its source, which spread one queue to all links;
without that they took 7.6 s. The limit also allowed 1.1 ms of queue where a client's block takes 16 ms.
Counting that time gave 4.1 to 6.7 s, by placement. For ordinary drains it let a standing queue grow from
under 10 to 12 ms, because the estimate of the transmission includes that queue, so only urgent copies count it.
Chunks of 4 KiB instead gave 7.9 s.

## What is missed

The disk scheduler and the window each spend their own share of `latency_ratio`. Where both the disks
and the path are near their limit, the shares add up:

| Case | Read / write ratio |
|---|---|
| Two of 12 servers behind an uplink of 900 Mbit/s, the others uncapped at 60 to 140 MB/s | 1.37 / 1.36 |
| The same with the delay capped at 3.5 ms, which would use about a third of a capped link | 1.15 / 1.17 |
| Two of five servers in namespaces behind that uplink, weight 3 | 1.51 / 1.36 |
| Six servers, their clients and the link emulation on eight cores, an earlier variant; the prototype's rule at half that rate | 1.49 / 1.37; 1.39 / 1.29 |

With each server's four threads on one core, an earlier variant copied 760 to 1,010 MB/s at 1.5 to 2.0
times the p99, and still 550 MB/s at 1.8 with a limit of 2 ms. The window thus hardly controls that
case. Probably the reading, verifying and writing of batches, which continues during probes, delays the thread.

The first run on 100 servers reached 7.5 MB/s: under the saturating prefill, clients replaced about 900
replicas, which left 404 moves for 484 disks. The second filled the extents from 90 machines with four
requests each, and kept 968 moves running. The quarter of its servers with the most stolen time (0.6 cores)
wrote 9.9 MB/s per disk, and the others 12.2. Its disks were also slower than on one machine: without a
drain, the median read took 23 ms and the median write 37.

In one of two cancelled drains of the final build, p99 was 200 / 230 ms for the next 4 s. The
monitors' own round trips reached 204 ms then, so a machine may have stalled; the cause is unknown.

## Figures of release 0.2

These figures are from builds of release 0.2, whose writes and drains were [faster](figures-of-release-0.2.md).

**Measured** over TLS on separate virtual machines of 4 cores, with default settings and striping, except
that rebalancing is off. Software tunnels connect the machines (round trip 2 to 3 ms, or 5 ms when capped),
and their hosts took up to two cores from some. Each disk serves 27.5 verified client operations a second,
and one disk in 30 is drained. No run had a failed request, a wrong read or a false `offline` event. Ratios
are of the read / write p99, which varies by 10% or more without a drain. Bold figures miss their target.

### Limited links and processors

Twelve servers have 20 `hdd` disks each. A row covers 13 to 19 s that begin 6 to 8 s after the drain's
start, and is compared with the mean of the periods before and after the drain.

| Case | Copy rate (MB/s) | Spare capacity used (target: 50%) | Ratio (target: 1.25) |
|---|---|---|---|
| Links of 450 Mbit/s, twice the client traffic | 203 | 58% | 1.17 / 1.10 |
| | 210 | 60% | 1.13 / 1.06 |
| | 201 | 58% | **1.26** / 1.24 |
| Two servers behind an uplink of 900 Mbit/s, the others uncapped | 1,212 | Not measured | 1.21 / 1.19 |
| | 1,128 | Not measured | **1.42 / 1.40** |
| Each server's four threads on one core | 743 | 53% of the core | **1.34 / 1.34** |
| | 848 | 57% | **1.42 / 1.47** |

The ratio is exceeded where the disks and the path or processor are both busy, because each uses its own
share. In a drain's first seconds it was up to 1.3 on the capped links (1.7 / 2.2 in a fourth drain), and about 2 on one core.

A server that stopped during that fourth drain was repaired at 190 MB/s. The ratio was **1.63 / 1.67** for
20 s and then 1.42 to 1.49 (target: 1.5). After its loss was confirmed, the longest request took 228 ms (target: 250).

### 100 servers

Each has five `nearline` disks, and 968 moves of 1 GiB run at once. One run.

| Period | MB/s per healthy disk (target: 12.75) | p99 in ms, from 63 / 102 | Ratio |
|---|---|---|---|
| The first 120 s | **11.1**; 11.6 without the first 10 s | 73 / 121 | 1.15 / 1.18 |
| The next 37 s, in which a server falls silent and its loss is confirmed | 10.7 | 71 / 120 | 1.12 / 1.17 |

The first 10 s had the highest ratio, 1.24 / 1.38. The longest request took 604 ms, when the server fell silent.
