# The stalls of release 0.2

The manual has only figures of the present release. These are the earlier ones, all measured on builds of 0.2, which had neither the write log nor the rule that a read returns only
a saved version. The tests on separate machines and with dying disks have not been repeated since.

## Stall bounds

Measured on a build of release 0.2, on a 32-core AMD EPYC virtual machine that also ran other work, three runs:

| Fault | Longest write (ms) | Longest read (ms) |
|---|---|---|
| None | 24, 29, 11 | 26, 29, 15 |
| Storage server killed | 37, 19, 30 | 31, 16, 24 |
| Storage server silent | 176, 180, 207 | 23, 31, 27 |
| Machine with the etcd leader and elected controller killed | 805, 511, 585 | 10, 12, 19 |
| That machine silent | 578, 650, 648 | 16, 20, 26 |

## Test on separate machines

Measured in two runs, on commits `81822cf` and `3a7f9cf`, each on eleven virtual machines (AMD EPYC, 5 or 8
cores, network and processor speed variable), with TLS, 32 MiB extents and striped volumes. Eight servers have
ten encrypted `nearline` disks on two threads; three of them also run etcd and a controller. Disks drain
continuously. Three machines run `evac bench` open-loop, and [record](../docs/development/fault-testing.md#recording-and-checking-a-history)
closed-loop NBD clients: ordinary and shared volumes, sequential readers whose next blocks are being overwritten,
partial writes, trims, clients with stale maps, and hosts that compete for a volume while an operator fences them.

| Check, over 16 minutes and 80 faults | Result |
|---|---|
| 277,309 recorded requests, half of them multi-block, and 160,110 of `evac bench` | No stale or wrong read, and no lost write |
| 1,330 changes of owner, 469 fences | No write of a second or fenced host was acknowledged |
| Failed requests | Only writes refused by ownership, and requests to a killed gateway |
| `min_copies` | At least 2 under any single fault |
| Final `evac fsck` | Three intact copies of every block. In one run, a server's file system filled up, and three journals were reported damaged until it had space again. |

The tables have the longest write / read of both runs in ms, without the competing hosts and the paused
gateway. A multi-block request has up to 2 MiB. With `evac sim timing off`, which stands in for the `none` model,
**the bounds are missed** where the figure is bold: the read bound in every kind of fault, and the write bound in two.

| Fault | Write bound | One block | Several blocks |
|---|---|---|---|
| None | | 77 / 56 | 190 / 94 |
| Storage server killed | 150 | 82 / 89 | **364** / **181** |
| That server returns | | 119 / **150** | 243 / **257** |
| Storage server paused or partitioned | 1,000 | 286 / **173** | 663 / **228** |
| Storage server partitioned from clients only | 1,000 | **1,297** / **298** | **1,176** / **322** |
| The elected controller's machine loses power | 3,000 | 526 / **136** | 434 / **220** |

With `nearline` timing, to which no bound applies:

| Fault | One block | Several blocks |
|---|---|---|
| None | 262 / 231 | 1,341 / 377 |
| A fifth of the disks is flagged | 341 / 153 | 1,096 / 292 |
| Another fifth, with every server's link at 150 Mbit/s | 1,663 / 536 | 4,141 / 1,705 |
| Storage server killed, and its return | 876 / 323 | 1,368 / 622 |
| Storage server paused or without power | 743 / 267 | 1,505 / 533 |
| Storage server partitioned, both ways or one way | 567 / 269 | 1,600 / 751 |
| Storage server partitioned from one or all clients | 823 / 186 | 2,255 / 617 |
| Server partitioned from some other servers or the controllers | 520 / 215 | 1,511 / 532 |
| Machine with etcd and a controller fails or is partitioned | 1,474 / 449 | 2,006 / 985 |
| All controllers killed, or an etcd member, also with an old directory | 534 / 256 | 1,983 / 544 |
| A server's link has 10 Mbit/s or 10% loss | 584 / 203 | 2,135 / 587 |
| Return with old or empty disks | 609 / 225 | 2,424 / 1,646 |
| One disk hangs, is slow, has I/O errors, or corrupts data and dies | 595 / 292 | 4,107 / 646 |
| Two disks of an extent hang for 6 s | 1,942 / 140 | 1,768 / 625 |
| All three hang for 5 s | 732 / 4,992 | 5,505 / 5,101 |
| All servers lose power for 3 or 4 s | 10,207 / 9,800 | 9,131 / 9,190 |

The power loss discards the simulated disks' volatile writes; no real drive's cache was tested. The
bounds do not cover a client that saturates its thread.
[The journal](fault-testing.md#check-with-stripes-ranges-and-read-ahead) has the method and the fault counts.

## A client with a saturated link

A client that offers more than its link carries queues the excess in its own memory, and
[has no healthy replica replaced](../docs/design/failure-detection.md#a-congested-client). On ten such machines, without
drains and with a build of 0.2 that lacked range requests, one client was capped at 200 Mbit/s and offered twice that for 8 s with `evac bench --rate`:

| Load | Capacity (a second) | Completed in each full second (measured) | Failed requests | Cutovers |
|---|---|---|---|---|
| Writes of 64 KiB, `--pattern uniform`, three runs | 127 | 105 to 139 | 0 | 0 |
| Reads of 64 KiB, three runs | 381 | 351 to 400 | 0 | 0 |

Queued writes to one block merge, so the writes can exceed the capacity. Between two network
namespaces with a queue of only 200 kB, packet loss reduces the throughput of a whole run to about
three quarters of the capacity.

## Partial faults and dying disks

Both benchmarks use `hdd` disks, five to a thread, with 27.5 operations a second per disk over TLS.

    sudo bench/failover/measure_partial_faults.py   # 45 disks, about 5 minutes
    bench/failover/measure_dying_disks.py           # 180 disks, about 10 minutes

Measured in three runs on an AMD EPYC virtual machine of 8 cores:

| Fault | Longest write (ms) | Longest read (ms) |
|---|---|---|
| None | 48, 48, 51 | 18, 20, 19 |
| A server is silent | 211, 204, 207 | 54, 50, 57 |
| A follower is cut off from the servers, and one is killed | 73, 80, 68 | 32, 27, 26 |
| The same with the leader | 87, 74, 82 | 27, 26, 27 |
| A server's link carries 45% of its traffic | 221, 207, 200 | 54, 49, 54 |
| A server loses 30% of its packets | 279, 328, 222 | 52, 54, 48 |
| One of three racks is cut off from clients | 428, 333, 423 | 104, 86, 176 |
| All servers restart after 6 s; time since the disks opened | 3625, 2783, 3462 | 2429, 2512, 2458 |

After that restart, the last extent serves a waiting read within 2.1, 2.4 and 2.1 s. Writes take longer,
because the disks first work off the requests of the outage. [Sizing](../docs/operations/sizing.md#large-disks) has the time
to open a large disk.

The threshold for a connection rises with the delays of the others. On 12
[separate machines](../docs/design/copy-path.md) whose round trips reached 50 to 110 ms without a fault, a silent
server stalled writes for **515, 616 and 650 ms** (target: 250).

A server that is very short of CPU can fail to settle after a restart under load. One with 20 disks on
less than one core went `offline` and back for three minutes, and requests failed, until it got more cores.

In the storm, six disks of 1 GiB extents drain. If they are dying, two hang, two pause 7 s in every 20,
and two take 500 ms per request, from just after the drain's start. No request failed, and no extent
without a flagged copy moved. Each storm ran once, on a machine of its own.

| Flagged disks | Read p99 (ms) | Write p99 (ms) | Longest read / write with at most one flagged copy (ms) |
|---|---|---|---|
| Healthy | 18.0 | 33.3 | 49 / 70 |
| Dying | 17.7 | 32.9 | 86 / 134 |
| Dying, and the hung ones share an extent | 18.6 | 33.3 | 62 / 178 |

An extent with two hung copies stalled for 22 s, which is close to the library's default `io_timeout`;
gateways wait. Extents whose last copies are on one disk share its bandwidth, and wait longer. With two other dying copies, the longest request took 5.6 s.
