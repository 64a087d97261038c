# Figures of releases 0.2 and 0.3

The manual had these figures until release 0.4, which has not repeated them. They show what the read-back and the journal commit of 0.3 cost,
and are the baseline for the next measurements of these paths.

## Release 0.3 against 0.2

Release 0.3 is slower, because each write waits for a journal commit and each move reads its copies back.

    bench/storm/run.py --disk-count 30 --disks-per-server 5 --disk-gib 96 --sample-verification --scenarios nearline
    bench/data_path/compare_builds.py --runs 1 --server-mib 1024 --volume-mib 128 --seconds 3 build/bin/evac

| | Release 0.2 | Commit c1d1fc5 of 0.3 |
|---|---|---|
| [Storm](../docs/operations/evacuation.md), MB/s per healthy disk to the last cutover | 15.05 | 3.6 to 4.4 |
| Read / write p99 before it, ms | 27 / 54 | 31 / 199 |
| Read / write p99 in it, ms | 32 / 65 | 33 / 213 |
| [Mix](#the-64-kib-mix) through the library: thousand operations a second; CPU for each, us | 115; 170 | 97; 201 |
| The same through NBD | 81; 260 | 81; 273 |

The rates are from single complete drains, with five disks on one thread. The other figures are the medians of [three alternating runs](cost-of-the-fixes.md), measured on a virtual machine with 32 AMD EPYC cores.
On the same kind of machine, the present build takes 195 us of CPU time for an operation of the mix through the library, and 282 through NBD.
In [alternating runs](integration-of-the-new-protocol.md#cost-on-fast-media), release 0.3 took 188 and 276, and release 0.2 took 162 and 243.

## Method on fast media

The remaining figures are from builds of release 0.2. [Evacuation](../docs/operations/evacuation.md) has those for hard disks.

Unless a section says otherwise, they are measured on an otherwise idle KVM guest with 32 Zen 3 vCPUs. It runs
every process over loopback TCP, with six servers of two disks on tmpfs and three replicas. Each figure is the
median and range of three alternating runs of 2 or 3 s; other hosts differ by up to a factor of two. The
load is eight volumes at queue depth 32. The mix has 64 KiB requests, 76% reads and Zipf offsets. Every
read is verified. CPU time counts all processes and the client.

## The 64 KiB mix

    bench/data_path/compare_builds.py --server-mib 1024 --volume-mib 128 --seconds 3 \
        [--tls] [--plaintext-disks] OTHER_EVAC build/bin/evac

| | Thousand operations a second | CPU per operation, us | Version 0.1.2, which does not encrypt disks | Its CPU time |
|---|---|---|---|---|
| Library, plaintext disks | 125 (87-125) | 155 (153-186) | 123 (94-130) | 154 (145-174) |
| NBD, plaintext disks | 53 (51-89) | 291 (239-303) | 76 (59-90) | 252 (233-275) |
| Library | 110 (93-110) | 177 (176-206) |  |  |
| NBD | 89 (72-96) | 247 (243-285) |  |  |
| Library with TLS | 74 (68-81) | 257 (234-268) | 58 (47-63) | 316 (288-351) |
| NBD with TLS | 45 (34-46) | 437 (434-503) | 31 (25-38) | 575 (512-625) |

Other guests loaded the host during these runs, which widens the ranges.
With NBD and TLS, half of the CPU time is the kernel's. The transfers, ciphers and checksums alone
cost [about 215 us on Zen 5](data-path.md#fourth-series-nbd-with-tls-and-encrypted-disks).

## Against Ceph 16.2

    bench/data_path/ceph.sh install
    ./build.sh release evac evac_library && bench/fio/build.sh
    bench/data_path/compare_cpu.py --server-mib 2048 --volume-mib 256 --seconds 3

fio drives both systems without TLS. evacstore encrypts its disks and Ceph does not. fio writes new
random data, and checks the offset and CRC32C of every block that it reads. The other sizes use
`--workloads read write` with `--request-kib 4`, and with `--request-kib 4096 --queue-depth 4`.

| | Ceph | Library | NBD |
|---|---|---|---|
| Mix, thousand operations a second | 34 (34-35) | 107 (106-109) | 77 (76-79) |
| Mix, CPU per operation in us | 722 (718-725) | 182 (179-184) | 296 (295-299) |
| 4 KiB, thousand reads a second | 104 (102-105) | 308 (304-311) | 252 (244-254) |
| 4 KiB, thousand writes a second | 18 (18-19) | 39 (39-43) | 40 (40-41) |
| 4 MiB reads, GB/s | 6.5 (6.5-7.0) | 8.3 (7.9-8.9) | 5.4 (5.1-5.5) |
| 4 MiB writes, GB/s | 2.0 (2.0-2.1) | 2.1 (1.9-2.2) | 2.1 (2.1-2.2) |

The NBD mix was measured before small replies were kept off the worker threads, which saves about a
tenth of its CPU time. A 4 KiB write rewrites a 64 KiB block. At 4 MiB, both systems spend most of their time on the same
copies. `bench/data_path/compare.py disk` runs both systems on a disk, and `compare_drain.py` drains a
server of each.

## One volume

`compare_builds.py` with `--volume-count 1 --request-size 4MiB --queue-depth 4 --read-share 1` or `0`.
Transfers of this size use several cores [while the host has spare ones](../docs/guide/library.md).

| GB/s | Library | NBD | Version 0.1.2, library | Version 0.1.2, NBD |
|---|---|---|---|---|
| Reads | 3.9 (3.9-4.3) | 1.5 (1.5-1.5) | 2.9 (2.6-3.0) | 1.3 (1.2-1.3) |
| Writes | 1.5 (1.5-1.5) | 1.5 (1.4-1.5) | 0.9 (0.8-1.0) | 0.7 (0.7-0.9) |

## Against the bare disk

    bench/data_path/compare_device.py --runs 4 --seconds 1 --server-mib 512 --volume-mib 64

Measured in four runs on a guest with 8 vCPUs. fio drives evacstore and a prewritten file on one virtio
disk with 64 KiB requests, without comparing the data. On the file it uses `O_DSYNC`.

| | evacstore | fio on a file |
|---|---|---|
| Median read at depth 1, us | 457 (358-473) | 104 (93-112) |
| Median write at depth 1, us | 1,063 (840-1,171) | 270 (255-293); 514 (502-528) for three at once |

## Commands

    bench/data_path/measure.py --seconds 1 --server-mib 1280 --volume-mib 160 \
        --tmpfs commands idle --disk

| Three runs on a guest with 8 vCPUs | |
|---|---|
| `status` | 33 (29-38) ms |
| `volume create`, 16 GiB | 127 (127-130) ms |
| `fsck`, 3.75 GiB of copies | 430 (422-432) ms |
| An idle server | 1.0% (0.5-1.3) of a core |

`measure.py --binary PATH` measures any build; `--help` lists its suites.

## Drains

These had five disks on one thread, and no read-back.
They are **measured** on AMD EPYC virtual machines. Pairs are read / write, and bold figures miss
their target. A rate counts each flushed block once, per healthy disk, from the flags until 90% are
flushed. A late timer counts as disk time, and so does a processor that the host takes away.

### Storm

Five runs on 32 cores. In the two marked †, the machine waited 1,311 and 2,182 s for its host's
processors; in the others, 8 to 37 s. Only the first run of each model continued to the last cutover.
The measured build lacked the present limits on a busy volume's wait and on the delay of rewrites.

| | `nearline` | | † | Target | `hdd` | † | Target |
|---|---|---|---|---|---|---|---|
| MB/s | 15.55 | 15.54 | **14.75** | 15 | 24.7 | **20.9** | 24 |
| Seconds | 411 | 410 | 410 | 240 | 259 | 306 | 240 |
| MB/s from 6 to 10 s | 15.6 | 15.7 | 15.5 | 12 | 25.9 | 25.2 | 19.2 |
| MB/s to the last cutover | 15.05 | | | | | 20.2 | |
| p99 before (ms) | 26.2 / 53.3 | 26.3 / 53.4 | 26.4 / 54.1 | | 14.3 / 27.0 | 14.2 / 26.6 | |
| p99 (ms) | 32.5 / 63.8 | 32.3 / 63.7 | 37.8 / **67.6** | 38 / 65 | 17.6 / 33.0 | **57 / 78** | 21 / 33 |
| Its ratio | 1.24 / 1.20 | 1.23 / 1.19 | **1.44** / 1.25 | 1.25 | 1.23 / 1.22 | **4.0 / 2.9** | 1.25 |
| In the worst 10 s | 1.37 / 1.31 | 1.27 / 1.26 | **1.84** / 1.46 | 1.5 | 1.28 / 1.30 | **9.9 / 6.7** | 1.5 |
| On moving extents | 1.18 / 1.21 | 1.17 / 1.23 | **1.35 / 1.28** | 1.25 | 1.19 / **1.253** | **4.1 / 2.9** | 1.25 |
| On target disks | 1.24 / 1.20 | 1.23 / 1.19 | **1.44** / 1.25 | 1.25 | 1.23 / 1.22 | **4.0 / 2.9** | 1.25 |
| Ratio of p99.9 | 1.21 / 1.20 | 1.19 / 1.16 | **1.52** / 1.23 | 1.5 | 1.18 / 1.22 | **7.0 / 4.6** | 1.5 |
| Ratio of the median | 1.34 / 1.40 | 1.32 / 1.39 | 1.42 / 1.45 | | 1.33 / 1.43 | 1.58 / 1.67 | |
| Timer lateness, mean (us) | 77 | 74 | 173 | | 85 | 332 | |

Beyond the 64 MiB of resident copy buffers, a server grew by 28 to 30 MiB per disk.

### Other scenarios

These have 60 `nearline` disks with 64 GiB each, on 8 cores, and last 70 to 130 s. The two columns are
two machines, whose timers were 75 to 250 us late on average. Without a disturbance, they copied 14.4
and 14.7 MB/s at 1.19 / 1.18 and **1.29 / 1.26**, so they cannot decide a ratio near the target of 1.25.

| Scenario | Target | MB/s, p99 ratio | |
|---|---|---|---|
| `load-0.4` | 28 MB/s | 29.4, 1.21 / 1.20 | **27.7, 1.26 / 1.27** |
| 1.3 times the reference load | 7 MB/s | 8.6, 1.23 / 1.17 | 7.8, **1.38 / 1.27** |
| `large-reads` on a tenth of the disks | 12 MB/s | 14.9, 1.25 / 1.19 | 14.5, 1.18 / 1.15 |
| `slow-client` | 12 MB/s | 14.5, **1.29 / 1.26** | 14.2, **1.31** / 1.17 |
| `saturation` of a tenth of the disks | 12 MB/s | 13.0, 1.23 / 1.23 | 12.2, **1.29 / 1.26** |
| `one-disk` | No slow tail | 13.6, **1.26** / 1.16; 11.5 to the last cutover | 13.4, **1.26** / 1.21 |

An extent with a block that is rewritten 500 times a second moves at 0.78 and 0.98 of the usual rate
(`hot-block`, two runs), and is repaired at 0.73 and 0.74 of it (`hot-repair`). The target is 0.5.

### Beside Ceph

Both systems drained one of 19 loop devices with independently emulated 7,200 rpm timing, on 8 cores,
under 525 requests a second to one volume. Each figure covers 50 s, from 5 s after the start. Ceph 16.2
had its defaults. evacstore had unstriped 64 MiB extents and no encryption, which the emulator cannot store.

| System | MB/s per healthy disk | p99 before (ms) | p99 during (ms) | Ratio |
|---|---|---|---|---|
| evacstore, three runs | 13.3 to 14.2 | 29-30 / 65-66 | 35-36 / 72-78 | 1.18-1.20 / 1.09-1.21 |
| Ceph, three runs | 9.9 to 11.2 | 59-74 / 113-149 | 241-271 / 460-469 | 3.7-4.3 / 3.2-4.1 |

## Large requests

    bench/scans/run.py --disk-gib 16 --measures reads writes files rewritten-study \
        rewritten-volume database neighbors unstriped-neighbors
    bench/scans/run.py --disk-count 60 --measures storm

Add `--disk-model nearline` for the second column. `files` needs root and `nbdfuse`.

All figures are measured, through NBD over TCP with default settings, on 120 modelled, compact disks that
also serve 27.5 random operations a second each. The whole cluster runs on one virtual machine with 8 AMD
EPYC cores, of which that load takes half. A study is 256 MiB, is followed by other data, and is verified.
Ranges span three runs in one cluster, and for reads of a study six in two. **Bold** misses the target, which is for `hdd`.

| Measure | Target | `hdd` | `nearline` |
|---|---|---|---|
| Read, 1 MiB at depth 4 | 0.7 s | 0.28-0.45 | 0.54-0.66 |
| Read, 1 MiB at depth 1 | | 0.47-0.70 | 0.87-1.11 |
| Read, 4 MiB at depth 16 | | 0.30-0.36 | 0.36-0.50 |
| Read, 128 KiB at depth 1 | 2 s | 0.88-1.19 | 1.6-2.7 |
| 512 files on ext4, by name | 2 s | 1.07-1.35 | 1.9-3.0 |
| The same in the directory's hash order (two runs) | 2 s | **8.2-8.9** | 13.1-13.3 |
| Read after the study's blocks were rewritten at random | 1.5 s | 1.10-1.32, once **1.69** | 2.3-3.6 |
| The same for all blocks of a 16 GiB volume | 1.5 s | **1.8-2.4** | 4.8-5.9 |
| Write to a new volume, 1 MiB at depth 16 | 1 s | 0.85-0.88 | 1.73-1.76 |
| Overwrite | 1 s | 0.84-**1.11** | 1.94-2.16 |
| Random 8 KiB reads a second at depth 32 | 1,032 | 1,998-2,092 | 713-1,062 |
| Random 8 KiB writes a second at depth 32 | 248 | 598-630 | 245-274 |

In hash order the files are random reads, with a seek each. In a volume that was wholly rewritten every block
takes a seek, for which 48 loaded disks need at least 1.2 s (calculated). A volume created with
`--stripe-width 32` reads that in 1.15 s, but [writes more slowly](striping.md).
Overwrites scatter a study too: after 16 sequential ones it took 1.0 s to read (one run).

### During a storm

The machine cannot copy for 120 disks, so these runs have 60, two of them flagged, and half as many studies:
1.5 start every second.

| Measure | Target | `hdd` | `nearline` |
|---|---|---|---|
| One study, 1 MiB at depth 4 | 1 s | 0.55-0.62 | 0.52-0.66 |
| Each of 45 in succession | 1 s | 0.29-0.59 | 0.38-0.66 |
| Drain without them, MB/s per healthy disk | | 22.6-24.5 | 14.5-15.5 |
| Share of that rate beside them | 70% | 74-78% | 48-56% |

### Beside a volume that saturates

One volume is read or written with 4 MiB at depth 16 for 10 s. Cells are the p99 of the other volumes' reads /
writes, relative to the 10 s before, by whether a request's extent shares a disk with that volume.

| Busy volume | Disks | Target | `hdd` | `nearline` |
|---|---|---|---|---|
| Unstriped reader | Other | 1.1 | 0.99-1.01 / 0.97-1.03 | 1.02-1.13 / 1.03-1.10 |
| | Shared | 2 | 1.04-1.12 / 1.21-1.39 | 1.05-1.15 / 1.06-1.17 |
| Unstriped writer | Other | 1.1 | 1.01-1.06 / 0.98-1.07 | 0.97-1.11 / 0.99-1.08 |
| | Shared | 2 | 1.03-1.12 / 1.17-**2.39** | 1.02-1.15 / 1.10-1.72 |
| Striped reader | Other | 1.1 | **1.38-1.54 / 1.20-1.29** | 1.07-1.36 / 1.02-1.12 |
| | Shared | 2 | 1.60-1.84 / 1.35-1.51 | 1.16-1.37 / 1.17-1.26 |
| Striped writer | Other | 1.1 | **1.23-1.47 / 1.14-1.29** | 1.04-1.10 / 1.03-1.12 |
| | Shared | 2 | 1.35-1.75 / 1.24-1.50 | 1.11-1.18 / 1.14-1.17 |

On `hdd` the striped volume reads 1.2 GB/s or writes 0.3 GB/s, which loads the machine itself. The same traffic
on a second cluster on that machine gave 1.48-1.86 / 1.16-1.43 for the reader and 0.87-1.42 / 0.96-1.18 for the
writer, so this machine cannot show whether the target holds. A p99 on the unstriped volume's disks rests on
about 600 writes.

### Beside Ceph

Seconds to read 256 MiB with fio from 19 emulated 7,200 rpm disks (loop devices on FUSE) that also serve 400
random reads and 125 writes a second. Both systems are unencrypted, and evacstore has extents of 64 MiB. They
alternated three times on such a machine, with three reads each; cells are the median and the range. The
harness is not part of this repository.

| Requests | evacstore | Ceph 16.2 |
|---|---|---|
| 1 MiB at depth 1 | 0.66 (0.55-0.72) | 9.6 (8.8-10.5) |
| 1 MiB at depth 4 | 0.50 (0.47-0.60) | 4.0 (3.6-4.8) |
| 4 MiB at depth 16 | 0.55 (0.45-0.63) | 0.65 (0.53-1.01) |
