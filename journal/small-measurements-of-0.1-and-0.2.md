# Small measurements of releases 0.1 and 0.2

The manual had these figures until release 0.4. They were not measured again.

## The library with few file descriptors

    bench/data_path/descriptor_limit.py

| 64 KiB mix, one client | Operations a second at depth 32 | p99 at depth 1 and 370 a second, ms |
|---|---|---|
| A connection to each thread | 7,100 (6,600-7,600) | 4.0 (3.2-4.2) |
| A connection to each server | 5,100 (4,600-5,700) | 10 (9.6-11) |
| Connections to only 5 of 6 servers | 310 (290-350) | 30 (29-54), at 140 a second |

These are the median and range of three runs of a build of release 0.2 with TLS, with 60 servers and the client on 8 cores.

## The restart of an attachment

A restart stalls requests for 4.3 s (3.5 to 4.7 s), measured on a build of release 0.2 as the median and range of six kills in an
emulated guest on a busy host. The new process must start, and the kernel resends on a timer of 2 s.

## The memory of a gateway

With 32 stalled readers, a gateway of release 0.2 took 0.75 GiB.

## Disk encryption

In release 0.2, libgcrypt took 7 us for the 68 KiB of one block and its header, once for a read and three times for a
write.

## HTTP requests at 12,000 disks

Measured on a build of release 0.1 as in `bench/map/run.py --phases http`: real controllers and etcd (on tmpfs)
with fake storage servers and 372,600 extents, without TLS, on a shared 32-core machine. Three
runs each.

| Request | Time | Response |
|---|---|---|
| Push of 12,000 changed scores | 0.48 to 1.14 s | |
| `/metrics` | 0.06 s | 7.3 MB |
| `/api/v1/overview` | 0.02 to 0.13 s | 1.3 MB |

Headless Chromium showed that cluster after 0.44 s, and took 16 to 25 ms to redraw it.

## Metrics of 4,000 volumes

Measured on a build of release 0.2 with `evac bench --volume-count 4000 --rate 8000` on four disks and a saturated 32-core
machine, three requests each: `/metrics` took 0.04 to 0.06 s for 3.1 MB, and `volume stats` 0.1 to 0.3 s.

## Scoring a large file

`evac health score` took 12 s and 233 MiB for a 968 MB file of 250,000 drives over 10 days (a build of release 0.1, one run on one core of an AMD EPYC).
