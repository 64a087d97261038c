# 20, 100 and 600 servers on separate machines

All figures are measured, without TLS. docs/operations/sizing.md has the table of the second series, which
sustained 330,000 operations a second on 600 servers. The first series, at the end of this file,
collapsed under that load.

## Procedure

The programs were in `bench/cluster/`, as of commit 896939c. Each machine has an output directory.

1. On every machine: `configure.py`, `evac run` for each role, and `monitor.py`. Servers also run
   `network.py --listen`. An operator's machine runs `storm.py sample`.
2. On every client machine: `load.py prefill`, then `load.py mixed` in the background.
3. The operator runs `storm.py flag`. When it returns, destroy a server and run `storm.py confirm`.
4. End the load with SIGTERM. Run `load.py verify` on the client machines, beside `evac fsck`.
5. On every client machine: `load.py overload`, then `network.py --servers`.
6. `report.py` on all output directories.

Disks were twice as large as their data, and each client machine had four volumes. Above 256
machines the test network delays the first packet to an idle peer; the monitors' probes kept every
pair with a server active. Starting 934 machines took 9.5 minutes, and everything else 8. That cost
bounded the data per disk, and allowed one run.

## Second series

### What changed

- The client's congestion control (`client-overload.md`) and the slow start (`copy-throttle.md`).
- 330 client machines of 2 cores with one load thread, instead of 120 of 4 cores with four. Each
  carries 1,000 operations a second instead of 2,750.
- `evac sim degrade` calls all disks concurrently: 0.23 s for 400 instead of 10 s. The controller
  flagged them over the next 4.2 s.

The reference load probably needed only the second change; no run separates them. The overload
phase is the evidence for the first: throughput stayed between 530,000 and 595,000 operations a
second and no request failed, where the first series fell to 65,000. The two differ in kind, since
this overload is closed-loop. Cutovers were not sampled in that phase.

### The storm at 600 servers

| Seconds after the command | Event | Median over client machines of read p99 per second |
|---|---|---|
| Before | Two cutovers without a flagged disk in 30 s | 47 to 52 ms |
| 1 to 7 | Up to 203 exposed extents move, unthrottled; 10,010 moves are active | 74 to 114 ms |
| 8 to 14 | Throttled moves only | 55 to 68 ms |
| 14.6 | A draining disk dies with 6,594 moves active; repaired in 2 s | 62 ms |
| About 18 | A server is destroyed with about 3,000 moves active, at the highest cutover rate | 56 ms |
| 23 | The drain is complete, except for extents with a copy on that server | 50 ms |
| 28 | `evac disk fail` for its 20 disks | |
| 29 to 32 | 568 extents are repaired | Up to 91 ms |

Every second completed 325,000 to 335,000 operations. The controller and etcd kept their leaders,
no extent had fewer than two copies, and the slowest `evac status` took 0.53 s. etcd committed
21,105 proposals in the whole run and ended at 22 MiB. At 20 and 100 servers, the server was
destroyed and its loss confirmed within 2 s of the disk's.

The latency ratio is missed mostly while exposed extents move, which no throttle limits. With 30
extents per disk that is a third of the drain. The drain moved 100 GB in 23 s, or 0.4 MB/s per
healthy disk: about one extent for each, so it says nothing about the steady rate of a long drain.

### The test network

`network.py` sends the same blocks to the same number of peers over plain TCP.

| Servers | Offered a second | Completed | Read p50 / p99 | Product under overload |
|---|---|---|---|---|
| 20 | 11,000 | 10,971 | 4 / 13 ms | |
| 20 | 22,000 | 22,000 | 7 / 58 ms | 25,179 |
| 100 | 55,020 | 54,937 | 4 / 26 ms | 112,262 |
| 600 | 330,000 | 329,695 | 6 / 82 ms | |
| 600 | 660,000 | 586,029 | Not collected | 561,108 |

The second row is from an earlier run of 20 servers with 10 client machines, at commit 426ebfe. Its
other figures were close to the table's (p99 32 / 41 ms before and 39 / 53 ms in the drain), except
that some extent had copies on both the dead disk and the server; no request failed.

The growth of baseline p99 with size is the network's. So, as far as one run shows, is the fall of
throughput per server under overload: a server process then used 0.27 cores and a client 0.24, on
machines that used 1.33. Plain TCP is driven from Python, and the machines' 12 s periods were some
seconds apart, so 586,029 is only an estimate of the limit.

A controller used 0.07, 0.28 and 0.82 cores without moves, which is proportional to the size.

### First writes after many volumes are opened

With 1,320 volumes opened in 7 s, all writes of some volumes waited up to 6.3 s, while reads
proceeded. These volumes belonged to the machines that started first. The likely cause, from the
code: an attach waits up to 500 ms for every server to see the generation, which
exceeds the hedge delay of 100 ms, so all three controllers execute it. Their admission queues then
refuse requests, and a refused request backs off for up to 2 s, beyond the attach's timeout of 1 s.
A simulated controller that refuses every attach for overload reproduced the second half: the write
waited 20 s. Whole-block writes now proceed after 1 s however long the attach takes. The attach is
still hedged, and the 600-server run was not repeated.

## First series

120 client machines of 4 cores, 4 MiB extents, and two storms in each run. At 600 servers only half
of the load was sustained.

### Concurrent volume creation

A rehearsal with 600 server processes on one overloaded machine needed 7 minutes for 60 creators of
20 volumes each, and some failed with "the map update conflicted 32 times": all race for one id
counter. A controller now allocates one id at a time. On separate machines, 1,200 volumes took 35 s
through one controller. Other controller changes landed in between, so the gain is not isolated.

### A client with a saturated link collapsed

At 20 servers, with 5,500 operations a second on each of two client machines, one fell behind: its
tunnel is one thread (94% busy on the other machine), and one TCP pair carried 71 to 113 MB/s.
Requests queued in the network, connections were silent for 500 ms, and the client resent its
requests and had healthy replicas replaced. Its throughput halved, 5,225 requests failed, and the
cluster made 7,400 cutovers where about 2,100 were needed.

The wrong guess was that twice as many client machines would avoid this. It did at 20 and 100
servers. At 600 the same load per client machine, spread over 600 peers, exceeded the tunnels:

| 330,000 operations a second offered | No limit, 105 s | 256 attempts per client thread, 30 s |
|---|---|---|
| Completed a second in the first 30 s | 170,000, falling to 65,000 | 236,000 to 277,000 |
| Failed requests | 10.1 million | 34,053 |
| Cutovers without a flagged disk | 20,648 in 27 s | 11,900 |
| Leader changes | 3 | 0 |

Without the limit, the UDP probes' round trip from client machines rose from 3 ms (p99 25 ms) to
337 ms (p99 9.8 s) before any disk was flagged. The probes do not separate the offered load from
the retries. The limit helps but is no cure: clients still have healthy replicas replaced. The later
fix is in `client-overload.md`.

The collapse lost nothing. After it, with 800 flagged disks, a dead disk, a destroyed server and
230,414 cutovers, all 755 GB verified, and the 120 histories (556,000 completed operations, 1,341
failed) had no violation. After the later runs, 87 client machines verified everything again; the
other 33 stopped answering commands, and their results are missing.

### The start of a drain overloaded the network

A drain started at 24 MB/s per disk, which is 480 MB/s per server, and every disk sent its first
batch at once. At 20 and 100 servers, read p99 rose 8.8 and 3.1 times and write p99 18 and 6.2
times; most of the data had moved before the feedback acted. The trial fix starts at 1/32 of that
rate, doubles it while latency allows, and spaces the batches of a shard's disks.

At 600 servers and half load, p99 then stayed at its baseline at 5.8 GB/s. That is weak evidence:
the two parts ran together, there is no run without them at that load, and `evac sim degrade` took
10 s for 400 disks, one after the other, which spread the flags and bounded the copy rate.

The trial is the commit "Start a throttled drain slowly, and space the batches of a shard's disks".
The next commit removes it, because it fails `IsNotSlowedByNoiseOfFewSamples` on 9 of 10 seeds
(0.6 to 8.3 MB/s instead of 12), probably since one slow sample in a small window ends the slow
start. `copy-throttle.md` has the slow start that replaced it.

### Other observations

- 599 servers, three controllers and 120 gateways were killed and restarted together, without load.
  Health was `ok` after about 20 s, with 183,840 extents. The first start registered 12,000 disks in 26 s.
- Losing a draining disk and a server together left some extent with one copy at 20 servers. As
  designed, its I/O failed (103 requests), since no operator confirmed the loss. That client
  machine's final verification did not finish.
- `evac fsck` did not finish in 25 s at 20 or 100 servers, so no run has its result.
- A controller machine had up to 3,869 TCP sockets and a server 3,604, mostly those of the tunnels.
  The product's share was not counted; by design a controller has about 960, and a server 363 plus
  those to its peers.

After these runs, reads and writes got 256 attempts each. With one shared limit, the writes that wait
500 ms for a silent server would hold every permit, and reads would stall with them.
