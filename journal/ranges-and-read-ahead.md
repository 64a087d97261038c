# Ranges, read-ahead and the client's limiter

## Problem

Every block of a large read chose its own replica and paid a seek, so a study of 256 MiB took 5 to 28 s.
One such reader also took all permits of its gateway thread.

## Gain of each step

Seconds for a study on 120 `hdd` disks under load, measured on an 8-core virtual machine, two or three runs.
The first row was measured earlier, on a smaller cluster; the second was read through the library.

| Step | 1 MiB x 4 | 128 KiB x 1 | After a random rewrite |
|---|---|---|---|
| Single blocks, one extent | 5-28 in all patterns | | |
| Ranges and 16 stripes | 1.24-1.28 | 5.2-5.4 | 9.5-9.7 |
| Ranges and read-ahead, one extent | 1.37-1.44 | 1.40-1.55 | 41-43 |
| All three | 0.45-0.54 | 1.30-1.50 | 1.03-1.17 |

## Ranges

A block is a range of one in the client and in the server, and only the message differs, because format 1
knows no other. An optimistic range that falls back to single blocks was rejected on paper: it would have
needed its own hedging and ties. The functions that ranges added are 1.1% of the gateway's and servers' CPU
samples in the 64 KiB mix (one profile).

A range write first took the path of a copy's batch, which avoids armed slots and so waits for both copies
of a commit: 33 ms for 1 MiB on an idle `hdd`.

| Slots of a range write | Idle disk, new data | Idle disk, overwrite | Study under load |
|---|---|---|---|
| The first free ones, counted as a copy | 33 ms | 35 ms | 1.12-1.21 s |
| The first free ones, counted as client writes | 9 ms; 48 ms for one in eight | 34 ms | Not run |
| Armed ones (chosen) | The same | As for new data | 0.81-1.06 s |

On `nearline` the study did not gain, and an overwrite went from 1.7 s to 2.0 s; the cause was not traced. Armed
slots also fragment a little faster: after 16 overwrites the study took 1.0 s to read, against 0.75 s (one run each).

## Who detects a stream

A server sees only its own extent, so each of 16 stripes would start with misses, and the client would have
to stay with one replica. The client sees the whole stream and its own load on each disk, so it sends hints.
The data stays on the server, where checking a version costs one lookup.

| Window factor, limit, chunk | Fresh | Study rewritten | Whole stripe group rewritten |
|---|---|---|---|
| 4, 96 MiB, 4 MiB | 0.39-0.51 | 1.18-1.28 | 2.5-3.0 |
| 4, 96 MiB, 2 MiB | 0.30-0.33 | 1.18-1.46 | 1.8-2.0 |
| **8, 96 MiB, 2 MiB** (two series) | 0.26-0.37 | 1.04-1.15 | 1.8-2.2 |
| 8, 96 MiB, 1 MiB | 0.26-0.30 | 1.31-1.42 | 1.7-1.8 |
| 16, 96 MiB, 2 MiB | 0.31-0.38 | 1.11-1.16 | 1.8-2.2 |
| 16, 192 MiB, 4 MiB | 0.29-0.34 | 0.93-1.13 | 1.8-2.5 |

Chunks of 4 MiB were expected to spare the drain, and did not: it kept 78% of its rate, against 77 to 88%.

## Wrong guesses

- **Larger windows seemed to be slower**, up to 3.9 s. The guess was that chunks shared a disk, so they now run
  in order, which gained little. The cause was a new client, which did not know yet that its disks were hard
  disks and skipped its whole first window.
- **The window was limited by the stripe width**, which on three disks still exceeded the servers' memory. It
  is now limited for each disk.
- **A prefetched read waited five hedge delays**, because its chunk can take that long. A fault test showed that a
  sequential reader then waits 550 ms for a silent server. With the ordinary delay, a wholly rewritten volume took
  2.2 to 3.3 s, until an overdue prefetching disk was no longer avoided (1.9 to 2.3 s).
- **A striped reader seemed to delay volumes on other disks**, by 1.5 to 1.9 times. The same reader on a second
  cluster on the same machine did that too (1.48 to 1.86), so the machine was the limit.

## The limiter

Serving volumes in turn is not enough: a quiet volume would still wait until one of the busy one's ranges
ends. A fixed share for each volume would idle the link or exceed the limit with many volumes. With dynamic
thresholds, a volume holds at most four times the free capacity, and the total stays within 1.25 times the
limit plus one range. These options were reasoned through, not built.

## Fenced writes

| Finding | Result |
|---|---|
| `volume fence` needs one member of each write set, and a discard of holes asked only two | Unless all answer, it writes one block |
| A refused write that two lagging replicas stored can take effect | Left. The replicas cannot tell it from an acknowledged write whose third copy is missing, so excluding it needs a second round in every write. |
| The simulation accepted any refusal after a change of owner | It now needs a cause that concerns the connection |
| With long reads in the workload, 1 of 2,000 seeds read an unacknowledged write and then older bytes. Its late write-back had been acknowledged by a replica at which the owner's partial write had already replaced the settling version. | Any version of a later owner refuses it. A version answer of such a replica can still count; see `ownership.md`. |
