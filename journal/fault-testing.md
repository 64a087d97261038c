# Fault tests on separate machines

## Problem

One machine cannot show power loss or partitions. The test was written from the documents alone.
The method and the stall figures of the final check are in `docs/reference/promises.md`. All figures here are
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
the restart, and the backlog took until 20 s after it. The longest request took 22 s.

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

No fault exceeded its bound. A UDP round trip took up to 116 ms.

| Fault | Count | Write bound (ms) | Longest write of each (ms) | Longest read (ms) |
|---|---|---|---|---|
| None, 30 s | 1 | | 27 | 26 |
| None, the first 20 to 30 s of load, with new connections | 2 | | 157, 181 | 174 |
| Storage server killed | 40 | 150 | 29 to 119 | 76 |
| That server returns | 40 | | 20 to 205 | 72 |
| Storage server paused | 3 | 1,000 | 563 to 594 | 50 |
| Storage machine loses power | 6 | 1,000 | 324 to 662 | 60 |
| Machine partitioned, both ways or one way | 9 | 1,000 | 326 to 600 | 73 |
| Only one client and one server partitioned, both ways or one way | 9 | 1,000 | 583 to 718 | 63 |
| Storage machine partitioned from the controllers' machines | 4 | 1,000 | 58 to 446 | 87 |
| Machine with the etcd leader and elected controller killed or paused | 6 | 3,000 | 540 to 934 | 63 |
| That machine loses power or is destroyed | 4 | 3,000 | 595 to 1,182 | 85 |
| That machine partitioned, both ways or one way | 3 | 3,000 | 716 to 1,132 | 66 |
| Machine with only the etcd leader loses power | 1 | 3,000 | 1,050 | 57 |
| Return with old disks, empty disks, or an old or empty etcd directory | 4 | | 45 to 170 | 34 |
| All of etcd, or all controllers, down for 8 s | 2 | | 22, 51 | 25 |
| Clocks of two servers and a client jump by an hour | 2 | | 21, 79 | 20 |
| Corrupt writes, I/O errors, overwritten disk files, a draining disk dies | 4 | | 50 to 65 | 37 |
| A disk takes 2 s for each I/O | 1 | | 1,222 | 36 |
| 10% packet loss on one server | 5 | | 159 to 264 | 64 |
| All servers lose power for 2 or 3 s | 5 | | The outage and 1.5 to 1.8 s | The outage and 1.9 s |

The servers had 8 cores instead of 4 and the load was lower, both chosen before the first fault, so
the 40 kills within the bound do not explain the earlier 167 and 179 ms. This time, probes on every
machine logged delays above 15 ms of a timer, a synchronous write and a UDP round trip. Round trips
reached 79 ms during the kills, but the two slowest kills, 110 and 119 ms, had no probe delay.
The table attributes one power loss (1,050 ms) to the etcd leader's machine; that is inferred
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
a second and so did not show the link's capacity; three uniform runs completed 80 to 181 writes a
second, and three others 306 to 400 reads.

## Final check of version 0.1.2

One cluster of commit `fa27aaf` ran nine phases, with the load of the previous check. No phase was
repeated. Every safety claim held, but stall bounds were missed.

| Claim | Check | Result |
|---|---|---|
| Promise 1 | 12 power losses, four of them of all servers; old and empty disks; reads of every block | Held |
| Promise 2 | Linearizability; 133,050 operations through paused gateways | Held |
| Promise 3 | 4,081 samples of `min_copies`; three disks died while they drained, with 63 to 98 extents left | Held |
| Promise 4 | Corrupt writes, read and write errors; 900 pages overwritten in one server's disk files | No wrong byte. That server counted 460 checksum errors; with a scrub period of 5 s, `evac fsck` was clean after 13 s. |
| Partial writes undo no other write | 721,183 operations with `--partial-blocks` | Held |
| No safety property depends on a clock; I/O continues without etcd or controllers | As before | Held |
| An old or empty etcd directory rejoins | One of each, a new machine, and a cold start with one old directory | Held |
| Another etcd member can fail once a rejoining one has started | The leader or the follower failed as soon as the new member listened | A quorum after 0.8 and 0.1 s for kills, but 20.4 and 20.8 s for pauses |
| A launcher can be killed at any step | 24 rejoins, with one to three members killed after 0 to 400 ms; a key written just before | Held: a quorum within 2.3 s of the restart, and no lost key. Twice, one member had not answered after 5 s. Once, the joining etcd exited while both peers were down, and was restarted. |
| Map recovery | All three directories erased, with a backup from 15 s earlier | Held. It fenced 12 recorded writes, and 1,590 of `evac bench`, which does not reconnect. |
| Coalescing changes no answer | 12 faults under two saturated clients, 2.9 million requests. `/proc/PID/fdinfo` showed servers' descriptors in the coalescing epoll instance before each fault. | Held |
| A client with a saturated link has no replica replaced | Six runs without drains | Held |
| Stall bounds | 50 faults, and 11 under saturated clients | Missed |

### The missed bounds

One kill stalled a write for 177 ms, while the UDP probes were quiet. Nine faults had a read of 101
to 164 ms; in six of them it began within 0.5 s of the fault. **Unconfirmed guess:** the hosts were
overcommitted. In the first phase, steal time was 9% to 82% of each machine's busy time, and the
storm alone delayed a read by 143 ms, against 26 ms in the previous check.

To look for a regression, `measure_stalls.py` ran both versions alternately, three times with three
faults of each kind, on 4 cores of a busy machine. Each version missed a bound in its third run, so
this shows only that no large regression exists on loopback.

| Longest request of each fault (ms) | 0.1.1 | 0.1.2 |
|---|---|---|
| Write, server killed | 28 to 53, and 214 | 31 to 66, and 245 |
| Read, server silent | 20 to 68 | 25 to 59, and 439 |

A saturated client's reads waited 0.4 to 0.8 s for a silent server, and once 2.7 s. The other
clients on those machines then saw reads of up to 361 ms, and writes of 109, 157 and 213 ms in the
kills. To test whether coalescing is the cause, eight more pauses ran with a saturated client of
each version, which exchanged machines after four:

| Client | Longest read (ms) | Longest write (ms) |
|---|---|---|
| 0.1.1, which sends no coalescing hint | 570 | 964 |
| 0.1.2 | 529 | 691 |

So the reads of 0.5 s are older than coalescing. The stalls above 1 s did not recur, and remain
unexplained. **Unconfirmed guesses:** attempts to the silent server hold the in-flight permits until
its timeout; and late answers of other servers looked like congestion, which extends that timeout.

### Findings that break no bound

- A joining etcd 3.4 queries its peers in turn before it starts Raft, and waits 10 s for a silent
  one's member list. A rehearsal on `eeed331` found the resulting delay, and `docs/operations/etcd.md` now
  states it.
- A disk that fails every read counted 70,972 read errors in 5 s, and one that corrupts every write
  7,026 checksum errors. That is far above the clients' rate, so some retry is apparently not paced.
- In the rehearsal, `min_copies` was 1 for a second when a server was killed 3 s after another's disk
  had stopped corrupting writes. `health` had just been `ok`; it counts only the damage found so far.
  `evac fsck` also found four corrupt copies after 14 s of scrubbing with a period of 5 s, because the
  scrubber yields to copies. Before the final run, the procedure was changed to repeat `evac fsck`
  after damage until it is clean, as the integration tests do.

One `etcdctl move-leader` of the procedure timed out, so the killed follower's role is inferred from
the quorum's return after 0.1 s.

## The installation guide

Five more machines with 2 cores ran the commands of `docs/operations/installation.md` as written, with the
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

### The saturated client before the hedging fix

With TLS and a busy loop on its core, so not directly comparable with docs/reference/promises.md. The cause is in
[client-library.md](client-library.md#hedging-with-a-deep-queue).

| Fault | Count | Longest write of each (ms) | Longest read of each (ms) |
|---|---|---|---|
| None, 8 s | 1 | 198 | 232 |
| Storage server killed | 3 | 183 to 244 | 175 to 268 |
| Storage server paused, partitioned or without power | 8 | 221 to 909, 1,434, 2,072 | 409 to 822, 2,654 |

## Check of version 0.2.0

Written from the documents, by an author of none of the code. `docs/reference/promises.md` of commit `3a7f9cf` has the machines and
the longest stalls; its figures for 0.1.2 are in commit `896939c`. Each run had a new cluster, and
ended with a read of every block and `evac fsck`.

| Commit | Disks | Recorded requests | `evac bench` | Cutovers | Faults |
|---|---|---|---|---|---|
| `e34bc36` | `nearline` | 349,579 | 137,056 | 1,030 | 4 power losses, one of all servers; 11 partitions; a capped and a lossy link; 2 storms; 3 hangs; old, empty, dead, slow and erring disks; 2 kills; a pause; five servers at once |
| `86c0308` | `nearline` | 190,892 | 95,399 | 501 | 8 kills, 2 pauses, 2 hangs, old and empty disks, a storm, a map rollback, a map loss, no etcd, no controller |
| `9abbcaf` | `none` | 210,182 | 79,606 | 185 | 6 kills, 4 pauses, a power loss, 7 partitions |
| `0a58c7f` | `nearline` | 122,830 | 78,510 | 390 | 2 kills, 2 hangs, old and empty disks, a storm, a map rollback, a map loss, a power loss, 2 partitions |

The counts of `evac bench` include its prefill and verification. Four clusters on loopback, with
`nearline`, `hdd` and `ssd` disks, added 251,070 recorded requests and 9,375 cutovers, also with
killed gateways and overlapping faults. They had no wrong read either.

| Claim | Check | Result |
|---|---|---|
| Promises 1 and 2 | Linearizability, also through a gateway paused for 11 of every 14 s and with a `reader` certificate | Held |
| Promise 3 | 2,724 samples of `min_copies`; `evac fsck` | Held. It was below 2 only under several faults at once, and during map recoveries. |
| A copy counts only once it is flushed | Kills and power losses during continuous drains; each disk's checksum errors, sampled every second | Held; no checksum error |
| Trimmed data never returns, and no data is reported as a hole | One writer with writes, trims and write-zeroes of one block to a whole extent; two readers, also with block status. Zeros are not unique, so each read is matched against the writer's order. | Held in 219,551 requests. Whether floors rose was not observed. |
| One owner | No connection has an acknowledged write after another host has written since its open | Held |
| `volume fence` | No write of the fenced host that starts between the command's return and `unfence` is acknowledged | Held |
| A block that the owner has read changes only by its writes | Each connection's reads, up to its last acknowledged write; 30% of the connections end without `DISC` | Held |
| Displacement and trash | Once on loopback, during faults | Displaced after 64 s; deletion fenced the owner, and the restored data was intact |
| Map recovery needs no backup | Rollbacks and losses under load | **Failed** on `1ae4172` and `19d433e`; held in 8 of 8 after `da82903` |
| Stall bounds | 17 faults on `none` disks | One read took 109 ms; not traced |
| A client with a saturated link has no replica replaced | Six runs without drains | Held |

The trim and ownership checks are not in the repository. They found two altered reads, and refusals
altered into acknowledgements. Comparisons between machines allowed a clock error of 50 ms.

### What failed

- `evac map reconcile` waited forever for about half of the disks of running servers, in 3 of 5
  recoveries. A shard registered the disks that had opened within 200 ms, and that call blocked for
  the whole recovery, so the other disks were never reported. It needs several slow disks on a thread.
- During that recovery, `evac volume list` printed no volume and `volume show` denied that one
  existed. Commit `da82903` addresses both. Two seconds after a map loss, `evac disk wait` still
  called a disk nonexistent.
- On `e34bc36` and a busy machine, a 1 GiB extent on `hdd` disks was copied at 3.1 MB/s while one of
  its blocks took 500 writes a second, against 58.9 MB/s at one write a second.
- On `nearline` disks, reads of one volume with partial writes took up to 740 ms when a server stopped
  receiving. No write took over 242 ms. It was not traced.

### Faults beyond the promises

The first schedule had a start time in the past, so five of eight servers were killed or paused at
once, and the elected controller's machine 9 s later. Requests waited for up to 15.3 s. A client that
was partitioned for 5 s from the three control machines, and thus from three storage servers, waited
5.7 s. Neither had a failed or wrong request, and neither is in the table of stalls.

Not repeated from 0.1.2: clock jumps, corrupt writes, a replaced machine, faults during an etcd
rejoin, and a client that saturates its thread, which missed the bounds then.

## Check with stripes, ranges and read-ahead

By an author of none of the code. `docs/reference/promises.md` has the machines, and the stalls of the last two runs.
Each run had a new cluster and a fixed schedule, and ended with a read of every block and `evac fsck`.

| Commit | Disk files | Recorded requests | Multi-block | `evac bench` | Cutovers | Safety violations |
|---|---|---|---|---|---|---|
| `3e35017` | ext4 | 124,230 | 62,953 | 79,438 | 2,126 | 0 |
| `6747d4c` | tmpfs | 131,580 | 64,809 | 76,483 | 2,356 | 0 |
| `81822cf` | ext4; one server on tmpfs | 135,321 | 66,888 | 79,799 | 3,572 | 0 |
| `3a7f9cf` | The same | 141,988 | 69,200 | 80,311 | 4,187 | 0 |

The last run followed because two fixes had changed the read path. Each of the last two had 40 faults:

| Kind | Count |
|---|---|
| Kills: a server (3), an etcd member, all controllers, two gateways | 6 |
| Pauses | 3 |
| Power losses: one machine (4), all servers (2) | 6 |
| Partitions: both ways (2), one way (3), from clients (3), among servers (3) | 11 |
| Capped or lossy links | 3 |
| Storms, one with capped links | 2 |
| Hangs of one, two and three disks; a slow disk; I/O errors; a corrupting disk that dies while it drains | 6 |
| Old disks, empty disks, an old etcd directory | 3 |

Partitions, loss and all caps but one were nftables rules. Four power losses were a partition and a kill;
two discarded the file system's unsynchronized writes. The recorder was a variant, not in the repository,
that sends requests of up to 32 blocks, trims and sequential scans, and gives one operation per block to
`tests/history/checker.py`. A read of zeros is matched to the only trim that can explain it, and skipped if several can.
The checks found three altered reads, and refusals altered into acknowledgements. One pair of competing
hosts was on two machines (clock error 50 ms), and one had two certificates and one clock. No counter
shows hits of the read-ahead, so its use is inferred from the first finding below.

### What failed

| Observation | Cause | State |
|---|---|---|
| Sequential reads of one block waited 541 to 580 ms for a silent server | A prefetched read hedged after 5 times the ordinary delay | Fixed; at most 303 ms in the last two runs |
| `min_copies` 1 in one sample, while two control machines were partitioned from each other | The leader had marked one server offline. Probably the controller that answered could not hear the other. | Fixed in `70c7c3b`; not seen in two repetitions |
| A server partitioned from clients only stalls writes beyond the bound of 1 s | Not traced. **Unconfirmed guess:** the outlier threshold is 8 times a peak delay and has no upper limit, and pings queue behind ranges. | **Open.** With timing off, one block took 540, 1,254, 208 and 1,297 ms in the four runs; the previous check had 249 ms. |
| Reads exceed the bound of 100 ms, and a multi-block write took 364 ms at a kill | Not traced. A range hedges after up to 3 times the ordinary delay, and in the second run a read of one block took 109 ms without a fault. | **Open** |

On `nearline` disks, the longest write of up to 24 blocks takes 0.6 to 1.6 s during drains without any other fault.

### Mistakes of the procedure

- In the first run, copying a server's disk files took 33 s instead of 5 s, so three other faults overlapped
  its absence. `min_copies` reached 0, and requests waited up to 17.6 s. None failed or was wrong.
- In the last run, the replaced disk files stayed on the tmpfs beside the sparse old ones, and it filled up
  in the last second of the load. Seven disks had write errors, and were flagged and drained. `evac fsck`
  reported three journals as damaged after a rewrite. Once the files were deleted, it repaired 55 pages and found no error.

Not repeated: map rollback and loss, a saturated client, block status, displacement after 60 s, clock
jumps, and a replaced machine. In the last two runs, `min_copies` stayed at 2 while two disks of an extent
hung, so a replica was probably replaced before the second disk stalled; that row understates the worst case.
