# The memory of one certificate in an RPC server

A controller or storage server bounded each connection, so [many connections had no bound](bugs/0.4-access-connections-exhaust-server.md).
One certificate can serve thousands of processes, and one of them can be stopped with responses unread. Neither may slow the others.

## Options

Only the last one was built.

| Option | Result |
|---|---|
| A limit on connections | At 64 MiB each, 16 connections take a GiB, and a host needs more. |
| Stop reading all connections of a name at a limit | A few stopped processes block the others. Their pings get no answer, so they move healthy extents. |
| Slow the connections at one threshold, and close them at a second | Stopped processes slow the others until a timer closes them, which makes three rules. |
| One limit for the process | It needs shared counters on the data path, and a way to close another thread's connection. |
| One limit for each thread, at which the connections that hold the most are closed | Chosen. It changes nothing below half of the limit, and a stopped process is closed first. |

Closing a connection does not end its handlers, so requests in progress may take only half of the limit, and further ones get a retry hint before they start.
A disk admits 64 MiB of a name's requests, so the limit grows by 128 MiB with each disk. A forwarded request counts at its addressee, or one shard would pay for all.

A first design counted the bytes of the responses. A small read keeps its whole block allocated, so each buffer counts as at least 64 KiB.

## Measurements

The peak resident memory of a storage server with one disk, whose limit is 640 MiB, measured once each. It starts with 40 MiB.

| Connections of one certificate | Before | After |
|---|---|---|
| 40 that each send 64 reads of 1 MiB, and read nothing | 2,800 MiB | 762 MiB |
| 40 that each send 2,048 reads of 4 KiB, and read nothing | 5,374 MiB | 765 MiB |
| 2,000 idle ones | 127 MiB | 132 MiB |

Another connection of that certificate stayed open and was served throughout. An idle connection takes 46 KiB and counts as 32.

The data path has no measurable cost. `evac bench --request-size 4KiB --read-share 1 --queue-depth 64` ran with a `client` certificate, five times for each version, alternately, on a busy host.
The three storage servers used 41.0, 42.9, 37.5, 35.0 and 35.3 µs of CPU time for each read before, and 41.2, 41.2, 35.7, 33.9 and 33.7 µs after.

## What remains

The limit omits the TLS buffer of up to 320 KiB for an incomplete record, and the kernel's socket buffers. It bounds the descriptors only at 16,384 or more for each thread.
A tenant with many certificates has the limit of each.
