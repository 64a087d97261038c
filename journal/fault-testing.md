# Fault tests on separate machines

## Problem

One machine cannot show power loss or partitions. The test was written from the documents alone.
The method and the stall figures of the final check are in `docs/promises.md`. All figures here are
measured. The first run used commit `68e9b31` without TLS, in three phases: process faults, faults
of one machine, faults of all servers. Its 867,142 operations were linearizable, also with clock
jumps of one hour, packet loss and a replaced machine.

## What failed in the first run

| Observation | Details |
|---|---|
| A partition between one client and one server stalls writes for up to 3.4 s | Closed-loop NBD clients saw 1.8 to 2.1 s, the open-loop library client 2.9 to 3.4 s. The documented threshold is 1.5 s. In the two-way case, reads took 255 ms, and the shared volume's 248 ms. |
| `health` is `critical` with `min_copies` 1 after a single fault | One sample, 0.2 and 1.4 s after two partitions of the elected controller's machine healed; 103 and 42 of 128 extents were reported degraded. No second server was logged as offline. Guess: the reconnected controller answered from its own outdated heartbeats. |
| A cold start on busy disks takes over 10 s | At 300 IOPS per server, which served the load before the power loss, almost no read completed in the 10 s after each of two restarts. Three outages of 4 to 5 s thus became one of 34 s, and 2,898 `evac bench` requests and two NBD reads reached `io_timeout`. |
| Connections of one gateway fenced each other | After a gateway restart during a cold start, three writes failed with `EPERM`. Commit `0bc7106` addresses this, but was not in the tested binary. |
| A cold start with one etcd member absent serves nothing | 15 s, until that member returned. This is the launcher's design, and now a documented limit. |

With 2% packet loss everywhere, the longest read was 449 ms and the longest write 440 ms. With 20%
loss on one server they were 69 ms and 1,740 ms.

## What went wrong in the first run

A fourth phase was to repeat the gateway restart on a newer commit, run a random sequence, and end
with `evac fsck`. The binary was replaced before the previous phase's final verification, so a new
`evac bench` ran against old servers. That step did not end within its 600 s timeout, which used up
the time on the machines, and the clients' logs were lost. Message fields had changed between the
two commits while the wire format version stayed 1, which is the probable cause. Verify before
replacing a binary, and give each step a short timeout.

The emulated power loss keeps `O_DIRECT` writes, so it cannot show that the store flushes. As
indirect evidence, one server's block device counted 145,142 flushes for 296,063 writes.

## Second run

Commit `aa6c1d8`, with TLS and a storm. The recorder speaks no TLS, so the run used a copy of
`tests/history/nbd_client.py` with a `STARTTLS` step added.

| Failure of the first run | Second run |
|---|---|
| Client partitioned from one server | Writes took 0.88, 1.21 and 0.94 s, and 0.82 to 0.96 s in five random partitions of both clients. One of eight exceeded the 1 s bound, which is unchanged. |
| `min_copies` 1 after a single fault | Still present, in one of three partitions of the leader's machine: the inbound one. 2.5 s after it healed, one sample had 67 of 128 extents degraded, between two samples with none. The leader logged no offline disk. Guess: another controller answered from its own outdated heartbeats. |
| A gateway's connections fenced each other | No error reply in ten gateway restarts, four of them during a cold start. |

The random sequence drew from twelve kinds of fault, one at a time, about 4 s apart. It drew no
pause and no kill of all controllers. Besides the faults of the table, it had five power losses of
all servers, six partitions of a storage server from all controllers (writes up to 282 ms), and six
periods of 10% loss with duplication and reordering on one server (writes up to 777 ms).

Before any fault, in the first 35 s of load and storm, the longest read took 194 ms and the longest
write 199 ms. The bounds of 100 and 150 ms are thus within the noise of these machines.

## Third run

Commit `ed37e4b`, on a new cluster, for 3 minutes with the same load and storm.

Partitions between one client and one server are slow again: five of six stalled a write for 1.6
to 3.5 s, against at most 1.2 s in eight on `aa6c1d8`. The last four were added to confirm the
first two. Between the commits, `39a117d` and `ed30de0` limited a client's requests in flight. They
are the suspects, but no bisection was done, and the clusters' layouts differed.

The sample with `min_copies` 1 recurred 2.2 s after an inbound partition of the leader's machine
healed. The other faults stayed within their bounds: power loss (606 ms) and pause (593 ms) of a
storage server, and two partitions of the leader's machine (1,079 and 860 ms). Before any fault, a
read took 125 ms and a write 237 ms.

The cold start at 300 IOPS no longer reached `io_timeout`. Writes resumed 2 s and reads 5 s after
the restart, and the backlog took until 20 s after it.

## Causes of the missed bounds

Three more runs used the same machines and load: 4 cores a server, five recorders of 120 operations
a second and `evac bench --rate 400` on each client machine. The last two were of commits `b68be20`
and `8b2c7d1`, each before a rebase, and their 628,474 operations were linearizable. Before their
first fault, the longest read took 258 ms and the longest write 296 ms.

### A partition between a client and one server

The simulation reproduced it (12 servers of 3 disks, longest write):

| Variant | Simulated |
|---|---|
| Released code | 5.2 to 5.4 s, until the partition healed |
| The other disks of the server are evicted too; 100 ms instead of 250 ms to reconnect | 1,774 ms |
| The backoff counts toward the failure's duration; 100 ms; no eviction | 865 to 979 ms |
| All three | 638 to 839 ms |
| And no keepalive after the last response | 638 to 640 ms |

The suspicion of the in-flight limit was right for the wrong reason: no write waited for a permit.
That commit subtracted the wait for a permit from the failure's duration, and by mistake the
preceding backoff with it. The replacement was also often another disk of the unreachable server.

On separate machines, the sixth of six consecutive partitions then stalled writes for 4.0 s and
reads for 3.2 s, and the fifth a read for 297 ms. Inferred from the durations: connections that were
idle since earlier partitions still counted as down and late. Their first use looked like
congestion, and failed a read's request to a healthy replica, so that the read waited for the silent
one. Consecutive partitions in the simulation did not reproduce it; a directed test covers the stale
state. A failure now expires after an idle second, and nine partitions took 733 to 903 ms.

### A killed server

A trace of a 260 ms stall showed no backoff or hedge. The sockets closed about 30 ms after the
signal, and a commit took 9 to 15 ms. But all three controllers changed the same few map pages, and
one lost the compare-and-swap seven times in a row. A loser first made a linearizable read, so its
rounds took 24 to 57 ms, and the winner's next transaction always came first.

Clients now choose the controller by map page, and a loser retries as soon as its watch shows the
conflict. Longest write of each kill, measured on different clusters:

| Code | Milliseconds |
|---|---|
| Before | 146, 71, 260, 88, 101, 99, 96, 67 |
| After | 80, 102, 63, 167, 94, 102, 51, 75, 62 |
| After, another cluster | 67, 76, 66, 83, 179, 45, 61, 95 |

The two changes were not measured separately, and the sample is small. The simulation shows no gain
(47 to 57 ms in all variants), probably because its controllers have equal latencies. The two
remaining misses were not traced. The leader's moves can still conflict with a replacement; routing
replacements to the leader would avoid that, but makes them depend on reaching it.

The storm's `server-death` scenario, reduced to 40 `hdd` disks on 8 cores, then had longest stalls
of 88, 91 and 105 ms (measured). Two of these runs missed its other target, a repair within the
first half of the drain, which lasted under 2 s. The full-size scenario was not repeated.

A read of 129 ms followed a server's return: beside a restarted replica, the others' answers count
only once their views have reached its start revision, which took a heartbeat interval. A
registration now wakes all shards (longest read 35 ms before and 19 ms after, simulated). One such
read of 129 ms recurred afterwards, without a trace.

### `min_copies` 1 after an inbound partition

The guess of a controller with outdated heartbeats was close. From reading: shards abandon their
connections during the partition, but the controller never receives the close. Seconds after the
healing, TCP retransmits an old heartbeat, followed by that close. The controller moved the shard's
session to the old connection, and so counted the shard as disconnected until its next heartbeat. It
now ignores a heartbeat from an older connection. Three inbound partitions of the leader's machine
then showed no such sample; before, both of two had.

## Final check of version 0.1.1

Two clusters ran on the same ten machines. The first, of commit `5ea28df`, had 20 kills, and the
power losses and partitions in a fixed order (347,755 operations). The second, of `d72264a`, which
differs only in documents and the version number, had the other faults, 20 more kills and 25 random
faults (671,836 operations). No check failed, and no phase was repeated.

| Claim | Check | Result |
|---|---|---|
| Promise 1 | Power losses, old and empty disks; a final read of every block against the history | Held. A missing flush of an `O_DIRECT` write would not show. |
| Promise 2 | Linearizability; 70,865 operations through gateways that were paused across many cutovers | Held |
| Promise 3 | 4,166 samples of `min_copies`; a disk killed while it drained; `evac fsck` | Held. It counts available copies, so it is 0 after a power loss of all servers. |
| Promise 4 | Corrupt writes; 900 random pages overwritten in one server's disk files; stalls under the storm | Held. That server counted 133 checksum errors, and two disks were flagged. |
| Partial writes undo no other write | 328,866 operations with `--partial-blocks`, also across gateway kills | Held |
| No safety property depends on a clock | Jumps of an hour, also on a gateway that wrote the shared volume | Held |
| I/O continues without etcd or controllers | 8 s each; a gateway restart while the controllers were down | Held for running gateways. |
| An old or empty etcd directory rejoins | One of each, and a new machine | Held; the new member was promoted 0.6 s after its start. |
| Map recovery | All three directories erased, with a backup from 36 s earlier | Held; requests waited for up to 4.7 s, and the writers were fenced as documented. |
| A saturated client has no replica replaced | Nine runs without drains; one at 100 Mbit/s in the storm, with requests of up to 2.4 s | Held |

The servers had 8 cores instead of 4 and the load was lower, both chosen before the first fault, so
the 40 kills within the bound do not explain the earlier 167 and 179 ms. This time, probes on every
machine logged delays above 15 ms of a timer, a synchronous write and a UDP round trip. Round trips
reached 79 ms during the kills, but the two slowest kills, 110 and 119 ms, had no probe delay.
`docs/promises.md` attributes one power loss (1,050 ms) to the etcd leader's machine; that is inferred
from the other members' logs, whose linearizable reads stalled at that moment.

Findings that break no bound:

- Writes that start just after a killed server has registered again take up to 205 ms, in 4 of 40
  returns over 150 ms. In two traces they all ended together, 0.2 to 0.3 s after the registration,
  while the probes were quiet, and it also occurs on loopback. The cause is thus in the product, but
  was not found. A later search did not reproduce it: at most 15 ms in 12 simulated returns
  (`BoundsStallsWhenOfflineServersReturn`), and 8 to 126 ms in 90 measured ones on loopback and tmpfs,
  on 4 cores of a busy machine. **Unconfirmed guess:** each doubling of the new process's descriptor
  table waits for an RCU grace period, which took 25 ms in isolation. Growing the table at the start
  gave maxima of 24, 46 and 48 ms against 37, 43 and 68 ms, in alternating series of ten returns. That
  is within the spread of the unchanged code, so it was not kept.
- A disk that takes 2 s for each I/O stalls writes until it is recorded as slow: 1.2 s here, and 0.9 s
  simulated (`ReplacesSlowDiskBeforeItsFirstWriteCompletes`). That is up to 200 ms for a heartbeat,
  100 ms for a tick and 600 ms of confirmation, rounded up to the client's inquiries every 300 ms. It
  is unchanged, because a shorter confirmation would replace disks after a single slow request.
- `evac disk list --server NAME --ids` also prints the new disks once a replacement of the same name
  runs. `evac disk fail` then refuses the whole list and changes nothing. The runbook now says to
  list the ids first.
- `evac map restore` counted removed disks too: it reported 30 where `evac disk list` had 24. Only
  the printed number was wrong, and it has been corrected.

The replacement machine ran a copied binary with reissued credentials, not the package. The first
three saturated write runs used the default Zipf pattern, whose merged writes completed at about 200
a second and so did not show the link's capacity; the table has three uniform runs.

## The installation guide

Five more machines with 2 cores ran the commands of `docs/installation.md` as written, with the
package of `aa6c1d8`, TLS and file-backed disks. Every step worked. systemd was not running, so the
unit's command ran as the user `evacstore` without its sandbox, and the unit file remains untested.

| Runbook procedure | Result |
|---|---|
| Replace a disk | Worked. The runbook did not say that a file needs an absolute path and `--size`. |
| Replace a machine with an etcd member, a controller and two disks | The member was promoted 0.25 s after it started. |
| Rolling restart of 11 processes under 200 library requests a second | No error; the longest request took 72 ms. A full verification and `evac fsck` passed. |

Small defects: `evac disk wait` showed `0 B/s` during the repair of failed disks, and rebalancing
stopped at a difference of 19.5% of capacity, not 5%, when the controllers restarted.

## One machine

`bench/failover/measure_stalls.py`, at a load average near 65 on 32 cores, three runs each:

| Fault | Longest write (ms) | Longest read (ms) |
|---|---|---|
| None | 11, 8, 16 | 9, 8, 15 |
| Killed server | 35, 35, 44 | 33, 19, 41 |
| Silent server | 545, 520, 546 | 31, 41, 45 |
| Killed server, etcd leader and elected controller | 1,253, 709, 666 | 18, 31, 26 |
| The same three silent | 703, 571, 617 | 33, 31, 46 |
