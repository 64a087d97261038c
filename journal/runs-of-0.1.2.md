# Benchmark runs of version 0.1.2

Every run behind the figures of that version, with shared memory and busy polling where it had them.

All figures are measured on a KVM guest with 32 AMD EPYC vCPUs and one virtio disk, which runs every
process over loopback. Its host has other tenants: identical runs differ by 15% or more on tmpfs, and
by several times on the disk. Cells list every run. Unless a row says TCP, clients reach the storage
servers through shared memory, which a real network does not allow.

Both systems have six servers, three replicas, checksums and durable writes, and no TLS. The load is
eight volumes at queue depth 32 with 64 KiB requests; the mix has 76% reads and Zipf offsets. CPU
time counts all processes and the client.

## Against Ceph 16.2

    ./build.sh release evac evac_library && bench/fio/build.sh
    bench/data_path/compare_cpu.py LAUNCHER --server-mib 2048 --volume-mib 256 --seconds 3

`LAUNCHER` is a script that is not part of this repository. `up DIR OSD_COUNT OSD_SIZE` starts Ceph
with `DIR/ceph.conf`, `DIR/run/*.pid` and the filled images `rbd/image0` and up; `bench DIR drain`
prints one JSON line for each drain; `down DIR` stops it. fio drives both systems alternately. On
tmpfs it writes new random data and checks the offset and CRC32C of every block that it reads. Ceph
uses TCP.

| Mix on tmpfs | Thousand operations a second | CPU per operation, us |
|---|---|---|
| Ceph | 28 / 28 / 29 | 798 / 806 / 795 |
| Library, shared memory | 190 / 183 / 185 | 90 / 93 / 93 |
| Library, TCP | 134 / 137 / 144 | 132 / 127 / 124 |
| NBD, shared memory behind the gateway | 126 / 130 / 128 | 166 / 161 / 163 |
| NBD, TCP | 98 / 99 / 99 | 206 / 206 / 205 |

The ratios depend on the host; this one has Zen 5 cores. [On another](data-path.md#total-of-all-series),
TCP reached only 3.3 to 3.8 times Ceph's operations at 4.6 to 4.9 times less CPU time.

`bench/data_path/compare.py LAUNCHER disk` runs the mix, reads, writes and depth 1 of both systems
on the disk.

## Drain

    bench/data_path/compare_drain.py LAUNCHER --seconds 2 --server-mib 3456 --volume-mib 384 |
        tee /dev/stderr | bench/data_path/plot_drain.py docs/images/drain-rate-p99.png

One of six servers, with 1.6 GB, is drained on the disk while the mix runs at 5,000 operations a
second. The systems alternate. evacstore's load is [`evac bench`](../docs/reference/bench.md), timed from the scheduled
arrivals; Ceph's is fio, timed from submission. Ceph's time includes peering and up to 2 s of status
delay, which understates the rate of a drain this short. A p99 above 10 ms before a drain is a
period in which the host slowed the disk.

![Drain rate against client p99](drain-rate-p99.png)

| | MB/s | p99 before, ms | p99 during, ms |
|---|---|---|---|
| Ceph, one backfill | 379 / 241 / 286 | 14 / 10 / 7.0 | 260 / 29 / 27 |
| Ceph, eight backfills | 394 / 476 / 483 | 7.2 / 7.0 / 7.8 | 375 / 406 / 329 |
| evacstore, latency ratio 4 | 302 / 404 / 427 | 2.0 / 1.8 / 1.8 | 8.6 / 5.3 / 3.7 |
| evacstore, latency ratio 12 | 258 / 549 / 584 | 2.0 / 1.9 / 1.7 | 3.1 / 4.4 / 4.4 |
| evacstore, latency ratio 1000 | 610 / 655 / 631 | 1.8 / 1.7 / 1.9 | 4.8 / 4.3 / 4.2 |
| evacstore without load | 1,216 / 1,227 / 1,365 | | |
| fio copying with 1 MiB requests, eight jobs at depth 2 | 797 / 1,078 / 852 | | |
| Tuned fio: one job at depth 64, in huge pages | 1,956 / 1,998 / 2,245 | | |

Each fio figure is the faster of two runs, just before and just after the idle drain.

## Against the bare disk

    bench/data_path/compare_device.py --runs 4 --seconds 2 --server-mib 2048 --volume-mib 256

fio drives evacstore and a prewritten file alternately, without comparing the data. On the file it
uses `O_DSYNC` and 4 KiB memory pages; evacstore's shared flushes and huge pages get more from this
disk. All twelve disk files are prewritten. Without that, the first fill is 10 to 35% slower.

| | evacstore | fio on a file |
|---|---|---|
| Thousand reads a second | 37 / 38 / 36 / 36 | 20 / 21 / 21 / 20 |
| Thousand writes a second | 9.7 / 9.3 / 8.7 / 9.1, each three times | 17 / 17 / 15 / 17 |
| Median read at depth 1, us | 163 / 183 / 163 / 165 | 89 / 101 / 104 / 104 |
| The same without busy polling | 326 / 326 / 289 / 301 | |
| Median write at depth 1, us | 518 / 518 / 522 / 469 | 253 / 189 / 253 / 255 |
| The same without busy polling | 782 / 610 / 750 / 750 | |
| Three concurrent writes, the floor for replicas on one disk, us | | 453 / 416 / 412 / 473 |

## Busy polling

At queue depth 1, waking threads is a large part of the latency. A client that has sent 24
requests back to back, each faster than 2 ms, therefore polls instead of sleeping, and so does each
storage thread that gets at least 160 of its requests a second. Each such thread uses a whole core
until 50 ms after the load ends, and stops for 1 s if it has to share the core. Concurrent requests,
independent arrivals and rotational disks cause no polling. `EVAC_BUSY_POLL=0` in the environment
of a client or server turns it off there.

Polling raises the CPU time of a serial read on the disk from 0.6 to 2.6 ms, and that of a write
from 1.5 to 7.1 ms.

## Wake-up coalescing

A client thread that is at least 75% busy, with at least eight requests in progress and a mean
latency of at least 0.9 ms, asks the servers that it uses most to collect its requests every 300 us. It then
spends no time on waking them. Other connections and disk completions are not delayed, and the
coalescing ends within 60 ms of the load.

## Targets

| Target | Result | |
|---|---|---|
| 6 times less CPU time than Ceph | Shared memory: 8.9 / 8.7 / 8.5 times. TCP: 6.0 / 6.3 / 6.4 | Met; over TCP without margin, and not on every host |
| 4 times Ceph's operations a second | Shared memory: 6.7 / 6.6 / 6.5 times. TCP: 4.7 / 4.9 / 5.0 | Met; over TCP not on every host |
| 330,000 operations a second | 190,000 | Missed |
| Reads at 85% of the disk | 180 / 179 / 174 / 176% | Met |
| Writes at 85% of a third of the disk | 169 / 164 / 170 / 160% | Met |
| Depth 1: a read within 2 times and a write within 2.5 times the disk's | Read: 1.8 / 1.8 / 1.6 / 1.6 times. Write: 2.0 / 2.7 / 2.1 / 1.8 | Read met. Write missed in one run, and [usually](device-path.md#queue-depth-1) where the disk is faster |
| NBD at 70% of the library | Shared memory: 67 / 71 / 69%. TCP: 73 / 72 / 69% | Missed in three of six runs |
| 2 GB/s per gateway | Shared memory: 8.3 / 8.5 / 8.4 GB/s. TCP: 6.4 / 6.5 / 6.5 | Met |
| Loaded drain at twice Ceph's rate, below its p99 | 1.6 / 2.7 / 2.2 times at latency ratio 1000 | Rate missed in one run; p99 met |
| Idle drain at 85% of the disk's copy rate | 153 / 114 / 160% of fio; 62 / 61 / 61% of tuned fio | Missed against tuned fio |
| 24 bytes per block; restart within 60 s | See [Disk format](../docs/reference/disk-format.md#figures) | Met; the restart is extrapolated |
| An idle server below 1% of a core | 0.8% | Met |

[journal/data-path.md](data-path.md) and
[journal/device-path.md](device-path.md) have the causes.

## Other requests and commands

`compare_cpu.py` with `--seconds 2 --workloads read write --request-kib 4`, and with
`--request-kib 4096 --queue-depth 4`:

| On tmpfs | Ceph | Library, TCP | Library, shared memory | NBD, TCP |
|---|---|---|---|---|
| 4 KiB, thousand reads a second | 102 / 103 / 102 | 406 / 429 / 403 | 532 / 550 / 537 | 270 / 287 / 283 |
| 4 KiB, thousand writes a second | 17 / 15 / 15 | 59 / 61 / 55 | 74 / 83 / 81 | 58 / 59 / 56 |
| 4 MiB reads, GB/s | 10.0 / 9.8 / 9.7 | 9.4 / 10.2 / 9.1 | 12.4 / 10.0 / 11.2 | 6.9 / 6.8 / 6.6 |
| 4 MiB writes, GB/s | 2.8 / 2.7 / 2.7 | 3.3 / 3.2 / 3.0 | 5.0 / 4.5 / 4.1 | 3.6 / 3.6 / 3.7 |

A 4 KiB write rewrites a 64 KiB block. **At 4 MiB, evacstore has little or no lead**: each volume's one
client thread is the limit, and it handles each 64 KiB block separately.

The remaining figures are from one run each, on tmpfs.

    bench/data_path/measure.py --seconds 1 --server-mib 1280 --volume-mib 160 \
        --tmpfs sizes commands idle --disk
    bench/data_path/restart.py tmpfs 2048 20480

| Sequential | Reads | Writes |
|---|---|---|
| One stream of 1 MiB requests, GB/s | 2.2 | 1.8 |
| Eight streams of 4 KiB requests at depth 1, operations a second | | 80,000 |

| Command | Time |
|---|---|
| `status` | 29 ms |
| `volume create`, 16 GiB in 4,096 extents | 110 ms |
| `fsck`, 3.75 GiB of copies | 121 ms |

| Data on a server | Restart until it serves | Anonymous memory of the process |
|---|---|---|
| 2 GiB | 0.64 s | 20 MiB |
| 20 GiB | 0.16 s | 15 MiB |

`measure.py --binary PATH` measures any build; `--help` lists its suites.

## Separate machines (measured)

Virtual machines without TLS, one run of each size, on development builds of 0.1.1 (commits e55c75f,
f945168 and a2175a1). A server has 2 cores and 20 `hdd` disks with
8 MiB extents; three machines of 4 cores (8 at 600 servers) run the controllers and etcd. The load is
open-loop: 550 operations of 64 KiB a second per server, 76% reads, all verified. One command flags
1/30 of the disks. After 40% of their extents have moved, a draining disk dies and a server is
destroyed, whose loss the operator confirms with `evac disk fail`.

Traffic passes through software tunnels on the machines' own cores, and processors differ by up to a
factor of 2. `bench/cluster/` has the programs; [the journal](large-cluster.md) has the
procedure. Latencies are read / write p99 in ms.

| Servers | 20 | 100 | 600 |
|---|---|---|---|
| Client machines of 2 cores | 11 | 60 | 330 |
| Data per disk | 300 MiB | 300 MiB | 240 MiB |
| Flagged disks | 13 | 66 | 400 |
| Reads a second, from the flags to the last move | 8,287 | 41,704 | 249,959 |
| Writes a second meanwhile | 2,688 | 13,338 | 80,104 |
| Operations per server; cores of a server before the flags | 549; 0.26 | 550; 0.26 | 550; 0.26 |
| Latency of plain TCP with the same traffic and no disks | 13 / 13 | 26 / 28 | 82 / 99 |
| Latency before the flags | 33 / 43 | 40 / 51 | 68 / 86 |
| Latency in the drain, before the losses | 41 / 55 | 60 / 98 | 98 / 147 |
| Ratio (target: 1.25) | 1.23 / **1.30** | **1.50 / 1.92** | **1.45 / 1.71** |
| Latency from the losses to the last move | **598 / 1,884** | 160 / 434 | 74 / 102 |
| Copy rate of drain and repair; duration | 0.56 GB/s; 19 s | 1.2 GB/s; 23 s | 3.3 GB/s; 32 s |
| Longest stall meanwhile | 3.0 s | 1.8 s | 1.1 s |
| Busiest controller: cores; MiB | 0.15; 49 | 0.43; 127 | 1.09; 305 |
| Busiest etcd member: cores; MiB | 0.37; 64 | 0.56; 91 | 0.59; 131 |
| Most sockets of a controller; server; client | 93; 65; 23 | 397; 260; 103 | 1,915; 709; 534 |
| Failed requests; wrong reads | 0; 0 | 0; 0 | 0; 0 |
| Operations in the history check; violations | 37,898; 0 | 219,723; 0 | 1,556,181; 0 |
| `evac fsck` afterwards: errors; duration | 0; 9 s | 0; 13 s | 0; 41 s |
| Operations per server under overload (target: within 10%) | 1,292 | **1,134** | **937** |

- Overload is 1,024 requests in progress on each client machine for 20 s. No request failed; the
  slowest took 15 s. At 600 servers, 561,000 operations a second completed, and plain TCP completed
  586,000 of 660,000 offered, so the test network is the limit.
- Repair is not throttled. Where the lost server is a twentieth of the cluster, it raises latency
  for about 10 s.
- When 1,320 volumes were opened within 7 s, the first writes on 30 of the 330 client machines took
  2 to **6.3 s**. The present client admits whole-block writes after 1 s (simulated).
- The server figures at 600 come from 59 of the servers.

