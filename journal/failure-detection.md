# Failure detection

## Problem

Six sets of thresholds each handled the clean fault that had prompted them. A hung disk, a slow link or
a controller that was cut off stopped clients, mostly while `health` was `ok`.
`tests/simulation/partial_fault_test.cc` on the old logic (commit `bcb0dec`) and the new, simulated:

| Fault | Old: longest write | Old: other result | New: longest write |
|---|---|---|---|
| One of a thread's five disks hangs under a hot block | 31 s | 127 errors, `min_copies` 3 | 493 ms |
| A hung or slow disk on each of nine servers | 1.7 s | All slow marks cleared | 509 ms |
| Two hung copies | 55 s | 22 errors, no repair | 2.5 s |
| One hung copy, and one dead or offline | 55 s | 27 and 54 errors | 478 ms |
| A follower is cut off, and a server dies for 2 s | 2.1 s | | 15 ms |
| The leader is cut off | 4 ms | All 45 disks offline, no drain | 7 ms |
| Slow link | 1.2 s | | 260 ms |
| Rack cut from the client | 1.3 s | | 188 ms |
| Silent server | 532 ms | | 184 ms |

The old logic also never repaired the flapping server.

## Decisions

- **The deadline is above the store.** A device wrapper that returned a timeout would make the store
  free a slot that a late write then destroys. Cancelling the handler would lose the record of a write
  that can still land, and a bad sector that takes 7 s would never be marked. So only the caller is released.
- **Two thresholds.** Writes must leave a disk within 1 s, but three copies at 500 ms per request must
  still be drained. Slowness is therefore relative and only steers, and the deadline is 2.5 s.
- **Service time is a minimum over 250 ms.** One late request does not move it, so the old confirmation
  periods are gone.
- **A stalled replica stays verified.** The plan was to verify it again. Its index never left memory, so
  that would find nothing, and beside an offline member it would block reads for 10 s after each pause.
  Spin finds no violation with two stalls in a transition (1.4 million states). A first model let tables
  skip *all* writes of a stalled disk, and violated `no_inversion`: only those from before the stall may be skipped.
- **Pings, not request latency, judge a link.** Latency includes the disk's queue, and keepalives pass
  an overloaded link. Only volume clients ping: the long polls of 2,400 shards would send each controller
  96,000 a second (calculated).
- **The first suspicion evicts nothing.** At 150 ms nobody can tell a silent server from a pause, and an
  eviction copies the whole extent.
- **No automatic start without an etcd member.** If A and absent C acknowledged a commit and A's disk
  is old, A and B hold equal logs without it. No rule on the survivors can tell that from a clean state.

## What real processes showed and the simulation had not

Measured with `bench/failover`, one run each, on a machine with a load average of 30 to 90.

| Finding | Change | Before | After |
|---|---|---|---|
| A write tried each server of a cut rack | Leave the rack at the first replacement | 2.2 s | 0.4 s |
| A saturated client had healthy replicas replaced (137 moves on 100 servers) | Its mean write latency raises the threshold | 111 extents (simulated) | 36 |
| A stalled connection takes all permits, so that mean falls | Use its recent peak | 36 (simulated) | 0 |
| Writes to an extent with two hung copies had its repair targets replaced | No replacement without two readable members | 9 new epochs in 53 s | Not counted; stall 42 s |

Longest read beyond the outage, after all nine servers restart under load on `hdd`:

| Change, each on top of those above | Seconds |
|---|---|
| Verify first what clients read | 6.6 |
| One retrying operation per extent | 5.9, 9.5 |
| Permits go to the oldest operation | 6.5, 6.8 |
| An unverified replica supplies no data | 6.2, 8.6; but the median write during the outage fell from 1.2 s to 17 ms |
| Small critical copies share one turn of the disk | 4.0 |

The guess that retries starve verification was only part of it. On a disk that the backlog saturates,
every read, write and flush of a verification waited 200 ms for a turn of its own, so copying at most 17
blocks took up to 5.3 s. The second and third changes gained nothing measurable here; they bound the work
and the reordering of a longer outage.

### Writes during the opening

Restarted servers listen for half a second before their disks have opened. Clients took that for a
return, and stored every waiting write on the one member that was back: about seven blocks per extent,
which verification then had to copy. Seconds until the last extent served a waiting read:

| Change, each on top of those above | From the listening | From the opening |
|---|---|---|
| None; load average 30 | 3.1, 3.5, 3.8 | |
| A refused write goes only to the refusing member; load average 30 to 40; a quiet machine | 2.5, 2.9 | 2.0, 2.4, 2.7 |
| No replacement of an offline member while the others open | | 2.2, 2.8, 3.0, 3.4 |
| Nor of one that the client finds unreachable | | 1.7 to 2.5 in eight runs |

The third row was a wrong guess. The new epochs that restarted verification came from clients whose
connection to a member that had just opened was still down. What remains is that a version table waits
for the writes that its disk has admitted, 0.5 to 0.9 s under the backlog.

### A rack that only clients miss

With three racks, clients evicted their copies and the leader moved them back: 100 to 450 cutovers of
4 MiB in 6 s. The first guess was to delay rack restoration. That changed nothing, because the leader
planned each open transition anew, and chose another server of the same rack. It now keeps the client's
write set too. A delay of 60 s failed two of 3,000 seeds, which allow 60 s for recovery, so it is 20 s.

### Two hung copies

Writes wait for both new members, and each read the whole extent from the same disk. They now share its
reads: 2.5 s for 256 MiB on `hdd`, where two passes need at least 3.8 s (simulated). The first version let
a target wait for any other that was behind, so an almost complete copy waited for a new one. Copying the
blocks that clients wait for first does not help: a write needs two members of `current` until the cutover.

### The silent server

With a minimum delay of 150 ms, the longest write took 191, 238, 242, 246 and 254 ms on a quiet machine.
Pings and the check of a waiting write each add up to 25 ms, and the new member's first write about 40.

### Handshakes

At 100 servers and 270 client threads, two controllers of two cores never became reachable. One scheduler
round held over 500 ms of TLS handshakes, established connections timed out, and their reconnections kept
the thread saturated at 170 to 200 handshakes a second. A restart repeated that. With one handshake
started per round, all had ended after 6 s.

## Not solved

Twelve servers with 20 disks were restarted together, each confined to one core, and one of them needed a
minute to open its disks. Clients opened 1,145 transitions meanwhile. That server then missed heartbeats,
returned and missed them again for three minutes, also without clients, and requests failed. It recovered
within 30 s once it had four cores. The likely cause is that each return restarts the synchronization of
all those extents at once; that was not isolated.

## Dying disks without a repair

Without the repair of an extent with two dying copies, the faults cost little. A one-off simulation of 180 `hdd` disks at 4,950 operations a
second, without a drain, had two disks hang, two pause 7 s in 20 and two take 500 ms. From 2 s after the
onset, read p99 rose from 14.4 to 14.8 ms and write p99 from 29.3 to 32.1 ms. The longest read took 52 ms
and the longest write 511 ms.

## The dying storm on a quiet machine

Runs on a machine with a load average of 20 to 130 hid a miss. Alone, at 922b78a, write p99 was 33, 31 and
35 ms with healthy flagged disks, and 123, 105 and 123 ms with dying ones; read p99 stayed at 18 ms. Each
dying run had an extent with two dying copies, which stalled for 26, 36 and 32 s. Its repair may keep
clients waiting for 200 ms, which is the likely cause; that was not isolated. The earlier runs:

| Flagged disks | Read p99 (ms) | Write p99 (ms) | Longest read and write with one flagged copy (ms) |
|---|---|---|---|
| Healthy | 1198, 26, 55 | 1314, 39, 71 | 3005 and 2806; 91 and 128; 128 and 193 |
| Dying | 773, 34, 19 | 874, 47, 33 | 1094 and 1283; 90 and 105; 65 and 107 |
| Dying, and the hung ones share an extent | 32, 48, 57 | 122, 249, 349 | 336 and 1263; 173 and 1312; 152 and 2505 |

## Two false reports of missing copies

`evac status` counts a copy only if the answering controller hears its shard, which twice gave
`min_copies=1` under one fault.

- A controller whose map lagged held one shard's heartbeat until etcd answered. The first guesses, a
  starved host and a resumed controller, were wrong: a log of each disk's silence showed one shard of a
  healthy server. The shard now counts as heard while its heartbeat is held.
- In a partial partition, a follower added the server that it missed to the one that the leader had
  marked offline. A controller that contradicts the leader in both directions now gives no status.

## A lower threshold for distant servers

At round trips of up to 80 ms, the median of the peak delays is 50 or 75 ms, depending on the random stream, so a silent server stalled a simulated write for
460 or 644 ms. A factor of 8 on a peak is meant for queues, whose delays vary widely. While the median is not late, the first replacement now needs only a factor
of 4, which gave 380 ms. That replacement is temporary and cheap; the threshold for an eviction is unchanged.
