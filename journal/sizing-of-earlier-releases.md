# Sizing figures of earlier releases

The [sizing guide](../docs/operations/sizing.md) had these until release 0.4 was measured. Unless they name a commit or version, they are from
builds of release 0.2. A figure such as 108 (105 to 111) is the median and the range of three runs.

## Large disks

### Opening (measured)

    ./build.sh release restart_benchmark
    build/bin/restart_benchmark write IMAGE 20000 aged longest
    taskset -c 0-3 build/bin/restart_benchmark open IMAGE 20000 10 2

The first command writes the encrypted journal of a disk that is 80% full and loses its power. The second
opens ten `nearline` disks on that image in real time, on two threads and four cores of an AMD EPYC
guest. That is half of a server with twenty disks and eight cores, because the guest had 32 GiB. The time
ends when the stores are open; registration and verification follow.

| Disk | Journal | Time to open, s (target: 120) | CPU time per disk, s | Peak memory per disk, GiB (target: 2.4) |
|---|---|---|---|---|
| 20 TB `archive`: written in order, then a few rewrites | `longest` | 108 (92 to 117) | 25 (18 to 29) | 1.47 |
| 20 TB `aged`: written at random by eight successive owners | `shortest` | 106 (98 to 108) | 24 (21 to 25) | 2.05 |
| | `longest` | 108 (105 to 111) | 23 (21 to 24) | 2.06 |
| 20 TB `shared`: written at random by eight clients over a year | `longest` | 107 (105 to 116) | 20 (18 to 24) | **2.54** |
| 1 TB `aged`; twenty disks on four threads and eight cores | `longest` | 33.6 (33.3 to 34.2) | 1.4 (1.3 to 1.5) | 0.13 |

A journal is `longest` while it writes a checkpoint, because the previous one is replayed too. The `nearline`
model needs 7 s per GiB of journal. The times are those of release 0.2, and include 52 s for the 4,096
armed slots of a large disk, which only the first opening after an upgrade
still reads. An open disk's thread pauses for at most 0.5 s meanwhile.

Memory follows the information in the versions and slots of the 244 million blocks, which is at least 1.3 GiB
for `aged` and 1.7 GiB for `shared`. Each further writer that has blocks in a 4 MiB range adds up to 8 bytes
to that range. Blocks that version 0.1 wrote to a shared volume take up to 2 bytes more.

### Scrubbing and client latency (simulated)

    ./build.sh release scrub_benchmark && build/bin/scrub_benchmark 20000 14.7 SEED

The production store and scrubber run on one `nearline` disk under the reference load, with Zipf's
distribution scattered over all extents. Reads go to this disk alone, so their p99 exceeds a cluster's.

| Disk | Scrubbing is paced at | It reaches, MB/s | Read p99, ms | Write p99, ms |
|---|---|---|---|---|
| 1 TB | Its minimum of 1.05 MB/s | 1.1 | 124 (120 to 124) | 198 (195 to 199) |
| 20 TB | Off | | 86 (84 to 89) | 183 (183 to 185) |
| | 14.7 MB/s, to end in 90% of 14 days | 14.6 (14.5 to 14.6) | 93 (86 to 96) | 189 (185 to 190) |
| | Twice that, as when it is late | 18.3 (18.1 to 18.4) | 93 (90 to 93) | 187 (187 to 189) |

These are seeds 1 to 3 on commit 5dd44c1. The period of 14 days needs 13.2 MB/s, so it holds.

## One-block extents (measured)

    bench/storm/run.py --scenarios block-moves

Twelve `none` disks are drained in turn, with stale clients and a flagged disk that dies halfway, beside
2,000 verified operations a second. One run on 32 cores moved 299,000 blocks a minute (target: 250,000)
with no wrong read or failed request. Read and write p99 rose from 1.0 and 1.4 ms to 6.1 and 7.3 ms, which
**misses** the default `latency_ratio`. A move costs the storage servers 0.9 ms of CPU time, so their load rose
from 0.6 to 5.1 cores, and the ratio does not limit that work.

## Separate machines (measured)

**These figures are of version 0.1.1, from one run of each size.** Copy path has the
drain rates of 0.2 on separate machines.

Each server is a virtual machine with 2 cores and 20 `hdd` disks, without TLS. The load is open-loop and
verified: 550 operations of 64 KiB a second per server, 76% reads. 1/30 of the disks are flagged, and
during the drain a disk dies and a server is destroyed. `bench/cluster/` has the programs, and
the journal the procedure.

| Servers | 20 | 100 | 600 |
|---|---|---|---|
| Operations a second | 10,975 | 55,042 | 330,063 |
| Cores of a server before the flags | 0.26 | 0.26 | 0.26 |
| Busiest controller: cores; MiB | 0.15; 49 | 0.43; 127 | 1.09; 305 |
| Busiest etcd member: cores; MiB | 0.37; 64 | 0.56; 91 | 0.59; 131 |
| Most sockets of a controller; server; client | 93; 65; 23 | 397; 260; 103 | 1,915; 709; 534 |
| Failed requests; wrong reads | 0; 0 | 0; 0 | 0; 0 |
| Operations per server under overload, limited by the test network | 1,292 | 1,134 | 937 |

## Drains (simulated)

    ./build.sh release simulate_fleet
    build/bin/simulate_fleet --growth rebalancing OPTIONS

One production controller runs in virtual time, with fake servers in ten firmware batches. In a fluid model,
each disk writes `--copy-megabytes` MB/s for copies and reads as much. The default of 16 is the
measured rate of `nearline` disks under the reference load in release 0.2. On a link, copies get half
of what the clients' 27 MB/s leave. `--speedup` (default 20) shortens a run and overstates the controller's
delays; CPU time is not modelled. A run takes 5 to 15 minutes and 2.5 to 5 GiB.

| 400 random disks are flagged (one run each) | Options | Drained after, min (target: 60) | Longest time with two flagged copies, min (target: 10) |
|---|---|---|---|
| Links of 1 Gbit/s | `--link-megabytes 49 --speedup 100` | **246** | **14.6** |
| 10 Gbit/s | `--link-megabytes 611` | 39.6 | 4.6 |
| 25 Gbit/s | `--link-megabytes 1549` | 39.6 | 4.6 |
| 10 Gbit/s **at 6.7 MB/s**, on commit 5dd44c1; release 0.3 copies only 3.6 to 4.4 | `--link-megabytes 611 --copy-megabytes 6.7` | **93** | **12.5** |

The remaining simulations have `--copy-megabytes 16.5`, and seeds 1 to 3 unless they say otherwise.

| Flagged disks | Options | Drained after, min |
|---|---|---|
| 400 of one batch, with 329 TB; no extent has two of them | `--disk-order firmware` | 34.0 (33.9 to 34.1) |
| One (target: 5 min) | `--flagged-count 1 --speedup 1` | 0.84 (0.84 to 0.85) |

A storm's duration follows the data per disk. With `--server-count 60 --data-petabytes 0.4
--flagged-count 40 --disk-order firmware` and no growth:

| Share of what clients can write | `--disk-terabytes` | Ends after, min | Blocked until capacity is added |
|---|---|---|---|
| 90% | 1.270 | 40.3 (40.2 to 40.4) | None |
| 95% | 1.203 | **63.7** (63.3 to 64.3) | 1.5% |
| 99% | 1.154 | 10.4 (8.7 to 10.9) | **96%** (96 to 97) |

Clients can write 87.5% of the raw capacity, so 90% full is 79% in `evac disk list`; see the
limits of a disk. Planned moves stop at 86% of the raw capacity, so a thirtieth of
the disks can be drained up to 83% of it.

## A batch that dies (simulated)

    build/bin/simulate_fleet --growth rebalancing --disk-order firmware --unflagged-count 327 \
        --onset-minutes 60 --death-minutes 30 --hang-share 0.5 --seed 1

In this storm, 400 disks of the newest of ten batches are flagged within an hour, and 327 more die without a
flag. Each dies 30 minutes after its onset on average, and half of them hang first. **No extent is lost or falls to one
copy**, and the repair ends after 150 minutes (142 to 151). Independent failures at 1.57% a year amount to 0.05
disks in that time. At lower copy rates (`--copy-megabytes 6.7 --critical-megabytes 54`), seed 1 on commit 5dd44c1
also lost none and left none with one copy, and took 149 minutes.

These variants ran on an earlier build of version 0.2.0, and lost no extent either. Runs of one row share a
placement (`--save-placement`, `--load-placement`).

| Variant | Runs | Extents down to one copy |
|---|---|---|
| The whole batch dies at once | 1 | 0 |
| Two independent deaths in the first 100 minutes | 1 | 2 |
| Two equal batches instead of ten | 1 | 189 |
| Ten batches as version 0.1.2 left them, not yet rebalanced | 10 | 86 to 119 |
| The same, the newest batch filled by new volumes | 1 | 205 |

## Probability of loss (simulated)

    ./build.sh release estimate_loss && build/bin/estimate_loss

In each of 200,000 years, 400 random disks fail within a window. The production risk score runs on
synthetic telemetry, limited to detecting 60% of failures. By default, an urgent move takes 5 minutes and the
whole storm 60. The last two columns have the times of 0.3, `--move-minutes 12.5 --storm-minutes 93`.
Both ran on commit 5dd44c1.

| Window | Years with a lost extent, without prediction | With prediction | Times of 0.3, without | With |
|---|---|---|---|---|
| 1 hour | 98% | 17% | 100% | 64% |
| 1 day | 0.52% | 0.032% | 3.2% | 0.20% |
| 1 week | 20 in 200,000 | 3 in 200,000 | 128 in 200,000 | 7 in 200,000 |
| 30 days | 2 in 200,000 | 0 in 200,000 | 5 in 200,000 | 0 in 200,000 |
