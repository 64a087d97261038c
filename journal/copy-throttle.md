# Fixed throttle against feedback

Version 0.2.0 replaced this throttle; see [copy-window.md](copy-window.md).

## Problem

On one rotational disk, strict priority with small sequential pieces already keeps p99 near 1.15x at
full speed ([io-scheduling.md](io-scheduling.md)). Priority cannot see what disks share: a CPU, a
network, a device beneath several disk files. There, the safe rate is a tenth or less. No single
constant suits both.

## Measurements

**Measured** with `bench/storm/run.py`. "Busy" runs shared 32 cores with other work. No limit is
`--latency-ratio 100`, and the fixed rate replaces the result of `CopyThrottle::update_rate`.

| Scenario | Policy | Rate | p99 ratio, read / write |
|---|---|---|---|
| `storm`, 120 disks | No limit | 15.2 MB/s per disk | 1.17 / 1.17 |
| | **Feedback** | 15.1, 14.4, 14.7 | 1.13 / 1.09, 1.13 / 1.06, 1.07 / 1.12 |
| `storm`, 31 disks, busy | No limit | 17.4, 16.1, 18.6, 17.0 | 1.30 / 1.15, 1.38 / 1.35, 1.16 / 1.06, 1.31 / 1.26 |
| | Fixed 10 MB/s | 9.0 | 1.20 / 1.06 |
| | **Feedback** | 18.8; 9.1 at a load average of 100 | 1.17 / 1.14; 1.34 / 1.37 |
| `shared-device`, 12 disks | **Feedback**, first version | 28 MB/s in total | 1.26 / 1.18 |
| | **Feedback** | 22 MB/s in total | 1.14 / 1.23 |
| `shared-device`, busy | No limit | 183 MB/s in total | 6.3 / 12.1 |
| | **Feedback** | 13 MB/s in total | 6.9 / 3.2 |

A fixed rate that is safe on the shared device, 2 MB/s per disk, would make the storm seven times
slower. On a quiet machine, feedback costs the storm little (15.2 against 14.4 to 15.1 MB/s), so it is the only policy.

With the present loop, alternately, on 31 disks and six cores of their own (5.2 GB):

| Policy | MB/s per disk | In the middle half | p99 ratio, read / write |
|---|---|---|---|
| No limit | 17.8, 17.5, 17.3 | 19.4, 18.5, 19.5 | **1.26** / 1.14, 1.24 / 1.22, 1.24 / 1.20 |
| Fixed 10 MB/s | 9.2, 9.0, 9.3 | 9.7, 9.6, 9.5 | 1.15 / 1.06, 1.12 / 1.11, 1.14 / 1.06 |
| **Feedback** | 15.1, 15.4, 14.7 | 17.0, 17.6, 16.5 | 1.23 / 1.15, 1.21 / 1.19, 1.18 / 1.15 |

## Design of the loop

- **The controlled value is the share of requests above the limit, not p99.** A window of 300 requests
  has a p99 that is one of its three slowest samples. The count above a threshold is unbiased, so an
  integrator on it averages noise out and makes the long-run share 1%.
- **Reads and writes have a loop each.** The minimum of two noisy errors is biased downward.
- **Baselines are compared at p90 and pooled.** One second on 120 disks has eight writes beyond p99,
  which is an error of about 8% against a budget of 25%. A probe therefore replaces the pool only if
  its p90 differs by 10% and by three standard deviations.
- **Probes stop the copies.** A probe at the lowest rate would count that rate's harm as baseline.

## What went wrong

- **All disks copied at the same moments.** At the lowest rate, every disk released its 4 MiB batch
  together, every 8 s: the fleet's rate alternated between 0 and 330 MB/s, and p99 tripled in the
  bursts. The wait after a batch is now random, with the same mean.
- **A baseline from one probe let the ratio reach 1.27** in 2 of 10 seeds of the unit test's model.
  Lowering the estimate by one standard error fixed that, but in 2 other seeds the rate then fell to
  a third of the possible. Repeating the probe until the pool has three measurements fixed both.
- **The loop took the latency of repair for its own.** After 2 s of unthrottled moves it was at the
  floor, and the remaining 1 to 2 GB took 20 s instead of one. It now restores its rate when they end.
- **The scrubber took over what the throttle gave up.** It reads fresh copies at 8 MiB/s once a disk
  has had no copy for 2 s, which at a low rate is always. Read p99 stayed at 27 to 31 ms, against a
  baseline of 24 ms, while almost nothing was copied. A copy that waits now keeps the scrubber off too.
- **A fall of load during a probe left the rate at the floor,** because the probe had already replaced
  the baseline that would have shown the fall. Such a probe now restores the starting rate.
- **One starting rate, 16 MB/s,** was below what rotational disks allow and far above what a shared
  device does, where the first half second had a p99 of 16 ms against 1.3 ms. It now depends on the
  baseline.
- **1 MiB batches and a floor of 24 MB/s per cluster** missed the ratio on the shared device (1.26 at
  28 MB/s). The floor is now 16 MB/s, and batches shrink with the rate. The two changes were not
  measured separately.

## Slow start, back-off and pacing

The first loop started at up to 24 MB/s per disk, which is 480 MB/s for a server, and lowered the
rate by at most 45% per window. Where links were slower, the drain was over before it had reacted
([large-cluster.md](large-cluster.md)). The present one differs in five ways:

- **The start is bounded per server,** and a slow start follows. The reverted trial ended its slow
  start at the first window with more than 1% slow samples, which with 50 samples is one. This one
  needs two standard errors, and grows by at least 1.25 until then.
- **Strong evidence cuts the rate within one tick.** A ceiling of 70% then holds until the excess of
  slow samples is repaid. A link has a cliff, and every overshoot costs seconds of the 1% budget. A
  stall that the copies did not cause costs only 30% of the rate.
- **One queue per shard spaces the batches,** where each disk used to start with no debt.
- **Batches shrink with the rate.** 4 MiB occupy a link of 100 MB/s for 40 ms, so even a few of them
  exceed the 6 ms that p99 may rise.
- **A drop of the load is checked every 300 ms, also in a probe,** and ends the probe.

**Measured** on 20 servers of 20 `hdd` disks on separate machines with about 100 MB/s each, at 11,000
operations a second; 13 disks with 1.2 GB were drained. Each cell is the range over the four client
machines. The changes were not measured separately.

| Loop | Drain | p99 before, read / write | p99 ratio, read / write |
|---|---|---|---|
| First (one client machine, one run) | 2.4 s | 37 / 51 ms | 3.2 / 5.8 |
| **Present** | 4.5 s | 33-40 / 43-58 ms | 1.18-1.20 / 1.22-1.37 |
| | 3.1 s | 33-50 / 44-65 ms | 0.84-1.32 / 0.88-1.56 |
| | 2.9 s | 36-45 / 48-60 ms | 0.91-1.23 / 0.92-1.22 |

The first loop's other drains ended within 2 s, which the script could not evaluate. In all runs the
unthrottled exposed moves took the first 0.6 to 1.2 s, and most slow requests fell in the first 2 s.

What went wrong on the way:

- **Batches that shrank from 14 MB/s down trapped the loop.** Half the batch at half the rate is the
  same number of seeks, so latency did not fall with the rate: 31 disks copied 11.9 MB/s each at
  1.20. With full batches from 7 MB/s on, and the shorter first piece of
  [io-scheduling.md](io-scheduling.md), they copied 16.8 MB/s at 1.20 (one run each).
- **The limit followed the busiest disk** and rose to 110 MB/s while the mean was 18, so a first
  back-off would have changed nothing. It now follows a mean that is weighted by the rates.
- **An extent that became exposed waited behind throttled batches,** because its running job had
  queued for the window of its old priority. At the lowest rate, 116 exposed extents took 17 s. Such
  a job is now restarted.
- **Recurring exposed moves undid every back-off,** since each end restored the earlier rate.
- **A baseline from 300 ms underestimated write p99** and ended the slow start in 1 of 10 seeds of the
  unit test's model. Below 500 samples, the loop now waits for the probe.
- **A stall of a shared device during a probe became the baseline.** The rate rose from 1.3 to 40 MB/s
  per disk, and the ratio of that run was 1.37 / 1.36. A higher baseline now needs two measurements in
  a row. On a quiet device, `shared-device` then gave 1.14 / 1.14 and 1.15 / 1.19, at 8.9 and 7.9 MB/s
  in total. The limit stayed near 2 MB/s per disk, and only a few disks are targets at a time.

Pacing on the copies' own queueing delay was not built. A fetch also waits behind clients at its
source disk, for 0 to 200 ms, so the delay needs separate probe messages. It would be the only
protection against unthrottled moves.

## Known weaknesses

- A back-off's ceiling can last long. In one trace a burst cut the rate from 12 to 4 MB/s, and it stayed
  near 7 for the remaining 22 s, because recurring bursts kept the share of slow requests near 1%.
- Exposed moves that never end prevent probes. One trace had no write baseline for 13 s, after a drop
  of the load had discarded it.
- Repair and exposed moves can saturate a link or a CPU. With 136 disks on 6 cores, client p99 was
  1 to 2 s while they ran.
- On rotational disks the ratio is about 1.2 at full speed, close to the loop's aim of 1.21. A baseline
  that is estimated low therefore costs rate.
- A baseline that changes within seconds, such as that of a device shared with compilers, cannot be
  followed. The rate then stays near the floor.

## Storm runs with the first loop

The first three had about two thirds of the cold data moved beforehand, by a bug of the benchmark.
Across these and three more (15.1 MB/s at 1.96 / 2.21, 17.1 at 1.20 / 1.16, 17.0 at
1.19 / 1.12), the ratio was missed exactly when the
virtual CPUs waited longest for their host: 119 s (last row) and 249 s, against 3 to 67 s. So the
loop reacts too slowly to a bottleneck that appears with the drain; the network on separate machines
showed the same.

| MB/s per healthy disk | In the middle half | Drain | Baseline p99 | p99 | Ratio | p99.9 (baseline) |
|---|---|---|---|---|---|---|
| 15.1 | 18.0 | 8.0 GB, 4.4 s | 25.6 / 34.8 ms | 28.9 / 37.9 ms | 1.13 / 1.09 | 37 / 45 (34 / 51) ms |
| 14.4 | 20.0 | 7.1 GB, 4.1 s | 25.6 / 33.8 ms | 28.9 / 35.8 ms | 1.13 / 1.06 | 40 / 52 (34 / 44) ms |
| 14.7 | 18.5 | 6.0 GB, 3.4 s | 26.1 / 34.8 ms | 27.9 / 38.9 ms | 1.07 / 1.12 | 37 / 50 (35 / 45) ms |
| 14.1 | 16.5 | 21 GB, 12.4 s | 23.8 / 32.0 ms | 36.9 / 51.7 ms | **1.55 / 1.62** | 64 / 85 (32 / 42) ms |

## Sustained runs with incomplete baselines

Without the restart, scrubbing raised the baseline; without the warm-up, the write baseline exceeded
45 ms. Both flatter the ratio. docs/operations/evacuation.md has the runs with both steps.

| Scenario | Healthy disks | MB/s per disk | Drain | Baseline p99 | p99 ratio | p99.9 (baseline) | Wait |
|---|---|---|---|---|---|---|---|
| `sustained`, no restart | 124 | 14.9 | 59 GB, 32 s | 28.4 / 39.9 ms | 1.10 / 1.08 | 45 / 57 (38 / 55) ms | 17 s |
| `sustained`, no warm-up | 124 | 15.2 | 61 GB, 32 s | 28.7 / **49.7** ms | 1.09 / 0.84 | 44 / 58 (40 / 75) ms | 66 s for all three |
| | 124 | 15.2 | 60 GB, 32 s | 27.6 / **46.1** ms | 1.11 / 0.90 | 43 / 60 (38 / 68) ms | |
| | 124 | 14.8 | 59 GB, 32 s | 27.1 / **45.1** ms | 1.15 / 0.94 | 43 / 62 (36 / 62) ms | |
| `sustained`, no restart, 14 cores beside other work | 124 | 10.4 | 42 GB, 32 s | 28.7 / 39.4 ms | 1.21 / 1.18 | 50 / 64 (39 / 54) ms | |
