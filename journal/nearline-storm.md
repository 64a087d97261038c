# The storm on realistic hard disks

## Problem

The `hdd` model charges nothing between consecutive durable writes. A real drive misses a revolution.
On `nearline` with 1 GiB extents, 0.1.2 copied 0.8 to 1.8 MB/s per disk. Clients take 53% of a disk and
seeks back to the copy about 24%, which puts the limit at 15 to 19 MB/s.
[io-scheduling.md](io-scheduling.md) has the earlier measurements. Pairs below are read / write.

## Prototype

Measured on 60 disks with a patch that was not crash-safe. Steps are cumulative, on 64 MiB extents.

| Step | MB/s | p99 before, ms | p99 during |
|---|---|---|---|
| 0.1.2, unthrottled | 4.6-4.7 | 55 / 69 | 66 / 90 |
| Volatile copy writes | 9.5 | 54 / 70 | 64 / 82 |
| 32 MiB batches | 13.1-14.0 | 56 / 72 | 67 / 86 |
| Tied reads | 11.0 | 27 / 51 | 34 / 63 |
| The flagged disk as a source | 11.6-11.9 | 27 / 53 | 34-40 / 61-78 |
| Client writes before reads (rejected) | 12.0-12.3 | 29 / 50 | 38 / 58 |

With 1 GiB extents and fixed client waits of 6 / 12 ms it reached 15.0 to 15.3 MB/s at 34 / 59 ms, but
exceeded 1.25x at 0.4 of the load (23 / 37 to 30 / 48). Appending client writes to a running copy gave
16.2; it needs a change to recovery and was not built.

## The clients' wait

Simulated with `store_benchmark storm`, which runs the production scheduler without data.

| Variant | `nearline`: MB/s, ratio | At 0.4 of the load |
|---|---|---|
| No wait | 12.6, 1.17 / 1.07 | 35.6, 1.13 / 1.09 |
| Only writes wait; only reads wait | 13.4; 14.9 | |
| Both wait (1 − 1 / ratio) × p90 | 15.5, 1.23 / 1.09 | |
| Read factor 1.5, write factor 1.4 | 16.9, 1.27 / 1.13 | 38.5, **1.32** / 1.18 |
| Factors 1.15, in arrival order; by deadline | 16.0, 1.24 / 1.12; 16.2, 1.22 / 1.14 | 39.0, 1.25 / 1.17 |
| p97 instead of p90 and a factor | 16.3, 1.23 / 1.14 | 39.0, 1.24 / 1.16 |
| Read factor 0.9 / (1 − utilization²), write factor 1.3 | 16.8, 1.23 / 1.15 | 38.9, 1.21 / 1.20 |

The last was chosen at first, with a write factor of 1.5. At light load all three replicas copy, so a read's
wait adds to its p99 in full. At Zavora's load another replica often takes the read first. The p90 is
less sensitive to one burst than the p97.

Each by itself, simulated: the journal's second copy costs 0.4 MB/s, and all commits 1.0. Commits that
yield to clients lower the baseline write p99 by 2.5 ms. Copy reads before copy writes gain nothing in
this model, which has no shared buffers. A ratio of 1.05 still gave 1.16x, hence the pauses; a share
linear in the ratio gave 1.11x for 1.08, hence the square. A fixed forced turn of 32 ms gave 1.29x at
1.3 of the load. Last-copy repair reaches 29 MB/s, with no request over 281 ms.

## Real processes

Measured on 32 cores, one run each.

| State | Disks, time | MB/s | Ratio | Moving extents |
|---|---|---|---|---|
| First combination with the copy window | 120, 21 s | 10.7 | 1.48 / 1.44 | 1.40 / 2.05 |
| No six-block batches; commits yield; utilization factor | 60, 41 s | 14.4 | 1.26 / 1.27 | 1.26 / 2.26 |
| That with three moves per disk (rejected) | 60, 41 s | 14.0 | 1.33 / 1.41 | |
| That with the flagged disk as a source (rejected; noisier host) | 60, 41 s | 14.1 | 1.29 / 1.30 | |
| That with a tie stagger of 2 ms (rejected; noisier host) | 60, 41 s | 14.3 | 1.30 / 1.25 | |
| That on `hdd`, alone on the machine | 60, 41 s | 24.6 | 1.26 / 1.33 | 1.19 / 1.98 |
| Zone armed at the start; awaited commits first; less scrubbing | 120, 358 s | 14.9 | 1.24 / 1.20 | 1.17 / 1.21 |

Wrong guesses:

- An urgent copy that found both buffers taken got six blocks at once, and never a whole buffer. Each
  such batch had its own flush and commit: 2.5 flushes a second per `hdd` disk, against 0.8 afterwards.
- The first flush seemed early enough to arm a target's zone. The writes before it are few, but more than
  1% of those to moving extents in a short drain.
- The unpaced journal scrubber took 2% of the disk through its starvation turns.
- Rebalancing ran during the first baselines, because only the flagged disks are full, and hid the
  drain's effect on the median.
- The first 10 s of a drain had five times the p99 on a fresh virtual machine, and when two clusters
  started together. The likely cause is the first touch of 11 GB of buffers; it was not isolated. The
  later runs touched the machine's memory once beforehand.

## One waiting client

Where the time of a `nearline` disk went at 15 MB/s (measured, 60 disks): client reads 29%, client
writes 26%, commits and flushes 3%, seeks back 18%, transfers 20%, gaps between requests 0.7%. The
rest was idle time of the flagged disks. So two chunks in flight, estimated at 3%, cannot gain 2%.

Disks executed 8% more reads than clients sent, because a cancellation takes about 0.5 ms. With that
delay the simulation fell from 17.2 to 16.4 MB/s. A stagger of 2 ms gains 0.3 MB/s and costs 1 ms of
p99. A random search over eight parameters of the wait then converged on a simple rule: wait longer
for one client, and not at all once a second has arrived.

| Simulated, each by itself | MB/s | Ratio |
|---|---|---|
| Waits from the p90, for any number of clients | 16.4 | 1.23 / 1.17 |
| The read wait 1.3 times; the write wait twice as long | 17.5; 17.8 | 1.26 / 1.19; 1.29 / 1.26 |
| One client only, for 9 / 30 ms | 17.7 | 1.24 / 1.16 |
| Reads overtake writes by 0.8 service times instead of 0.5 | +0.3 | -0.03 / +0.04 |
| One client only, for 10 / 15 ms, overtaking by 0.6 (chosen) | 17.3 | 1.23 / 1.16 |

A longer wait would feed back into the p90 from which it was derived. The best waits at three loads and
on both models were close to a constant multiple of the M/D/1 queueing delay, which needs only the
utilization and the service time. The latency windows were deleted. With 10 / 19 ms and 0.7, real
processes copied 16.4 MB/s but had a write p99 of 65.3 ms, so the last step gave up a little rate.

## The first seconds

Virtual machines whose host provides memory on demand had 4 to 11 times the p99 in the first 10 s, and
servers grew by 92 to 100 MiB per disk. Chunks of many sizes used many classes of the memory pool. Copy
buffers are now slabs of one size that are resident from the start.

| Measured on 30 to 60 disks | Growth per disk | First 10 s |
|---|---|---|
| Before | 92-100 MiB | 4-11 times |
| Slabs on the source only | 44-47 MiB | 4-10 times |
| On both sides, with batches that start small and spaced starts | 18-24 MiB | 1.3-1.7 times on steady hosts |

The first version touched the slabs on the disk's thread, one every 50 ms. A third of the new servers
then received half as many extents as the others, probably because their heartbeats were late, and the
storm ran at 6 MB/s. Another thread does it now, and the benchmark refuses an uneven image.

## Beside Ceph

Measured on 19 loop devices with independently emulated 7,200 rpm timing, alternately, on a machine with
a load average of 40 to 120. evacstore had 64 MiB extents and no encryption. Default settings, 50 s.

| System | MB/s per healthy disk | p99 before, ms | p99 during |
|---|---|---|---|
| evacstore | 11.0; 11.0; 13.0 | 34 / 64; 34 / 63; 30 / 58 | 43 / 82; 44 / 82; 39 / 80 |
| Ceph 16.2 | 10.8; 7.6 | 61 / 116; 65 / 129 | 261 / 496; 255 / 498 |

On an 8-core machine of its own, an earlier build gave 13.1 MB/s at 1.27 / 1.27 and Ceph 10.8.
`docs/operations/evacuation.md` has the final runs.

## Not done

- Client writes appended to a running copy gave the prototype 1 MB/s, and need a change to recovery.
- Duplicate reads and commits each cost about 1 MB/s.
- A cache of 0.1% of the benchmark's working set would hold seven blocks per disk.
- Flagged disks are 75% idle and could supply a fifth of the reads, but that load could end them sooner.
- On `hdd`, healthy disks are idle 3% of the time with two moves each.

[disk-fairness.md](disk-fairness.md) has the hot block, saturating clients and last copies.
