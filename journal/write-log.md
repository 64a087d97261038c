# A write log for each server

**Problem.** In release 0.3 a write takes three seeks: its slot and both journal copies. At the reference load that leaves a `nearline` disk
3.6 to 4.4 MB/s for a drain, with a write p99 of 200 ms. The commit cannot simply be dropped: after one request, a torn write and a damaged
acknowledged one have the same bytes, and [that made an acknowledged write revert](bugs/journal-11-damaged-write-reverts.md).
The published rate of 6.7 was wrong too. It counted flushed blocks in a drain that was cut off before most read-backs.

## The write path

Simulated at the reference load, one seed each. Real processes reach about 0.85 of these rates.

| Option | MB/s | Write p99 idle; storm (ms) | Verdict |
|---|---|---|---|
| 0.3 | 6.3 | 185; 200 | |
| Writes appended to the copy's stream | 7.4 | 185; 180 | The commits dominate. |
| One request per write, with a tag in each sector | 12.4 | 53; 63 | A new slot format, and one lost sector write reverts a copy. |
| That, appended to the copy's stream | 18.5 | 53; 53 | Shares nothing with a flash path. |
| Only the journal on flash | 12.2 | 53; 62 | Its loss needs a scan of 20 disks. |
| **A log on one hard disk in 20** | 21.7 | 42; 46 | One mechanism for both kinds of server |
| **A log on flash** | 23.0 | 1.1; 1.1 | |
| Those two without spill zones | 11.2; 12.5 | | The log alone gains mostly latency. |
| Hours of dirty data on flash | 23.6 | | A lost device would roll 20 disks back by hours, for 3%. |
| A permanent log structure | | | A study would take 4.8 to 5.9 s instead of 0.6 (reasoned). |

The roofline, without the seeks back to a copy, is 31.9 and 34.2. A prototype without recovery measured 16.6 and 17.2 to the last cutover, in one run each.

## Where logged blocks live

| Option | Verdict |
|---|---|
| In the index, with a claimed slot, as in the prototype | Checkpoints must substitute the former entry, copies must compare versions at their commit, and overwritten blocks leave holes in a spilled run. |
| A `put` record at once, and only the data in the log | A lost log leaves records of slots that were never written. No table shows that damage. |
| **An overlay in front of the unchanged index** | Every invariant of the journal stays. The catalog's queries merge a few frames, and the slot is chosen at destaging. |

A replay is write-if-newer, so four operations can conflict with it. A floor, a reversion and a change of version wait for the release of their frames.
A drop cannot wait, so its record carries a frame number. A separate record would not be atomic with it.

**The first write to an extent is direct.** In 0.3, a write's commit also stored the extent's entry and the map revision. Without them, a restarted new
member would take its replayed blocks for those of a former membership, and drop them. A revision in each frame has the opposite flaw: it would become
durable before the drops that precede it.

## Rotation

| Option | Verdict |
|---|---|
| One log whose headers name the next disk, with turns of 1 s over all disks | Needs a handover protocol, a repetition of identities at each turn, and a rule for the late write of a hung host. |
| Independent rings, each disk bound to all of them | Any disk that dies in a power cut would salvage the whole server. |
| Independent rings, turns of 1 s over all disks | 40 requests a second only for listing streams (reasoned). |
| One fixed host, or turns of 10 s | The host must destage in its turn, about 70 ms every 2 s, which a tenth of all writes would meet (reasoned). It has no standby. |
| **Independent rings, two alternating hosts, one replaced every 15 s** | A change of flash device, a stall and the rotation are all the same rebinding. A crash depends on two rings, briefly three. |

On real processes, four servers of ten `nearline` disks drained one disk of 32 GiB at the reference load (`bench/storm/run.py`, three runs, beside seven other
clusters on 32 cores). The drains took about a minute, so their tails weigh heavily.

| Hosts | MB/s to the last cutover | Write p99 idle; storm (ms) |
|---|---|---|
| **Two, one replaced every 15 s** | 12.5, 12.0, 11.2 | 38 to 43; 50 to 54 |
| Two fixed ones | 11.7, 12.1, 11.9 | 39 to 43; 48 to 51 |
| One fixed one | Incomplete after 110 s, three times | 617 to 1,831; 483 to 738 |

A single host fails, probably because it has no turn in which to destage and copy. Replacement shows no gain in a drain of a minute. It stays for now, because a fixed host
copies at half of the others' rate, which should matter in a long drain. That was not measured; if it does not, `WriteLog::update_hosts` can lose its incoming host.

## Servers with few disks

A frame and its mark take a host about 22 ms, and it lingered for 8 more. At the reference load that is most of one disk, whatever the server's size.
A busy host of a small server now ends each request with a pure mark, and waits until 110 ms, divided by the server's disks, have passed since its start.
Measured as above, on six servers, with 8 to 14 GiB on the drained disk:

| Disks a server | MB/s to the last cutover | Read p99 idle; storm (ms) | Write p99 idle; storm (ms) |
|---|---|---|---|
| 2, without batches | 7.6, incomplete after 110 s, 7.7 | 56 to 57; 60 to 61 | 53 to 60; 65 to 69 |
| **2** | 9.6, 10.7, 10.7 | 32; 37 to 39 | 93 to 95; 95 to 98 |
| 3, without batches | 8.9, 9.0, 9.2 | 40 to 46; 44 to 53 | 45 to 52; 55 to 58 |
| **3** | 10.4, 10.4, 9.8 | 31 to 33; 36 to 38 | 75 to 77; 76 to 79 |
| **4**, without batches | 10.6, 10.2, 9.4 | 36 to 50; 41 to 50 | 46 to 51; 56 to 58 |

Batches trade write latency for read latency and rate. With four disks, intervals of 40 and 60 ms gained under 1.1 MB/s and raised the write p99 to about 160 ms (one run each, on an overloaded host).
With two disks at 1.7 times the load and a full spill zone, the simulated mean of a write is 271 ms, against 378 for direct writes; it used to be the higher one.
A host below 10% utilization does not batch, so a single synchronous writer never waits.

`bench/scans/database.py` on six servers of two disks gave these transactions a second, three runs each:

| pgbench clients | Release 0.3 | Hard disks | Flash |
|---|---|---|---|
| 1 | 17, 17, 17 | 25, 35, 34 | 134, 125, 122 |
| 8 | 58, 58, 57 | 102, 111, 107 | 447, 430, 403 |

The target of 200 with flash is missed. The host was busy with the drains above, and the path has nbdfuse and a loop device. The cause was not traced.

## A fill that timed out

A disk sent its writes to the direct path while its frames took a third of a small ring. Under a deep queue those took the disk from the destaging, which then became overdue, so
all writes were direct. 2,048 concurrent scattered writes to eight disks of 8 GiB, one run each on a loaded host:

| | Writes a second | Longest write (s) |
|---|---|---|
| Direct beyond a third of the ring; with flash of 64 MiB | 180; 237 | 36; 27 |
| **Writers wait there**; with flash | 606; 853 | 6.5; 5.3 |

A disk now counts as overdue only if it has released no frame for 6 s, since a frame can wait that long for its turn.
Waiting on every ring failed in seed 500000111: a ring of under 30 frames stayed full for 4 s, probably with the parts and marks of unacknowledged runs. With batches on such a ring, a read timed out in seed 500000021.
Rings below 96 frames therefore keep the direct path and do not batch. The random simulation has only such rings, so only the engine's tests and real processes cover batches.

## What failed

The crash tests of the engine passed at the first attempt. Every fault below was one of liveness, and the cluster simulation or real processes found it.
With the log switched off, 400 of its seeds had no timeout, which showed that the log was the cause.

| Symptom | Cause | Fix |
|---|---|---|
| 21 of 639 seeds had a write timeout | First guess: two full rings wait for each other, because one replay position covers both. That deadlock is real, but its fix changed nothing: 9 of 400 before and after. | A position for each stream |
| The same | The destager shared the copies' flush, which keeps 300 ms from the previous one. A disk at its limit got one round in that time. | Its own flush when writers wait: 1 of 400 |
| Under overload, the rings of a server stalled one after another | The ring queued behind all overdue reads, and shared a fairness account with urgent destaging. Each stall sent writes to the direct path, which added load. | The ring yields to one client at a time. |
| Writes waited 2 s beside a dead disk | Its frames were relocated only at an age of 2.5 s, and a small ring laps sooner. | A full ring relocates at once. A disk gets at most a third of a small ring. |
| With two disks a server at 1.5 times the load, writes were slower than direct ones | The log took half of a disk, and destaging still one seek a block. | Spill zones: a mean of 31 ms instead of 165 on disks of 32 GiB (simulated). Small servers also yield more. |
| Three moves stood still for 54 s in seed 500000111 | The other disk of a server had died, so the turn of the remaining host never ended, and a turn suspends the minimum share of copies. | A sole host keeps that share. The seed then recovers, but its load saturates the disks, and a write exceeded 2 s for [two other causes](bugs/seed-500000111-doubtful-reads-delay-writes.md). |
| Spin showed false errors in four safe searches | A `hidden` index variable outside a `d_step` corrupted the backtracking. | The model, not the design |

Evicting a hung disk's frames would be simpler than relocating them. But an overloaded disk looks the same, and its acknowledged writes would then not be durable.

The model has no counterexample for the jump of two laps at a restart, because the repair of headers covers it. The jump stays for a header that
is unreadable in the scan and readable later.

## Intact rings that counted as lost

A tester lost acknowledged writes on real processes without any damaged medium, in two ways. After a crash of all servers, the flash devices appeared late:
a missing path was never tried again, and after 30 s each disk committed its unbinding, so that no restart could replay the ring. Or a controller answered only some threads of a
server, and the 30 s ran while the host's thread was still waiting for it. In a third case the data disks were late, and the ring gave up their frames after 5 minutes. Each time only `accept-salvage` was left. The model has no time, and the simulation had a timeout of an hour.

A ring now never gives up a frame of a disk that is not removed. A missing path is tried for a minute, no timeout runs while a thread waits for a controller or key, and a salvaged disk keeps the binding of a missing ring. It replays
that ring only at an opening, because a verified replica must not gain a write that no fence has waited for. The retained binding is not in the Spin model.

## A ring that waits for a dead disk

A reopened ring at first wrote nothing until all its disks had replayed it. So one dead disk took a server's flash device away from the next restart until an operator removed that disk.

| Option | Verdict |
|---|---|
| Give up the frames once the map has repaired the disk's extents | Safe, but the device stays unused during the repair, when it is needed most. |
| Copy the frames into a new lap | A crash in the middle leaves a last header that lists half of them. It needs a second kind of header, and room for the copies. |
| Store them in the host's own slots | The catalog, the map's mirror and `fsck` would see extents that the host does not have. |
| **Resume the ring where it ended** | The relocation that serves a hung disk keeps the frames. Every opening takes this path, and the timeout for absent disks is gone. |

The first version named torn frames as void in the opening's mark. It passed the crash tests, and Spin refuted it in 28 steps: a second power loss garbles that mark,
an invalid header at the end counts as a mark, and the torn frame becomes a corrupt block. The opening now overwrites the header of a torn frame first.

Once the simulation swapped the disks of two crashed servers again, seed 500000183 had a write that waited for 2 s. Most likely a ring of 18 to 26 frames had resumed with those of the moved disk, and had
no room to relocate them; the seed was not traced further. A resumed ring now takes no write while old frames fill half of it, or any part of a ring below 96 frames.

A frame that stays for good kept the ring over half full in every second half of a lap, in which all disks destage at once. Frames older than 6 s are therefore moved from a half-full ring.

## Costs and limits

- `src/disk/engine/log` has about 2,000 lines. The direct path stays, for SSDs, copies and long runs.
- A server that crashes and loses a host has all its bound disks salvaged. Swapping disks between two crashed servers can so leave an extent
  waiting for `accept-salvage`; two seeds did that. A clean stop avoids it.
- Rings are verified at each opening, and not by the scrubber.
