# Shared memory between processes of one host

## Problem

Over loopback TCP, the mix spent 45% of its CPU time in `sendmsg` and `recvmsg`, and only about a
quarter of that in the copies. An operation made 1.9 sends, 3.2 receives and 4.4 packets, and the
kernel allocates and zeroes the pages of each send. No socket option changed that
([data-path.md](data-path.md)).

## Options

Measured with a microbenchmark on 8 cores of a busy machine: four pairs of threads, each response one
block from a huge-page memory file, with a CRC32C at both ends. CPU us of both ends per block, three
runs; the TCP rows use `reno`.

| Transport | One block per send | Four |
|---|---|---|
| `pread`, TCP | 55 / 44 / 44 | 44 / 37 / 39 |
| `pread`, `vmsplice` and `splice` to TCP | 58 / 48 / 43 | |
| Mapped file, TCP | 51 / 48 / 65 | |
| Mapped file, `sendfile` to TCP | 61 / 54 / 50 | |
| Mapped file, `vmsplice` and `splice` to TCP | 50 / 48 / 44 | 33 / 32 / 31 |
| `pread`, Unix socket | 59 / 52 / 46 | |
| Mapped file, `vmsplice` and `splice` to a Unix socket | 44 / 34 / 29 | |

- **Zero-copy sends** were the expected winner, and gain nothing for one block: the second system call
  and the page references cost what the copy did, and the receiver takes the cache misses instead.
  They win for batches, but a connection of the benchmark sends about one block at a time. They also
  need to know when the receiver has consumed the pages, which an acknowledgement on loopback does not
  say. `MSG_ZEROCOPY` was not measured.
- **Unix sockets** halve the cost of a small message, and gain nothing for a block.
- **Mapping the disk file** helps only on tmpfs, and a slot can be reused while its block is queued.
- **A ring in shared memory** keeps both copies and drops the rest. It is a `Stream`, so frames, TLS and
  cancellation are unchanged. Chosen.

## Gain

Measured alternately with fio on 32 quiet cores, every read verified:

| Mix | 1,000 operations a second | CPU, us |
|---|---|---|
| TCP | 110 / 117 | 162 / 155 |
| Shared memory | 144 / 145 | 127 / 123 |

Only connections within one host gain: all of a local cluster, and in production those between a
gateway or client and the storage server beside it. Figures that stand for a network need
`EVAC_SHARED_MEMORY=0`.

## What did not help

Ten alternating runs on 8 cores of a busy machine; medians of CPU us.

| Change | Without | With |
|---|---|---|
| Non-temporal stores into the ring and prefetched loads; non-temporal stores took 1.9 instead of 3.5 us in a microbenchmark | 128 | 136 |
| Software prefetch of source and destination | 128 | 136 |
| Polling the ring for 1 or 4 scheduler rounds before asking for a wake-up (3 rounds save 40% of the wake-up bytes) | 126 | 130, 128 |

The two copies are now a quarter of the CPU time. They take about 11 us each on 32 cores, which
suggests that they wait for another core's cache. An `eventfd` would be a cheaper wake-up than a byte
on the socket, but triples the descriptors of a connection; it was not built.

The first version never released a ring's pages. By calculation, the 120 shards of a 60-server local
cluster could then have kept 7 GB after copying from each other.
