# 20, 100 and 600 servers on separate machines

All figures are measured, from one run each, without TLS. docs/sizing.md has the table.

## Procedure

The programs are in `bench/cluster/`; each has `--help`.

1. On every machine: `configure.py`, `evac run` for each role, and `monitor.py`.
2. On one controller machine: `storm.py sample`.
3. On every client machine: `load.py prefill`, then `load.py mixed`.
4. Meanwhile `storm.py flag`, later `storm.py flag --fail-disk`, and destroy a server when it returns.
5. `load.py verify`, and `report.py` on the output directories of all machines.

The half load came from editing `OPERATIONS_PER_SERVER`. Above 256 machines the test network delays
the first packet to an idle peer; the monitors' probes kept every pair active.

## Concurrent volume creation

A rehearsal with 600 server processes on one overloaded machine needed 7 minutes for 60 creators of
20 volumes each, and some failed with "the map update conflicted 32 times": all race for one id
counter. A controller now allocates one id at a time. On separate machines, 1,200 volumes took 35 s
through one controller. Other controller changes landed in between, so the gain is not isolated.

## A client with a saturated link collapsed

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

## The start of a drain overloaded the network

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
start. **The overload at the start of a drain therefore remains** where a server's link is slower
than 24 MB/s per disk. Starting slowly only with thousands of samples per window is the next step.

## Other observations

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
