# NBD gateway: one thread per volume

## Problem

An ordinary volume has one writer, because a write smaller than a block is a read-modify-write. NBD
clients open several connections, and a gateway must use several cores. The target is 70% of the
library's throughput and 2 GB/s per gateway.

## Decision

Each thread has its own event loop and client. A connection moves to the thread of its volume when
it names the export, so the data path has no lock, queue or copy in user space. The handshake never
reads ahead; a pipelined request therefore survives the move, and STARTTLS can wrap the stream.

A name stays on its thread after its last connection ends. That thread has cached the volume and can
open it without controllers. Moving it would balance better but lose that.

A read reply holds its memory permit until it is sent. Counting queued bytes would not bound memory:
a one-byte reply keeps a 64 KiB buffer alive.

When a connection is lost, its requests are cancelled. Letting them finish would allow the later
blocks of an abandoned write to overwrite what the client writes after it has reconnected.

## Measured

32 AMD EPYC cores, six servers on tmpfs, one gateway, 76% reads, zipf, four volumes, default queue
depth: `evac bench --volume-count 4 --request-size SIZE --via library|nbd --duration 2s`. Other work
was running, so throughput varied up to sevenfold between runs and these are not headline figures.

| Size | Least loaded run: library, NBD (MB/s) | Ratio | Ratios of three runs at load average 80 | CPU of client thread, of gateway (us/op) |
|---|---|---|---|---|
| 4 KiB | 425, 330 | 78% | 193%, 80%, 79% | 38, 49 |
| 64 KiB | 7,441, 4,771 | 64% | 131%, 95%, 114% | 35, 55 |
| 4 MiB | 5,701, 4,561 | 80% | 104%, 105%, 131% | 2,773, 3,561 |

- The 70% target is missed at 64 KiB when the gateway threads are the bottleneck (60% to 77% in
  other single runs at queue depth 16; 97% at queue depth 64).
- One gateway reached 8.1 GB/s with eight volumes. One volume gets one thread, which at 55 us is
  1.2 GB/s (extrapolated). Against a volume in memory that thread does 4.1 GB/s.
- 83% of the gateway's CPU time is in the kernel, 62% under `sendmsg`. The gap to the library is the
  second socket transfer of each block, not NBD processing.
- An idle gateway made no context switch in 5 s.

## Not built

Keeping each connection on its own thread and forwarding only writes to the volume's thread would
take the socket transfer and all reads off that thread. It costs a hand-off per write and needs
cancellation across threads. It is the next step for one volume above 1.2 GB/s.

## On a quiet machine

With fio on both sides and eight volumes, NBD reaches the target
([docs/reference/performance.md](../docs/reference/performance.md)); the gateway itself did not change. With `evac bench`
it reached 76% over shared memory and 79% over TCP (two runs each). A Unix socket for NBD was not
built, because a block costs as much there as over TCP ([shared-memory.md](shared-memory.md)).
