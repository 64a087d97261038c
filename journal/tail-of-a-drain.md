# The tail of a drain

## Problem

On 50 machines, 90% of the extents had moved after 79 s and the last after 140 s. With a fixed window it was 45 and 84 s, so the [window](copy-window-under-jitter.md) is not the cause.
The target was the last cutover in 60 s, with under a fifth of that after 90%. [Slow servers](../docs/operations/evacuation.md#slow-servers) and [Sources](../docs/design/copy-path.md#sources) have the resulting rules.

The first guess was one cause: copies on slow servers. There were six.

| Cause | Evidence | Change |
|---|---|---|
| A copy stays on a slow target or source. | Two of 20 machines lost 55% to 70% of their processor time, and their copies got at most 0.3 MB/s. | The leader measures servers, weights their load, and restarts copies elsewhere. |
| An extent with two flagged copies needs two moves in sequence. | Read in the code. With 1 disk in 30 flagged, about 3% of the extents take twice the time of a move. | One move replaces both in the last wave. |
| One late response of the preferred source leaves the whole copy with another member. | Simulated: after a pause of 600 ms, a flagged disk on a slow link supplied the extent. | The copy tries the preferred source again. |
| A batch on a link that has become slow takes minutes, and a change of the source waits for it. | Prototype, below | The batch ends after 4 s. |
| A member that stays must first fetch the writes that it has missed. | On 50 machines, 12 extents waited over 70 s for a server that fetched 26 to 324 blocks in 30 to 165 s. | It is replaced after 15 s. Simulated: 896 s become under 100. |
| A restart is estimated at the rate of a loaded fleet. | Two copies stayed 100 s on a server that had become slow, while others took 6 s. | The estimate rises as the fleet becomes idle. |

## Prototypes

Six servers of five `nearline` disks ran on one machine, under emulated jitter and verified load. One server stalled for 45% of the time, and had 300 Mbit/s. Figures are measured medians.

| Variant | Runs | 50% / 90% / last, s |
|---|---|---|
| Release 0.4 | 1 | All over 70 |
| The new window alone | 1 | 27 / over 90 |
| Judge each copy, and change its source, then its target | 1 | 33 / over 60. It changed 26 of 39 targets, on all servers: one copy can wait seconds for buffers. |
| Judge servers, and change only sources | 1 | 31 / 90 / over 100 |
| Judge servers, and forget that after 30 s | 3 | 29 / 39 / 43 to over 90. The idle slow server attracted the last copies. |
| Remember it for 5 min | 2 | 28 / 47 / over 70 |
| A slow pull also gives up its batch | 8 | 29 / 35 / 38; one run over 70 |
| And waits 1 s for the preferred source's table | 5 | 29 / 35 / 37 |
| The same on 12 servers | 1 | 26 / 34 / over 60. One extent had its only healthy copy on the slow server. |
| And reads a flagged disk then | 3 | 26 / 33 / 38 |

The last prototype called a server slow at three times the fleet's mean. It could call any number slow, including all hard disks beside SSDs, and read any flagged disk without a limit.
The final reference is the lower tercile of one kind of disk, and a flagged disk serves one copy, only without errors. A slowdown fades instead of expiring, because real machines are often slow for only 5 to 20 s.

## The final rules against the last prototype

### Fifty machines

One run each, on shared hosts whose noise differed, and with other changes in between. So these show causes, not gains.

| Build | 50% / 90% / last, s | What was last |
|---|---|---|
| The prototype | 36 / 49 / over 131 | Members that fetched missed writes |
| 18428104: the first four changes | 42 / 55 / 111; 99.5% at 67 | The same, and targets that had become slow |
| c9418f32: the fifth too, with TLS | 46 / 59 / 82 | Copies at slowdowns of 1 to 2.5, over half done |

The second run left 503 targets. That discarded about 3% of the bytes, because most left within their first 10 s.

### One machine

The builds alternated on four cores of a busy machine, three runs each, and the moved data was verified. No request failed.

| Scenario | Prototype: last cutover, s | Final rules |
|---|---|---|
| One server stalls for 65% of the time, and has 200 Mbit/s | 41, 44, 49 | 38, 44, 42 |
| The same, with the faster batches of the table below | 43, 51, 40 | 40, 41, 43 |
| The prototypes' scenario, likewise | 39, 36, 38 | 38, 39, 41 |
| Three of 30 disks flagged, and no slow server, likewise | 34, 40, 42 | 38, 41, 43 |
| A quiet network | 16, 19, 17 | 17, 16, 17 |

**This set-up shows no gain beyond the prototype,** and up to 5 s of loss with three flagged disks. Its copies wait mostly for disks, and for the transfer only 5% to 45% of their time, against over 60% on separate machines.
The rules for pairs, second sources and staying members are shown one by one only in `drain_tail_test.cc`.

## Tried and changed

| Option | Result |
|---|---|
| A second source never, on a nearly idle thread, or always | Last cutover after 41, 38 and 41 s, and with a milder slow server after 37, 33 and 37 s (one run each). The second is kept. |
| Restart at a gain of 1.15, at an age of 5 s, or after a lag of 10 s | Up to 40 of 57 targets changed, and restarted copies were the last. Now 1.3, an eighth of a copy, and 15 s. |
| Batches that also double every half second | No gain. The read p99 ratio on a quiet network was worse in three pairs of runs, and not in three others. Removed. |
| Always replace two flagged copies at once | One healthy disk served ten copies, whose batches waited up to 10 s. Its extents were at risk for longer, so a busy source rules it out. |
| Repeat a failed poll once, after 1 s | The connection was still down, so each reset restarted the move and hid a slow member: 871 s in the simulation. It is now repeated for 1.5 s. |
| Nine moves a server instead of 29 | Not built. On 20 machines, a server then copied 55 to 60 MB/s instead of 80. |
| A backup copy beside the slow one | Not built. A write set has three members, so it needs a change of the protocol. |

## What stands in the way

- A restart discards the copied part, so a copy at half the usual rate that is half done gains nothing by it. Such copies were the last 23 s of the third run.
- A move cannot leave a slow target while it also replaces a slow member.
- The fixed costs are unchanged: the ramp of the first 5 s moves under a third of the later rate, and the read-back takes about 2 s.
- The leader does constant work for each poll, and sorts the servers' rates four times a second. That was not timed at 12,000 disks.
