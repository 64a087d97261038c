# The drain on separate machines

## Questions

One machine holds six servers of 20 disks at the drain's full rate, and has no network. These questions were written before their runs:

1. What does the test network carry? That is the hardware limit.
2. Does the rate per disk hold from 10 to 100 equal servers, with TLS and a rack that dies in the storm? **No: it falls to 46%.**
3. After a collapse at 100 servers: which of three changes prevents it?
4. Where does the time go in a storm at full size?

All figures are measured, in one run each. [Scale-out](../docs/reference/scale-out.md) has the method. The machines were virtual, on shared hosts, with a software
tunnel as their network. Bare TCP carried 110 to 190 MB/s each way with two cores, 240 to 320 with three, and no more with four in that test.
Twenty disks need 360, so the network is the limit.

## Where the time goes: 495 servers

No more than 500 machines were available, so this is 82% of the full size: 9,900 disks, 330 of them flagged, and 272,000 operations a second. The build is 53f4741a.
To bound the cost, the fill ended after 70 s, and a flagged disk held 4 GB instead of 1 TB. The drain is thus one wave of moves, and its start and tail weigh far more than in a real storm.

| | |
|---|---|
| Elapsed | 69 s for 90% of 1,331 GB. Cut off after 144 s, at 99.0%, with 107 extents left. |
| Limit | 7 s for the network: the bytes of a server, divided by what bare TCP carried (median 434 MB/s) less the clients' 57. That rate has no TLS, and leaves the product little CPU time. The disks need 5 s for three transfers of each byte at 141 MB/s, in the time that clients leave. |
| Flags committed | 4 to 6 s after the command |
| First copy started, by target server: 50%, 90%, last | 9, 10, 84 s |
| Last copy durable | 106, 138, over 142 s |
| Last copy read back | 108, 140, over 144 s |
| Flagged disk empty | 101 s; 90% and the last were not reached (241 of 330 at 144 s) |
| Single copies ended | 48, 70, over 144 s |
| Requests until 90%, p50 / p99 | Reads 20 / 156 ms, writes 48 / 512 ms. The 40 s before the flags had 18 / 688 and 45 / 7,340, because the start of all clients had not settled, so there is no ratio. |
| Processors until 90% | Computing: 14% server, 6% load generator. Sending: 32% kernel and tunnel. 9% stolen by the host, 40% idle. |
| Links until 90% | 95 of 434 MB/s, of which 57 are the clients' |
| Disks until 90% | 36% clients, 7% copies with their seeks, 57% idle |
| A copy waits for | 70% the transfer, 13% its source's disk and buffers, 8% the read-back, 5% its writes, 3% more urgent copies, 1% tables |
| Why the last were last | Slow machines, not more work. The last tenth of the targets had the same bytes and time shares as all others. But the 23 machines that lost over a quarter of their CPU time ended 4.0 copies each after 80 s, against 1.3, although they received fewer. Late copies spent 75% of their time in the transfer, and one took 117 s. Sources were not logged, and the 107 remaining moves are untraced. |

The rows by target count copies of 64 MiB or more, which include some for clients' replacements.

The machines mostly waited, so the coordination must change. **What stands in the way:**

1. **The copy window.** Copies wait 70% of their time for it, while links, disks and processors are idle. The round trip is 4 ms at the median and 113 at p99, as without copies. The window takes that jitter for a queue.
2. **A move stays on a slow machine.** The last tenth of the data took longer than the first nine.
3. **Replacements by clients.** Without a fault, the controllers handled 1,000 to 4,000 requests a second, and before the flags 40 cutovers a second followed. Two of their machines had round trips of 50 and 100 ms.

### The loss of a rack

Next, 330 further disks were flagged, and 15 servers were cut off. **The cluster did not recover in the 90 s that remained.**

| Seconds after the loss, about | 0 | 20 | 40 | 60 | 80 |
|---|---|---|---|---|---|
| Replacements that the controllers began, a second | 8,400 | 10,800 | 12,900 | 12,800 | 20,200 |
| The largest controller, GiB | 2.5 | 4.7 | 7.0 | 8.6 | 9.6 |
| Failed requests a second | 0 | 0 | 11,300 | 13,200 | 10,300 |

The rack's 300 disks never got their `offline` events, and `storm.py` obtained no sample. In all, 1.6 million requests failed, most of them still queued when the load ended. The other
92% were served with their usual latency. The rack had copies of 11,000 extents, so each replacement was requested about a hundred times.
The likely cause, which is not confirmed: repeated requests for one extent are neither merged nor refused, so their queue grows without bound, and the commits that would
end them wait in it. The collapsed cluster of 100 servers, below, showed the same after its rack's loss. The code was frozen by then, so this is open and has no test.

## The first table: 10 servers

Six disks with 69 GB were flagged, before any change below.

| | |
|---|---|
| Elapsed | Cut off after 301 s, with 4 moves left: 1.2 MB/s per healthy disk |
| Limit | 30 s for the network, and 15 s for the disks |
| 50%, 90% and last | First copy started: 0.3, 0.3, 0.3 s. Copies durable: 277, 295, 295 s. Read back: 278, 295, 295 s. Flagged disks empty: 285 s and over 301 s. |
| Requests, p50 / p99 | Reads 25 / 135 ms before and 26 / 110 in the drain; writes 53 / 244 and 54 / 172 |
| Processors | 29% product and load generator, 28% kernel and tunnel, 15% stolen, 28% idle |
| Disks | 41% clients, 5% copies, 3% scrubbing, 51% idle |
| A copy waits for | 78% the transfer, 9% its source, 9% more urgent copies, 3% the read-back |

That is 23 MB/s a server. Ten other machines, on quieter hosts, copied 80 with the same window. The hosts thus matter more than the size,
so sizes are compared on the same machines: 100 of them, as ten clusters and as one.

## The collapse at 100 servers

As ten clusters, the machines served the reference load at a p99 of 125 / 205 ms. As one, they collapsed before any flag, and stayed so: the median
write took 7 s, and 19,196 requests failed in 100 s. About eight machines had lost 40% of their CPU time, and three things grew with the cluster:

| Cause | Change | Its own effect |
|---|---|---|
| A thread starts one TLS handshake in a round, in the order of arrival. With 400 peers, the backlog of a slow thread outlasted their timeout of 3 s. It then served only abandoned connections, 70 to 90 a second, and their retries refilled it. | The newest connection goes first, and closed ones are dropped. | Not measured alone |
| Each connection with a call sent 40 pings a second, so pings grew with the servers and with their latency. | The interval grows with the active connections. | Kernel and tunnel: 34.2% to 30.8% of the processors, without a change of p99. The trial allowed 16 pings in 25 ms; the code allows 20, so that clients of fewer than 40 shards are unaffected. |
| Clients replace a server that is 125 ms late. | Tried: at least 500 ms | None: 1,806 against 2,153 replacements in 20 s, and a write p99 of 369 against 283 ms. Not kept. |

The comparison of the last two ran on quieter hosts, where no variant collapsed. With both changes, and with others to the write log in between, 100 machines with as much stolen time as the first
had at most 37 failed handshakes a second instead of 1,500, a median write of 75 ms, and 3 failed requests. The old build did not run on those machines.

The rate was still 1.0 MB/s per disk, against 2.2 for ten clusters. Clients replaced slow servers 200 times a second, the median round trip was 9 ms, and copies spent 72% of their time in the transfer.
Sizes between 10 and 100 did not run.

## Variants of the window

Commit ad90118a alternates variants every 8 s on all servers, and the next one removes it. Figures are MB/s of copies a server, and the read / write p99 in ms.

| Variant | Ten quiet machines, one period | Ten clusters on 100 noisy ones, two or three periods |
|---|---|---|
| Nearly paused | 3; 41 / 63 | 4; 119 / 199 |
| The present window | 80; 67 / 99 | 45; 125 / 205 |
| Fixed at 32 KiB | 101; 79 / 118 | |
| Fixed at 64 KiB, in one chunk | 98; 76 / 116 | |
| Fixed at 256 KiB | 152; 143 / 207 | |
| The minimum of eight round trips instead of their mean | 106; 121 / 201 | |
| The limit plus twice the deviation of the thread's probes | 111; 80 / 123 | |
| No highest limit; on the noisy machines, it applied only to the minimum of eight round trips | 90; 86 / 147 | 51; 121 / 193 |
| That, with one unloaded round trip for all connections of a thread | | 55; 128 / 213 |
| That, and no decrease once the latest round trip is short | | 60; 139 / 223 |

The first guess was that the window only had to ignore jitter. But on quiet machines it already exceeds the latency ratio, and even a window without a delay limit reaches only half of
the bare network, because three cores are then busy. On noisy ones, the last three variants gain 13% to 33% within the ratio. None is kept: they were not run on
capped links, for which the highest limit exists. They are the next thing to try at 100 servers, where the unloaded round trip exceeds that limit.

## Mistakes in the procedure

- `evac sim timing` opened all connections at once, and timed out on slow machines. It now changes 256 disks at a time.
- Every drain was cut off, so there is no rate to the last cutover.
- `report.py` counts the small copies of replacements in its phases. The rows for 495 servers were computed without them.

# After release 0.4

## Questions

These were written before their runs. One machine emulates the delays, but not the processor time of the tunnels, which decides what a copy costs the clients.

5. On 20 servers, which size of chunk and which limit of the delay give the highest rate within the ratio?
6. On 50 servers, does the drain end in 60 s, alternating with 5fb9a57c? What does the network carry under the clients' load?
7. Does that rate hold on the largest cluster with TLS, and does that cluster survive the loss and the return of a rack?

All figures are measured. The machines have three cores, and their hosts took 8% to 16% of their processor time on average, and up to 70% of single machines'.
[The window](copy-window-under-jitter.md), [the tail](tail-of-a-drain.md), [small packets](small-packets.md) and [the tolerated delay](tolerated-delay.md) have the options. Question 5 is answered in the first.

## 50 servers

The [alternating runs](#alternating-runs) follow. The steps to them ran once each, so differences of 20% mean little:

| Build | 50%, 90% and all cutovers, s | Why the last were last |
|---|---|---|
| 5fb9a57c | 59, over 150, over 150 | Copies with a slow source or target |
| Stall allowance, chunks, yielding, slow servers avoided | 36, 49, over 130 | Twelve cutovers waited for a slow member that stayed, and fetched missed writes at 50 KB/s. |
| Restarts near the end, second sources | 42, 55, 111 | Two copies stayed for 100 s on a target that had become slow, and one waited for such a member. |
| Slow members replaced, with TLS | 46, 59, 82 | Half-done copies at 1 to 2.5 times the usual duration |
| The same with TLS, but an earlier build and without `libIPSec_MB` | 71, 86, 104 | The server took 18% of the processors before the flags instead of 12%. |

**The limit is 22 s.** Beside the clients, bare TCP carried a median of 185 MB/s to a server, 89 at the tenth percentile and 20 on the slowest, and a server must receive 3.9 GB. The disks need 8 s.
That transfer ignores the clients' latency, and does no checksums or disk I/O. The best drain took 3.2 times the limit. **What stands in the way of 60 s:**

1. **Processors.** Copies run at 80 to 95 MB/s a server, which alone needs 45 s. The faster servers then have only a fifth of their processor time idle, and the tunnel and kernel take 44%.
   A higher delay target reached 114 MB/s, with a median read of 34 ms instead of 19.
2. **The start and the end.** The first 9 s run at about half that rate. A connection has no probe for 2 to 4 s, and so a low limit; a prior from the thread's other connections is untried.
3. **The tail** is 21% to 43% of the time, for under 10% of the bytes. 22% to 34% of the moves left a target.

**A regression.** Before any flag, the median client's write p99 is 370 to 470 ms, against 105 to 171 in release 0.4. Release 0.4 takes the busy extents off a server that is always late.
Now a client waits up to 500 ms for it, and rarely evicts it. That is the likely cause; the longer ping interval came in at the same time, and the two were not separated.
Replacements are not reliably fewer either: 20 to 51 a second against 15 to 44, although most are now temporary. The next attempt should evict for good when a server's median delay is high, within a budget.
The change stays, because the old behaviour is worse at full size: release 0.4 sent its controllers 1,000 to 4,000 requests a second without a fault, against about 180 replacements in the drain below.

### Alternating runs

33 of 1,000 disks with 197 GB drained, without TLS. The builds alternated on the same machines and data, three runs each, and no request failed.
That build lacked the last two changes to the [restart of slow copies](../docs/operations/evacuation.md#slow-servers).

| Figure | Release 0.4 | Between 0.4.0 and 0.4.1 | Target |
|---|---|---|---|
| 90% of the cutovers, s | 89, 119, 104 | 56, 56, 60 | |
| The last cutover, s | Over 150, with 39 to 123 extents left | 71, 99, 90 | 60 |
| MB/s per healthy disk | Under 1.4 | 2.9, 2.1, 2.3 | |
| The median client's read p99 before the flags, ms | 57, 77, 73 | 159, 94, 163 | |
| The same until 90%, ms | 72, 77, 76 | 197, 144, 210 | 1.25 times that |
| Its write p99 before the flags, ms | 105, 171, 154 | 469, 369, 408 | |
| The same until 90%, ms | 126, 144, 138 | 430, 342, 465 | 1.25 times that |
| Clients with a request of over 2 s in the drain | 2, 4, 5 | 3, 9, 14 | 0 |
| The longest request, s | 3, 37, 33 | 52, 48, 74 | 2 |

The longest requests are those of a load generator whose own machine cannot keep up. The other clients' p99 is higher than with release 0.4, probably because
extents [stay on a server that stalls](../docs/design/failure-detection.md#connections). The network's limit for the drain is 22 s. One run with TLS took 82 s for 205 GB, which is 2.6 MB/s per healthy disk. These runs precede the rule that moves written extents off a [chronically late](../docs/design/failure-detection.md#connections) server.

## Where the time goes: 495 servers, again

The build is 5375655d, with TLS, two threads a server, 480 load generators and 264,000 operations a second. The fill ended after 100 s, which cut off the last part of 171 generators.

| | |
|---|---|
| Elapsed | 176 s for 1,873 GB in 15,130 extents: 1.1 MB/s per healthy disk, which is 43% of the 2.6 of 50 servers with TLS (target 80%) |
| Limit | About 21 s for the network, extrapolated from the transfer beside the clients of 50 servers. The disks need 7 s. |
| Flags committed | 2.4 s after the first sample |
| Copies started: 10%, 50%, 90% | 20, 51, 62 s; restarts count from their last start |
| Last copy read back, by target server: 50%, 90% | 110, 131 s |
| Flagged disk empty: 50%, 90%, last | 114, 131, 176 s |
| Cutovers: 50%, 90%, last | 81, 102, 176 s |
| One copy: 10%, 50%, 90% | 12, 25, 44 s |
| Requests until 90%, p50 / p99 | Reads 26 / 158 ms, writes 55 / 389 ms. The 20 s before the flags had not settled: 21 / 231 and 41 / 672. Near the end of the drain, with hardly a copy left, they were 19 / 77 and 38 / 139. |
| Processors until 131 s | Computing: 14% server, 6% load generator. Sending: 40% kernel and tunnel. 9% stolen, 32% idle. |
| Disks until 131 s | 37% clients, 7% copies with their seeks, 55% idle |
| A copy waits for | 75% the transfer, 12% its source, 7% the read-back, 4% its writes |
| Why the last were last | Single copies of 50 to 140 s, on targets with a slowdown of 1 to 3.7, which were too far along to restart |

The machines mostly waited, and first of all **for the leader**. Half of the copies started after 51 s, where 50 servers start nearly all within 5 s, and servers copied 40 to 56 MB/s instead of 85.

- For the first 20 s, only 2,500 moves were active. The fill and the start of the clients had left 6,400, with 560 replacements a second.
- In the first 100 s, 25,800 moves failed and were planned again: 14,100 because a call to a server got no answer in time, and 11,700 because the entry or its condition had changed.
- The leader used 1.7 cores, and its machine sent 30,000 packets a second. From the totals of its threads, the main thread was busy for about 80% of the whole run. No profile was taken.

**That diagnosis was probably wrong.** The leader's load hardly changed over the run, and its scheduler had a [wait without a bound](bugs/0.4-scale-1-repairs-wait-for-completions.md).
All timeouts came from [25 addresses](bugs/0.4-scale-2-starved-server-keeps-extents.md). The steps planned before that finding were a profile of the leader with 15,000 moves, one poll for each server instead of each member of each move, and a plan that outlasts a timeout.

### The loss of a rack

A further 330 disks with 16,007 extents were then flagged, but those extents were mostly empty. Five seconds later, 15 servers were cut off for 40 s. Each change of the network took up to 6 s to reach all machines.

| Period | Read / write p99, ms | Longest request, s |
|---|---|---|
| Before | 77 / 139 | 1.7 |
| The first 14 s of the loss | 178 / 1,835 | 11.1 |
| The rest of the loss | 81 / 143 | 21.7 |
| 26 s from the return | 81 / 186 | 5.1 |

No request failed, the leader stayed, and the largest controller had 989 MiB. The 300 disks were recorded as `offline` 5 s after the cut began, and the drain ended about 20 s after the return.
Clients requested about 15,000 replacements in all, where release 0.4 had 10,000 a second. The target of 5 s is missed: 55 of the 480 clients had a longer request, and the median client's longest took 3.9 s.

### Bugs that showed

| What | Known about it |
|---|---|
| One write failed after 30 s, without a fault, early in the drain. | Its extent had four replacements in 16 s, and reached epoch 18. The last member did not respond. Not traced. |
| 38 clients had a request of over 5 s in the drain, without a fault. | The load generators share the servers' machines, of which 23 lost over a quarter of their processor time. |
| The leader changed once, when the clients started. | Not traced |
| Running servers were recorded as `offline`: 63 events. | Not traced |
| In a first attempt, new disks registered at 25 to 60 a second, and in the second at 240. | One commit for each shard, in sequence. The first had three threads a server, and for part of the time a fill. |

## Mistakes in this procedure

- The machines lacked `libIPSec_MB`, which is loaded at run time and so missing from `ldd`.
- A barrier let the first fill of 495 servers begin when a sixth of the disks had registered. Repeating the start cost a quarter of that run.
- A load generator on a starved machine cannot send its open loop, and its backlog then sets the p99 of all requests. The median client's p99 is the useful figure.
- `evac disk undrain` takes many seconds to end the moves, and some complete, so it cannot repeat a drain. A copy of all data directories after the fill can, in 5 s.

# Before release 0.4.1

## Questions

These were written before their runs. Both concern fixes that only the simulation and one machine have confirmed.

8. On 50 servers with TLS, is the write p99 before the flags back at that of release 0.4, now that [a chronically late server loses its written extents](bugs/0.4-scale-2-starved-server-keeps-extents.md)? What is the rate?
9. On the largest cluster that the remaining budget allows, do the copies [start at once](bugs/0.4-scale-1-repairs-wait-for-completions.md)? How much of the rate of 50 servers remains, and what does the loss of a rack cost?
10. After that run had collapsed: do 36 servers with equally weak controllers reproduce the collapse, and does a window of replacements end it? One machine could not tell, because other work starved the servers too.

All figures are measured, with TLS and two threads a server. The first build is 707e5747.

## Where the time goes: 50 servers

| | First run | Second run |
|---|---|---|
| Elapsed | 70 s for 181 GB | 59 s for 176 GB |
| Limit | About 20 s for the network, extrapolated from the earlier transfer beside the clients. The disks need 7 s. | The same |
| First copy started, by target server: 50%, 90%, last | 0.2, 0.3, 1.1 s | 0.2, 0.3, 2.0 s |
| Last copy read back | 46, 52, 69 s | 44, 55, 58 s |
| Flagged disk empty | 48, 55, 70 s | 48, 57, 59 s |
| Cutovers | 35, 46, 70 s | 35, 43, 59 s |
| The median client until 90%, p50 / p99 | Reads 23 / 85 ms, writes 48 / 270 ms | Reads 24 / 80 ms, writes 49 / 141 ms |
| Processors until 90% | 17% server, 5% load generator, 38% kernel and tunnel, 9% stolen, 32% idle | 16%, 5%, 36%, 9% and 35% |
| A copy waits for | 65% the transfer, 19% its source, 7% the read-back, 4% its writes | The same |
| Why the last were last | Restarted copies. The very last had left two targets, after 51 and 57 s. | Not traced |

The write p99 before the flags was 92 and 135 ms, against 369 to 469 before the fix, and 105 to 171 in release 0.4. That answers question 8, but on other machines than those, and without alternation.
The transfer and the tail still stand in the way of twice the limit. The last 1% of the extents took 9 to 21 s.

## 375 servers: a collapse

The remaining budget allowed 375 servers for one run. **It does not answer question 9, because the procedure had two mistakes.** Its barriers opened 20 s after 97% of the machines had arrived, also without the one that runs the operator's steps:

- The volumes were created when about a sixth of the 7,500 disks had registered, so those disks got several times the load that they can serve.
- The load ended before the flags, and the servers stopped before the rack's loss.

The first mistake showed a bug. The clients offered 195,000 operations a second, and got 105,000 at first and 25,000 after a minute. Requests failed from 30 s on, at about 1,000 a second.
Within 10 s, the controllers began to record running servers as `offline`: 21,000 such events in all, and one election. Their machines of four cores were saturated, and the controllers got 1.3 of those.
Storage servers had 12,000 failed requests for replacements a second. No read was wrong, and the working set was verified afterwards. The cluster recovered once the load had ended.

The drain then ran beside only the verification, and 10,000 remaining moves of that overload, which delayed its copies by about 18 s. Of 11,041 extents, 11 were left when the servers were stopped at 47 s. That is no rate under load.

### Attempts

36 servers reproduce the collapse if their volumes lie on six of them, and 18 busy loops leave each controller 0.1 of its two cores. The load is 19,800 operations a second for 40 s, and then its backlog.
Three kinds of request have no bound, and each got one. The commits are named by their subjects:

| Request | Why it grows | Commit |
|---|---|---|
| Replacements | Each waiting extent asks all controllers again every second, and abandoned requests stay queued in front of the heartbeats. | "Keep requests for replacements from queueing in front of heartbeats": 4 in flight for a shard and 64 for a client, and turns among the connections |
| Heartbeats | A shard that sees a newer revision abandons its heartbeat, and sends a full one to every controller. That can happen at each commit, and with the highest priority. | "Send a controller at most two heartbeats at a time" |
| Latency reports | They list the age of up to 1,024 waiting requests for each volume and kind, and do not await their answer. A profile of one main thread showed their decoding first. | "Pace latency reports by their answers and their size" |

| Bounds | False `offline` events | Elections | Operations a second, from 20 to 60 s | Failed requests by then | MB/s into a controller |
|---|---|---|---|---|---|
| None, two runs | 1,240; 1,707 | 2; 0 | 6,200; 7,400 | 816; 26 | 1.3 to 1.9; 0.8 to 1.2 |
| Replacements | 2,067 | 5 | 6,200 | 978 | 1.9 to 2.4 |
| Replacements and heartbeats | 350 | 5 | 7,300 | 279 | 1.4 to 4.3 |
| All three, two runs | 0; 1,264 | 0; 7 | 6,100; 8,500 | 1,552; 130 | 0.6 to 1.0; 0.6 to 0.9 |
| Heartbeats and reports | 1,723 | 6 | 6,900 | 92 | 0.5 to 0.7 |
| With six busy loops: none | 0 | 0 | 9,300 | 109 | 4.4 |
| With six busy loops: all three | 0 | 1 | 7,700 | 513 | 1.2 |

**None of them ended the collapse,** and the runs of one build differ as much as the builds do. Only the bytes fall reliably. With all three bounds, the better-provided controllers served the clients worse, in one run.
So the three were removed again, except that [a large latency report counts as several](bugs/0.4-scale-3-overloaded-disks-collapse-controllers.md).

The bounds on heartbeats and reports also shifted two simulated histories into known kinds of failure: a write timeout in a burst (seed 500000182), and a drain that keeps a slow source. The second takes 100 s instead of 8 in one of 20 histories without them too.

**What stands in the way.** With the first two bounds, the connection threads of two controllers spent much of their time on TLS handshakes, because peers that hear nothing for 500 ms connect again. A backoff of those reconnections is untried.
So is a limit on the rate at which a leader records disks as `offline` while its own threads are saturated. The emulation is also harsher than the large run, since the limits of 2,000 pushes and 1,000 reports a second do not scale down.
