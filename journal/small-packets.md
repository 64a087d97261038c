# Small packets

## Problem

On [separate machines](scale-out.md), the kernel and the network's tunnel took a third of all processor time. With 74% more bytes, that share rose only from 29% to 34%,
so it is mostly spent per packet. A server with its load generator sent 6,600 packets a second for 550 requests.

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
| An idle server, a second | 300 | | 45 heartbeats, each with a keepalive, a response and three ACKs |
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

The tie's change gains less than the one notice and its ACK for each read, because a read that is queued twice now costs a notice and a request more.

**The cost.** On a network with stalls, a late connection is noticed up to 75 ms later. A dead server's connection fails by silence, which does not depend on pings.

### Not built

| Option | Why not |
|---|---|
| No version query for a sole writer | The second replica is what detects an outdated one. Reads would need leases. |
| One connection for all threads of a server | Requests would carry more ACKs at 50 servers, but hardly at 500, and two thirds of them would wake a second thread. |
| No keepalive during a heartbeat | It saves about half of a heartbeat's packets, which is 2% of a server's. But a controller's stall of 300 ms, instead of 400, could then close its connections. |
| A longer ping interval on quiet networks | It would prolong the failover where packets are cheap. |

## Processor time

A request took 0.2 ms in the client and 0.4 ms in its servers, including their system calls. The profile is flat: no function of the project has 2%, and the checksums have 3%.
The allocator has 7%, nearly all in one cache miss, because a thread that wakes a few hundred times a second finds its caches cold.

**What stands in the way** of fewer packets is the protocol's minimum: 8.9 for the reference mix, against the 10.5 that remain in the sparse set-up.
