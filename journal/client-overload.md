# A client with a saturated link

## Problem

At 600 servers, clients with saturated links found their connections silent for 500 ms, resent their
blocks and had healthy replicas replaced (`large-cluster.md`). A fixed limit of 256 attempts was no
cure: 256 writes are 48 MiB, several seconds of a slow link.

## Design

The signal is the silence of connections, not the latency of requests. Keepalives remove the disks'
share from it, so a client with deep queues on slow disks keeps its throughput. The number of silent
connections cannot tell congestion from a partitioned rack; the number that answered *late* can.
`docs/design/architecture.md` has the thresholds. A ping on each connection would keep the queue shorter
than 300 ms, but was not tried.

## Simulation

One unbounded queue of 150 blocks a second, twice that load for 15 s, 12 servers. Goodput as a share
of the capacity, and extents changed (simulated):

| Variant | Writes, 1 client | Writes, 4 clients | Reads, 1 client | Reads, 4 clients |
|---|---|---|---|---|
| Released code | 25%, 63 | 10%, 60 | 80%, 0 | 10%, 0 |
| Relative silence and adaptive limit | 100%, 0 | 99%, 0 | 95%, 0 | 77%, 0 |
| And no second copy of the data before any replica has answered | 100%, 0 | 99%, 0 | 100%, 0 | 100%, 0 |

The first two changes were not run separately. The hedge delay follows the mean latency, which lags
behind a growing queue, so at first nearly every read fetched several copies.

The released code also replaced replicas of 14 to 51 extents when a client returned from a partition
from all servers, because its connections came back one after another. Now it replaces none.

## Real TCP

Four client threads, 200 Mbit/s, twice that load. All figures are measured.

| Setting | Released client | New client |
|---|---|---|
| Separate machines, writes | 2,024 of about 2,060 failed; 1,025 cutovers | No failure; 0, 7 and 0 cutovers |
| Separate machines, reads | About 110 a second; 1,670 failed | About 360 a second; no failure |
| Network namespace with `tbf`, 200 kB queue, writes | 1,462 of about 1,510 failed; 314 cutovers | No failure |

Real TCP showed what the simulation does not:

- **Keepalives pass while blocks do not.** With an 8 MB queue, writes took seconds while no two
  connections were late. One connection that then fell silent had 1 to 4 extents moved, in 4 of 19
  runs. The 7 cutovers above probably had this cause. A write that waits for several replicas now
  makes the link suspect too.
- **One connection can fall seconds behind the others.** It then holds all permits, so no other
  connection is late when it meets a retransmission timeout. With queues of 3 to 7 MB, 7 of 32 runs
  still moved one or two extents. Since a long wait on an open connection makes the link suspect,
  none of 32 did.
- **A low limit idles a lossy link.** With the 200 kB queue, a minimum of 2 attempts took 16 to 21 s
  for 12 s of data, and a minimum of 8 took 14 to 18 s. Letting fast attempts raise the limit during
  congestion gained nothing by itself (16 to 21 s both ways).

From reading, each retry of a write also resent its block to the two reachable replicas, about seven
times before a replacement. It no longer does; the gain was not isolated.

## Cost to a fast client

Operations a second of one thread at queue depth 1,024, on 8 cores of a loaded machine, three
alternating runs (measured):

| Limit | `none`, 12 disks | `hdd`, 120 disks |
|---|---|---|
| Adaptive, up to 256 | 23,203; 23,414; 28,081 | 9,113; 9,100; 9,068 |
| Fixed at 256 | 25,730; 22,047; 23,501 | 8,977; 8,965; 9,109 |
| None | 23,941; 20,078; 26,461 | 9,053; 9,123; 8,991 |

No difference exceeds the noise. A first version grew up to 1,024 while attempts took under 50 ms.
It was 9 to 15% slower than the fixed limit on `none` and 2 to 4% on `hdd`, but always ran first.
