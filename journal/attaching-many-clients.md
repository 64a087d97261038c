# 10,000 clients beside 4,800 shards

## Problem

At 100 PB, 5,590 of 10,000 attaching clients got a session that could not write, and a start of all servers marked about 700 healthy
disks `offline`. The idle fleet took 64% of a controller's main thread. I took that for the cause of both. It only exposed two other causes.

| Symptom | Cause | Rule now |
|---|---|---|
| Read-only sessions | `ControllerClient` waited 20 s for an overloaded controller, but the open had its own timer of 10 s around it. | Only the request has a deadline. Each refusal for overload restarts it, up to twelve timeouts. A controller whose map is not advancing answers `retry` instead, so an outage of etcd delays no open further. |
| False `offline` | The disks belonged to shards whose registration was still being refused. The map named their former processes, which were silent. | Until 3 s after its last such refusal, a controller does not count the silence of a process that it has never heard. |

Restarting the warm-up at each refusal was simpler, but would have stopped all failure detection and repair meanwhile. No run below had an
error or an `offline` event, whichever of the other changes was off.

## Each change alone

`bench/map/run.py --fleet 100PB` on an idle guest with 32 cores. One binary had a switch for each change. **Each row is one run**, and equal
configurations differ by up to 4 s in the attachments, so only the bold differences count.

| First series, four connection threads | Idle main thread | Start of all, s | Attach, s | Restart, s | Creations a second | Cutovers a minute |
|---|---|---|---|---|---|---|
| Before (three runs, on another day) | 64% | 35 | 17.8, with errors | 24.4, with errors | 263 | 140,000 |
| All changes | 46%, 48% | 26, 29 | 16.6 | 28.0 | 384 | 169,000 |
| Without one source of updates | | 31 | **27.0** | | **278** | **116,000** |
| Without decoding on the connection threads | **68%** | **42** | 17.0 | | 406 | 157,000 |
| Without the queue for refused clients | | 31 | 17.6 | 26.2 | | |
| Without prefetching, and without the bound on polls | 45% | 26 | 14.0 | 30.4 | | |
| Without batched results | 49% | 26 | 14.5 | | | |

| Second series: shared volume records, no pings | Idle main thread | Start of all, s | Attach, s | Controllers' cores meanwhile |
|---|---|---|---|---|
| Eight connection threads (three runs) | 57%, 49%, 50% | 30, 24, 24 | 18.9, 14.2, 14.5 | 3.6 to 3.7 each |
| With pings | | 23 | 12.5 | **4.1** |
| Four connection threads, as released | **45%** | 22 | **11.0** | **3.3** |

The machine became faster during the second series, whose rows are in the order of the runs.

| Change | Verdict |
|---|---|
| **One source of updates.** Three controllers sent each shard nearly the same changes. While 200 shards wait for a push, two now answer with nothing, unless the view is 600 ms old. A leader with many moves asks not to be the source. | Kept |
| **Heartbeats are decoded and encoded on their connection's thread.** The main thread still decides each answer, so the simulation runs the same rules. | Kept |
| Answering unchanged heartbeats on that thread | Not built. Liveness and rollback detection would exist twice, once outside the simulation. During a storm, heartbeats and their hand-over are only 8% of the leader. |
| The log of volume changes has a word of 64 changes for each disk, instead of a bitmap of disks for each change. | Kept, not timed alone. Its function fell from 4.3% of a profile with 1,200 shards to 1.5%. |
| The connection's thread copies the volume records. Strings that the main thread allocated and another freed took the allocator's slow path. | Kept, not timed alone. The allocator fell from 13% of the main thread to 4%. |
| A client that is refused for overload stops its pings, one every 25 ms on each waiting connection. | Kept for a tenth less CPU time. It shortened nothing with eight threads, and was not timed alone with four, which had been 82% busy. |
| 10,000 challenges polled every 20 ms. The interval now grows with their number, and no request is refused after its challenge. | Kept as a bound; the gain is within the noise. |
| A refused client's next request waits 1.8 s in the queue, instead of 80 ms. | Removed: no gain |
| Prefetching in the scans of all disks | Removed: the misses only moved into the prefetches. |
| The results of one round share the wake-up of their thread. | Removed: no gain |
| Eight connection threads | Removed: the main thread's wake-ups of them cost more than they gain. |

## Where the time goes

Medians of the three runs with eight threads, in seconds. The limits are calculated from the 290 transactions a second that the
creations reach, with 64 records or 11 registrations in each. The last column is inferred from the profiles.

| Phase | Limit | Half done | 90% | Last | Why the last are last |
|---|---|---|---|---|---|
| 4,800 shards start | 7, with the load of the map | 17.0 | 22.8 | 24.5 | They wait for a snapshot, which gets half of the main thread. |
| 10,000 clients attach: two changes each | 1.1 | 8.3 | 12.7 | 14.5 | The same queue, and a backoff of up to 3 s |
| They restart: four changes each | 5.2, with the challenge of 3 s | 14.9 | 21.5 | 25.7 | The same |
| One creation among 64 | 0.02, for five commits | 0.17 | 0.24 | 0.33 (p99) | Each commit waits for the main thread twice. |

Clients and shards mostly wait, and for one thing: the main threads, which are 87 to 94% busy with attachments. Meanwhile the connection threads are at 33%, the
busiest etcd member at 0.6 to 0.9 cores, and the client processes at 45%. This is the leader's main thread, from `perf` in one of the runs:

| Share of its CPU time | Idle (57% busy) | Attaching (90%) | Storm |
|---|---|---|---|
| Kernel: wake-ups and page faults | 13% | 18% | 7% |
| Passing requests between threads, coroutine frames, timers | 26% | 18% | 4% |
| Recording and answering heartbeats | 26% | 8% | 4% |
| Scans of all disks, ten times a second | 18% | 9% | 4% |
| Collecting the changes for shards | | 7% | 7% |
| Ranking extents and placing copies | | | 20% |
| The rest: sessions, transactions, the watch, the allocator | 17% | 40% | 54% |

## What stands in the way

Only the kernel exceeds 6% under load. The thread waits for memory: a disk's state is spread over many cache lines, and a heartbeat's frames are cold
after its 200 ms. Three steps should help, in this order:

1. A dense array of the few fields of each disk that the scans and `is_available` read. They are 10% of a storm's profile and 18% of the idle one.
2. An index of the changed disk records by group. `RecordFeed::make_update` parses the key of each one for every heartbeat, which is 5% in a storm.
3. One commit for an activation and its claim, and no challenge of a writer whose connections to all controllers have closed. Both change the protocol.

Keeping the leader's queues incrementally would save about the 10% that ranking takes, so it cannot close the gap from 172,000 to 300,000 cutovers.
A real storm at 100 PB needs 1,500 a minute.
