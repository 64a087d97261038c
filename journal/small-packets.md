# Small packets

## Problem

On [separate machines](scale-out.md), the kernel and the network's tunnel took a third of all processor time. With 74% more bytes, that share rose only from 29% to 34%,
so it seemed to be spent mostly per packet. A server with its load generator sent 6,600 packets a second for 550 requests.

## Method

All figures are **measured** on four cores of a machine that also ran builds. Twenty servers had three `nearline` disks and three threads each, without TLS. The clients
were in another network namespace, behind a TUN device with an MTU of 60,000, whose forwarder counted the packets. A temporary patch counted the frames by method.

| Set-up | Clients | Calls a second on a connection |
|---|---|---|
| Dense | Two or three, at 550 requests a second | 25 |
| Sparse | Eight, at 70 or 100 | 3 to 5; a client of 500 servers has about 1 |

With *stalls*, the round trip is 2 to 6 ms, and each server's packets are held for a tenth of the time, for 30 ms on average. Otherwise it is 0.6 to 2.6 ms.

## What was sent

| | Packets, dense / sparse | Minimum of the protocol | The rest |
|---|---|---|---|
| A read of 64 KiB | 9.8 / 9.7 | 7: a request, two segments and an ACK for the data; a request, a response and an ACK for the version | The notice that the read has started, ties, pings |
| A write of 64 KiB | 15.6 / 18 | 15: two segments, a response and two ACKs for each replica | 1.2 to 1.4 pings with their responses; a second ACK for the data |
| An idle server, a second | 300 | | 45 heartbeats, each with a keepalive, a response and two ACKs; key exchanges and reports |
| A copied MiB, calculated | 32 to 192 | | Three packets for each chunk of 16 KiB; the window chooses the size |

Dense connections undercut the minimum, because a later request carries an ACK. With stalls, pings and their ACKs were a fifth of the clients' packets.

These guesses were wrong: a write sends no notification after its response, a header always shares its segment with the payload, and reports of latency are 15 calls a second for each client.

## Options

Each gain is against the row above it, in packets of the clients.

| Change | Dense, stalls | Sparse, stalls | Kept |
|---|---|---|---|
| The first replica reports only a read that it has *not* started in time | 4%, in three alternating runs; the read p99 rose from 82 to 89 ms | | No |
| Instead: that, and a silent first replica gets a second member after half of the hedge delay | 1% and 4%, at the former p99; nothing without stalls | 5%, in three runs | Yes |
| The ping interval is a fifth of the tolerated delay, here 100 ms | 15% | 21% | Yes |
| The timers of all connections lie on one grid | None; 25% fewer wake-ups of a client, and 5% of a server | | Yes |
| `TCP_QUICKACK` is cleared after each send | | 3%; 9% of all pure ACKs | Yes |

Together, in three alternating runs of the sparse set-up with stalls:

| | Before | After |
|---|---|---|
| Packets a second, for 800 requests | 11,663; 11,469; 11,665 | 8,352; 8,701; 8,210 |
| Pings a second | 949; 933; 980 | 105; 237; 32 |
| Wake-ups of the clients, a second | 7,340; 6,857; 6,799 | 4,838; 4,708; 4,875 |
| Read p99, ms; other processes disturbed the third runs | 107; 116; 441 | 103; 111; 346 |

On 50 separate machines, in one run, a server then sent 5,700 packets a second instead of 6,600, and the kernel and the tunnel took 26.7% of the processors instead of 28%.
Their time thus fell far less than the packets, so the guess that it is mostly spent per packet is not confirmed.

The tie's change gains less than the one notice and its ACK for each read, because a read that is queued twice now costs a notice and a request more.

**The cost.** On a network with stalls, a late connection is noticed up to 75 ms later. A dead server's connection fails by silence, which does not depend on pings.

### Heartbeats

Their keepalives are only 2% of a server's packets, so they were first left alone. But with 47 servers, a controller's machine sent 1,300 packets a second and spent about
0.3 cores in the kernel and the tunnel. That **extrapolates** to most of its four cores at 500 servers.

A controller now sends no keepalive while it holds a heartbeat. Three alternating runs of the idle cluster, with TLS:

| | Before | After |
|---|---|---|
| TCP segments a second, with etcd's | 6,675; 6,656; 6,573 | 4,513; 4,614; 4,572 |
| Processor time of the controllers, ms a second | 105; 105; 112 | 92; 91; 101 |

A stall of 300 ms, instead of 400, could then have closed a connection, so shards wait 600 ms instead of 500 for a silent controller. Shards of 0.4 do not, until they are upgraded.

### Not built

| Option | Why not |
|---|---|
| No version query for a sole writer | The second replica is what detects an outdated one. Reads would need leases. |
| One connection for all threads of a server | Requests would carry more ACKs at 50 servers, but hardly at 500, and two thirds of them would wake a second thread. |
| A longer ping interval on quiet networks | It would prolong the failover where packets are cheap. |

## Processor time

A request took 0.2 ms in the client and 0.4 ms in its servers, including their system calls. The profile is flat: no function of the project has 2%, and the checksums have 3%.
The allocator has 7%, nearly all in one cache miss, because a thread that wakes a few hundred times a second finds its caches cold. TLS adds about 7%, in the ciphers.

A drain with TLS over loopback copied 1.3 GB/s with 3.3 cores, which is 2.5 ms for each MB, on the source and the target together (one run). The ciphers and the checksums had 18% and 15% of that,
and the simulated disks' encoding 17%. At 50 MB/s, a server thus spends an eighth of a core on copies. Nothing was changed there.

**What stands in the way** of fewer packets is the protocol's minimum: 8.9 for the reference mix, against the 10.5 that remain in the sparse set-up.
