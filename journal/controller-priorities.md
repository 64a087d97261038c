# The controllers keep their leader through a rack's loss and return

## Problem

With [bounded replacements](bugs/0.4-overload-1-rack-loss-stops-controllers.md), a rack's loss no longer exhausted the controllers. But its reproduction still had up to
seven elections, each of which cancels all moves, and `status` was silent for up to 35 s. In the [run on 495 servers](scale-out.md), the flags of 330 disks took 4 to 6 s.

All figures are measured, one run each, on six cores of a machine that other builds and tests shared.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The leader recorded 63 disks in a transaction, and one transaction at a time. Meanwhile the others heard more disks than it had recorded, which counts as a partial partition after 1.2 s. | 500 `offline` records took 2.4 s, and `online` 3.1 s with three elections. `status` refuses to answer during both. | Up to 16 transactions run at once: 0.4 s and 0.7 s. A leader that has recorded a return since the last check is not replaced for its view. |
| A controller checked for a renewal three times, slept, and took over without a fourth check. | With commits of 800 ms, a simulated cluster changed its leader without any fault. | It checks after the sleep. A dead leader is replaced as soon as before. |
| Ticks, heartbeats, renewals and the watch shared one FIFO queue with requests and moves. | The earlier profile: ticks were up to 5 s late. Not measured alone. | [Three priorities](../docs/development/code.md#threads-of-a-controller) |
| `disk drain` committed 64 disks at a time, and after 100 ms the other two controllers did the same. | From the code | Eight transactions at once, and a second controller only after 500 ms. |
| A return started all completions at once, and no drain started while any completion was queued or planning. | Simulated: 1,918 of 4,096 synchronized at once, and a drain waited for 77% of them. | A ramp from 512. Drains start beside them, because they leave the reserve that a completion can need. |
| `choose_reachable_set` compared the rack name of every disk. | From the code | It reads the compact table of rack indices. With its placements, it takes 7% of the main threads in the benchmark below. |

## Options

- **A gate in front of the main thread** needs no change of the scheduler. But the completions of commits and of the leader's calls enter the queue from inside, and no gate holds them.
- **Two priorities** leave a client's replacement behind thousands of steps of moves.
- **A fixed rate of completions** would take a quarter of an hour for a large rack, and repairs wait behind them. A fixed concurrency lets long copies take all of it. The ramp has neither limit.
- **Renewals at a fixed rate,** instead of 300 ms after the last one has ended, tolerate slower commits. But with one always in flight, every legitimate takeover would conflict. Not built.
- **A longer queue instead of refusals** would be FIFO. But only a refusal stops a client from asking the other controllers. Instead, a refused replacement now sleeps for at most 0.5 s, not 2 s. That was not measured alone.

## The reproduction

These runs had their cores nearly to themselves, and did not alternate. No write failed.

| Before; after | Longest write (s) | Longest gap of `status`, polled every 2 s (s) | Elections |
|---|---|---|---|
| The rack stays down (after only) | 0.8 | 2 | 0 |
| Beside a drain | 4.4; 1.6 | 8; 4 | 0; 0 |
| The rack returns after 10 s | 5.3; 0.9 | 4; 3 | 3; 0 |

Both builds fail, or do not reach the write rate, when other work takes the storage servers' cores; see [below](#wrong-guesses).

## At 12,000 disks

    bench/map/run.py --server-count 600 --shards-per-server 3 --volume-count 500 --extents-per-volume 256 --phases outage

pauses 2,000 disks in a drain, while 500 clients keep 16,000 replacements open. Controllers, etcd and all loads shared the six cores.

| | Before | After, two runs |
|---|---|---|
| Elections | 7, at the return | 0; 0 |
| `disk drain` of 400 disks, s | | 0.45; 0.55 |
| From the return to the last `online` record, s | | 1.2; 1.1 |
| Replacements answered in about 10 s | | 75,000; 49,000 |
| Their median, p99 and longest time, s | | 1.8, 5.4, 12.7; 3.1, 7.5, 13.4 |
| The slowest `status`, s | | 0.75; 0.75 |
| A controller's peak memory, MiB | | 476; 436 |

The run before the change printed no figures, because it waited for log lines that a deposed leader had not written. Refusals are not FIFO, so a lasting overload still gives single requests long waits.

## Wrong guesses

**The renewals of incarnations** do not appear in a profile of the reproduction. At 12,000 busy disks, they are 2,400 small requests and 38 puts a second (calculated;
the benchmark's stand-in servers send none). Their pages go to no shard.

**The long writes of the reproduction** do not come from the controllers. Its storage servers have 250 disks on one thread, and spent 68% of their time on following the map, because
each update visits every disk. With the load generator they need 3.4 of their four cores, so any other load on those cores makes them fall behind, also before the fault.
In a run with writes of 44 s, they got 1.1 cores and waited for 4.7 more, with no idle time. The same build with 1.9 cores had writes of at most 1.8 s.

Two parts of that work were needless. Each disk looked up and decoded the record of every volume in an update, and now remembers its revision: 25% of a server's time before, 1.4% after.
And since the confirmation of changes, each heartbeat summed the records of every small disk, which was 9% to 21%. It now does so only after they have changed.

**Duplicates in etcd.** In the benchmark above, 7.7% of the commits were also sent to another member. Waiting up to 500 ms for a member that answers other commits made that 2.8%,
with 70,000 replacements against 64,000, which is within the noise. It delays the recovery of a lost request, and was not kept.

## The start of a drain

With 492 stand-in servers and slow copies, 328 disks were flagged, which hold 10,341 extents.

| | Before | After |
|---|---|---|
| The command, s | 0.9 | 0.4 |
| Half of the moves have started, s | 5.1, after an election | 1.6 |
| All have started, s | Over 6.7 | 3.6, of which the drain's ramp takes about 2.3 |
| The leader's main thread beside all those moves; idle | 27%; 16% | 26%; 16% |

## Not done

These have no bound of their own. None has been seen to overload a controller; they were found by reading.

- `list_volumes`, `raise_fence`, `relay_table`, and the requests of `GroupCommitter` other than opens have no admission queue.
- Concurrent callers of `status` take turns, and share no computation.
- A replacement without a target is not remembered, and those of `evict_full_replicas` have no affinity.
- Requests carry no deadline, and a cancelled call stays queued on a connection that is not read.

## 10,000 clients

    bench/map/run.py --fleet 4PB --volume-count 10000 --extents-per-volume 64 --phases attach restart-clients

Measured on an idle machine of 32 cores, in three alternating runs. The figure is the time of the last client, in seconds.

| | Release 0.4 | 2b87e283 |
|---|---|---|
| They attach | 8.4, 7.7, 8.9 | 7.1, 7.4, 8.1 |
| They restart | 15.9, 12.8, 16.8 | 12.6, 15.1, 13.4 |
| Elections | 4, 0, 0 | 0, 0, 0 |
