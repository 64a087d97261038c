# Sharing one disk among volumes and copies

## Problem

A disk had one queue for all clients, and copies had forced turns that kept every client waiting.

- A sequential reader raised the write p99 of volumes on the same disks from 30 to 260 ms (measured).
- A saturating client on a tenth of the disks gave quiet volumes 2.4 / 3.2 times their p99 in a drain.
- A block rewritten 500 times a second slowed its extent's copy from about 60 to 3.1 MB/s.
- The repair of a last copy kept all clients of three disks waiting for 200 ms.

Pairs are read / write. Figures are simulated with `store_benchmark storm` on `nearline` unless marked.

## Volumes

Each volume has a virtual time, which its disk time advances fourfold, up to 250 ms ahead of the clock.

| Step | p99 without copies, 40 volumes; one volume | Write ratio with copies |
|---|---|---|
| One queue | 26 / 52 | 1.18 |
| Virtual time, no burst allowance | 26 / 58; 25 / 72 | 1.35; 1.65 |
| An allowance of five requests, and deadline order within a volume | 26 / 52; 26 / 57 | 1.19; 1.12 |

The first version reordered ordinary traffic: two requests of one volume in 50 ms are common, and a
single volume's reads always overtook its writes. Beside a volume that saturates every disk, quiet
volumes then had 32 / 61 ms with 64 KiB reads and 35 / 64 ms with 1 MiB reads.

The lead of 250 ms also starved a volume that had used an idle disk: about one seed in 750 of the
cluster simulation exceeded an I/O timeout of 300 ms on healthy disks. Among volumes, only the last
request's charge now counts; the whole lead counts only against copies. That gives 33 / 67 and 36 / 71 ms.
Five of 24,000 seeds then failed, and three with half that charge, which was kept (37 / 74 and 41 / 80 ms).
In the traces that were read, a burst had saturated the disks, and the volume with the deepest queue waited longest.

Rejected by reasoning: an average of each volume's usage needs one time scale to ignore random bursts
and another to react to a new saturating client. A deadline that grows with the volume's queue length
needs no state, but gives a shallow queue more than a deep one.

## The minimum share of copies

Copies have a virtual time too. Only transfers are charged, because the hot block's writer left gaps
that paid for exactly one seek: the copy had a third of the disk's time and moved one slot per seek.
A copy that is behind precedes only the volumes whose virtual time is later than its own.

| Variant | Quiet write ratio beside a saturating volume | At an open-loop load of 88% |
|---|---|---|
| Forced turns of up to a fifth | | The simulation did not finish, probably from overload |
| 1/16, volumes at most 100 ms ahead | 1.54 | |
| 1/16, 250 ms | 1.13; 1.59 with turns of 16 ms, 1.37 with 64 ms | 6.6 / 4.4 times the p99 |
| 1/12 | 1.34 | |
| 1/25 (chosen) | 1.09 | 1.8 / 1.5 |

An equal share for the copy was the first idea. A disk cannot tell a saturating volume from a single
volume with an open-loop load of 70%, and once the copy has taken half, that volume never catches up.
So the share has to be small, and cannot solve the hot block.

## A hot block

Writes to one block merge, so a delay costs them latency but builds no backlog. The target delays
them, and only while it copies that block's extent; the source follows, because the client waits for
both. Delaying them beside any copy would slow a database's log about fivefold for a whole storm.

| Variant, measured on `hdd` | Copy of the hot extent |
|---|---|
| Before | 3.1 MB/s |
| At most 8 rewrites a second | 40 to 45 MB/s, against 33 to 54 without the hot block on a busy host |

That limit also caught a block that was only popular. With Zipf 0.99 a volume's top block had 10 writes
a second, and the write p99 of a drain on capped links rose to 1.6 to 1.9 times (measured). The target
cannot see the arrival rate behind the client's merging, but it sees the gaps: the delay now starts
after 12 writes without a gap of 40 ms. The hot writer's median latency is about 215 ms during the move.
The copy then reached 40 and 46 MB/s, against 46 without the hot block (one run each).

## A last copy

Reads have other replicas, so only they yield to it.

| Variant | One repair: MB/s, ratio | Repairs on all disks, each way |
|---|---|---|
| All clients wait 200 ms | | 28.4 |
| Writes wait four times as long as usual | 80, 1.07 / 1.34 | 25.5 |
| Writes wait as usual | 70, 1.07 / 1.02 | 23.5 |
| That with a minimum share of 42% (chosen) | 70, 1.07 / 1.02 | 27.3 |

The fleet simulation assumes 58 MB/s for one disk, which is what the minimum share gives.

In the storm of dying disks, write p99 fell from 3.4-3.8 times a healthy storm's to 0.99 (measured, one run).
