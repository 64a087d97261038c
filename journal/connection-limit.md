# The library's sockets

## Problem

A client kept one socket for each storage thread that it had used: 2,400 at 600 servers, against the
usual `RLIMIT_NOFILE` of 1,024. The limit belongs to the host process, so the library must not raise it.

## Options

| Option | Verdict |
|---|---|
| Close the least recently used connection | Alone, four requests in five would need a TLS handshake |
| One connection for each server, which forwards to its other threads | Chosen, but only when descriptors are short, because it adds two thread switches |
| Both, within half of the limit | Built first, and measured below as "5 of 6 servers" |
| TLS session resumption | Not built: it still costs round trips, and skips the revocation check |
| Forwarding between servers | Not built: a server would have to act with a client's identity |
| Keeping sockets outside the descriptor table (io_uring, `SCM_RIGHTS`, a thread's own table) | Not built: it evades a limit that an operator may have chosen |

## Measurements

`bench/data_path/descriptor_limit.py`: 60 servers of three shards with TLS, uniform 64 KiB mix, on 8
cores of which the idle cluster takes almost half. Three alternating runs.

| Connections | Operations a second at depth 32 | Reached of 370 a second at depth 1 | Its p50, ms | Its p99, ms |
|---|---|---|---|---|
| For each shard | 7,138 / 6,633 / 7,587 | 373 / 380 / 373 | 0.72 / 0.84 / 0.70 | 4.0 / 4.2 / 3.2 |
| For each server | 4,595 / 5,108 / 5,651 | 364 / 367 / 368 | 0.91 / 0.95 / 0.84 | 11 / 10 / 9.6 |
| For 5 of 6 servers | 312 / 293 / 350 | 131 / 141 / 183 | 1.2 / 1.1 / 0.68 | 54 / 30 / 29 |

With 24 servers on 32 cores, forwarding cost no throughput: 12,400 and 8,515 against 9,106 and 8,184.

The aim was to leave the host more than half of its descriptors, which at 600 servers is the last row.
The guess that a handshake costs under a millisecond was wrong: a trace shows about 4 ms in the client.
The library therefore takes up to two thirds, of which 600 servers need 606, and leaves the host most
of them only up to about 500 servers.

## Limits

- A forwarded call has the carrier's pings, so the client does not notice that only the addressed
  thread is stuck. Reads hedge, and writes wait for the controllers' verdict.
- The shares of several clients are equal and fixed. Shares by demand would exceed the total until an
  idle client had closed its connections.
