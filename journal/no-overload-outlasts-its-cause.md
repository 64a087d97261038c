# No overload outlasts its cause

**Problem.** Measured on 0.3 with 24 `nearline` disks: a pause of 0.7 s on all disks stalled requests for 16 to 27 s, a restart of 10 s beside a dead server for 100 s,
and a rolling restart for 26 s. A stream of 600 writes a second to one shared block never recovered from a delay.

All figures below are **simulated** unless they say otherwise, one run each, without the write log. A timeline of two-second rows, with each disk's
request rate, reproduced every case in under 20 s of CPU time. On the busy test host, real processes could not separate these effects from a lack of CPU time.

| Cause | Change | Before | After |
|---|---|---|---|
| The first reports of a shared delay were compared with a median of older ones, and the last with a median of newer ones. | A report counts after one further tick, against the peaks of 600 ms. | 8 of 16 disks slow, 180 entry changes, backlog for 19 s | None slow, no change, 6 s |
| A stalled disk was slow by definition. | Not while all disks are stalled | 16 of 16 slow, 265 changes | None slow, 10 changes (at 1.2 instead of 1.45 times the load) |
| A restarted member had to copy its missed writes before it could vote, although it had continuity. | It uses that proof as soon as reads wait beside an absent member. | Reads waited up to 14 s after the return. | They continue at once. |
| Writes to one block merge on the disks, but each held one of the client's 64 permits for 250 ms. | The client merges them. | 256 of 540 writes a second; the delay grew without bound | All; at most 0.4 s |
| Four or more busy volumes each stayed below the quarter of a disk that marks a volume as busy. | A share relative to the waiting volumes | Mean read of a light volume: 140 ms | 19 ms |
| Reads that lost a hedge or timed out stayed in the disk's queue. | The client cancels them, and the end of a connection does. | | Not measured alone |
| A refused attempt freed its permit for the next operation, so the whole backlog retried. | It keeps the permit, and the limit halves. | A run of 100 clients was stopped after 8 minutes of real time and 10 GB. | The disks complete 1,150 to 1,300 requests a second, their capacity. |

The third row was a regression of the new synchronization rule. The proof of continuity applied only where a synchronization would wait for an offline
member, and that no longer happens.

## Retried writes saturated the substitutes

`ReadsDoNotAwaitTheCatchUpOfARestartBesideADeadServer` failed in 3 of 8 seeds: some writes ended only when the load did. The first guess was an unlucky placement of its 16 extents, but with
64 extents 8 of 10 failed. A trace of the attempts showed extents with two absent members of `current` and a working write set. Each retry sent the data to that write set again, whose disks
read the block to compare it. Such a retry now goes only to the absent members. In 10 of 10 seeds the longest write then took about 11 s instead of up to 33 s, for an outage of 10 s, and the backlog had ended 6 s after the return.
This is probably also the untraced backlog of the NBD clients below; that was not measured again.

## What failed

- **Scaling the fixed share and the turn of busy volumes** gave light volumes the same gain. But at 85% load all volumes then counted as busy, and were served in turn
  instead of by age. The longest request beside a critical copy rose from under 850 to 1,166 ms. A separate clock that only lets light volumes
  overtake still gave 1,302 ms with a threshold of half a share; two thirds and a longer burst allowance met the limit.
- **Restoring the verification after the tables were collected** changed nothing, because collecting them waits for the connection attempts to the dead server.
- **A token bucket for retries** was the plan. The permits already bound the attempts in flight, and the gate bounds those of an unavailable extent, so a
  second budget would have limited nothing else.
- **Dropping abandoned writes** was rejected on paper: the retry or the next synchronization needs the same write.

## What remains

With the [write log and its later changes](outages-with-the-write-log.md), the stalls of the first item no longer showed, in one run each on real processes. The pause of all disks had a longest request of 2.3 s,
and from 30 s after the restart beside a dead server, no request took over 0.2 s.

- **Real processes still miss the targets** (measured, on a host with a load average of 50 to 270 on 32 cores). After the pause, no disk is slow, and the latencies are back
  at their earlier level within 15 s, but that level is a write p99 of 1.7 s. After a restart of 15 s beside a dead server, at 1.15 times the reference load, the library's
  backlog ended in 30 s. That of the NBD clients shrank by only 50 requests a second, with requests of up to 60 s, while the disks were saturated at about 62 requests a second.
  In the first 15 s after the return, some disks were a third idle. Waiting requests probably fill the NBD connections' limits; that is not traced.
- A rolling restart at 1.5 times the reference load has requests of 2.1 s (target 1 s), because the remaining disks run at 96% of their capacity.
- At ten times the capacity, the writes of light volumes take 310 instead of 48 ms. They share a journal commit that yields to 12 other requests.
- With 100 busy volumes, a volume is light only if it sends less than a hundredth of a disk's requests.
- An outage's substitutes favor emptier disks, of which two of 20 got twice the mean load.
