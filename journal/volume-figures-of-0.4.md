# Snapshots, imports, limits and disk classes in release 0.4

All figures are **measured**, on builds that led to release 0.4.0.

## Snapshots

`bench/snapshots/run.py` gave these ranges of three runs, on one busy host of 32 cores. The rows on creation, yielding, hard disk clones and mirrors are from a build optimized for size. The hard disks are 12 modelled nearline disks, and their load is 330 requests/s.

| What | Target | Measured |
|---|---|---|
| Creation, 1 GiB to 64 TiB | Under 1 s | 0.06–0.11 s; with a writer 0.10–0.19 s |
| Creation for 10 GiB on 16 hard disks, with a dead writer, a drain and an absent server | Under 90 s | 21.2–21.4 s |
| A drain with 100 snapshots; without | Within 10% for each stored byte | 248–252 MB/s for 2.2 GB; 181–220 for 1.1 GB |
| Read and write p99 with 100 snapshots; without | Within 10% | 34–36 and 112–118 ms; 35–44 and 116–221 ms |
| Blocks that an incremental backup copies, one run | At most 1.25 times the changed ones | 174 of 174 |
| Transfers of 1 GiB in memory | 1 GB/s | **Missed:** backup 906–1,186 MB/s, restore 753–981, clone 735–1,026 |
| Read p99 on hard disks, 59–106 ms alone | Transfers yield | 99–133 ms beside a backup of 224–276 MiB/s; 69–116 ms beside a clone |
| A clone on hard disks | | 40 MiB/s, and 7 beside the load |
| Highest lag of a mirror with a snapshot each minute, one run | Under 120 s | 64 s |

## Import and export

Seconds, as the range of three runs with random data, on a local cluster of 12 disks in memory, on a busy machine with 32 cores, with a build optimized for size.

| | 128 MiB, `nearline` disks | 1 MiB, no disk model | 1 GiB, no disk model |
|---|---|---|---|
| Import of a file | 1.4 to 1.5 | 0.27 to 0.39 | 4.8 to 5.4 |
| Import of a pipe | 1.4 | 0.25 to 0.28 | 5.6 to 8.3 |
| `nbdcopy` of the file into an existing volume | 2.7 to 3.0 | 0.12 to 0.24 | 5.8 to 7.4 |
| Export to a file | 0.5 to 0.7 | 0.05 to 0.14 | 2.9 to 3.4 |

## Limits of a volume

fio through NBD, on a local cluster of 12 `nearline` and 6 `ssd` disks, on a busy machine with 32 cores. One run each:

| Limit | Load | Result |
|---|---|---|
| 500 requests | 4 KiB at depth 32; at depth 1 (6 s) | 508; 497 |
| 20 MiB | Reads of 4 MiB (10 s); writes of 64 KiB (6 s) | 20.5 MiB; 20.3 MiB |
| 300 requests | A shared volume through two gateways, at depths 32 and 4 (10 s) | 167 + 157 |

A volume on the hard disks takes 100 random reads a second, and its neighbor sends 70% reads and 30% writes at depth 128. Three runs of 12 s:

| Neighbor | Read p99, ms | Against the same run's idle value |
|---|---|---|
| Idle | 26, 31, 30 | |
| Unlimited, which reaches 347 to 386 requests a second | 53, 47, 54 | 2.0, 1.5, 1.8 |
| `--iops 50` | 40, 39, 30 | 1.5, 1.25, 1.0 |

## Disk classes

Three runs each, on a local cluster of 12 `nearline` and 6 `ssd` disks, on a busy machine with 32 cores.

| | `hdd` | `ssd` |
|---|---|---|
| Median of fio's random 8 KiB writes through NBD, at depth 1 | 37 to 40 ms | 2.1 to 2.4 ms |
| Moving 128 MiB into the class | 4.1 s (one run) | 2.3 and 2.7 s (two runs) |
