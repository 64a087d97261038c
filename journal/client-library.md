# Client library: copies and polling

## Caller memory

The caller may reuse its memory at completion, but the connection to a lagging replica can still
reference a block after the write is acknowledged. Delaying completion until the last reference is
gone would make a write wait for a replica that the protocol no longer waits for. The library
therefore copies once. Measured with fio at 64 KiB, `memmove` is 3.5% of the client's CPU time and
the kernel 74%; at 4 MiB `memmove` is 12%.

Splitting a large request into blocks, to copy each while it is in the CPU cache, was tried. CPU per
4 MiB operation in us, four fio jobs at queue depth 4, alternating runs on a loaded machine:

| Variant | Whole request | Split |
|---|---|---|
| 16 blocks in parallel | 3,831; 3,576; 3,701 | 3,339; 3,373; 3,250 |
| 64 blocks in parallel | 3,269; 3,299; 3,168; 3,397 | 3,057; 3,377; 3,827; 3,458 |

The gain of 6% to 13% comes only with the lower parallelism, which makes a 4 MiB request four round
trips instead of one, and it vanished at queue depth 1. Not kept.

## Polled mode

A client with its own thread needs two thread switches per request. In polled mode the caller's
thread runs the event loop, which is what the fio engine uses. Measured with four jobs at queue depth
16 and 64 KiB: 90,000 operations a second, 44 us of CPU each including fio, and 1,218 context
switches in 3 s. The threaded mode was not timed.

## Hedging with a deep queue

On separate machines, a client with 256 requests on one extent stalled reads for 0.4 to 0.8 s when a
replica went silent. `BoundsReadStallsOfADeepQueueOnOneExtent` reproduces it. The first guess, that
attempts held all permits, was not the cause. Longest read in ms for three kinds of partition, simulated:

| Change | |
|---|---|
| None | 354 / 343 / 290 |
| Reads that waited for one silent disk count once toward the hedge delay, which had grown from 15 to 239 ms | 337 / 334 / 330 |
| Only: later steps of a read do not wait for the silent disk again | 322 / 268 / 357 |
| Both | 130 / 154 / 175 |
| And those steps restart the timer, which had penalized healthy disks; silence for half of the read suffices | 50 / 52 / 51 |
