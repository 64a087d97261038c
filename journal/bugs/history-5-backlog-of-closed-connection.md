# A closed connection's backlog replaced later writes (history-5)

**Found by** an independent tester (a model) of request histories.

**How it showed.** A gateway was paused for 1 s. The client sent 8 MiB on one connection, closed it,
and wrote the same blocks on another. The abandoned data replaced up to 24 of 32 acknowledged blocks.

**Cause.** The write gate looked only for the FIN, which waited behind the unsent data in the
client's kernel.

**Fix.** `WriteOrder` records for each connection the ranges that the writer's other connections
have written. A write into such a range needs proof that the client's socket was still open after
that write had arrived; then the two were concurrent, or this one is later. A closed socket answers
data with a reset and an open one acknowledges it, so the proof is TCP's acknowledgement of new
output. NBD has no ping, but every reply starts with a known magic number, whose bytes the gateway
sends early. The first write of a connection and every write to a shared volume also probe, because
the later write can have gone through another gateway.

**Rejected without a trial.** Draining the other connections to `EAGAIN` proves nothing, since more
of the backlog can wait for a retransmission. Closing a writer's older connections breaks multi-conn.

**Tests.** `ConnectionOrderTest`, `WriteOrderTest` and `tests/integration/test_closed_connections.py`.

**Cost.** One round trip to the client for each such write; concurrent ones share it. Measured on
loopback of a heavily loaded machine, the median of 300 writes of 64 KiB in three runs was 2.4 to 2.7 ms
without probes, 2.2 to 3.1 ms alternating between two connections, and 1.9 to 3.6 ms on a shared volume.
An unreachable peer delays overlapping writes of the other connections for up to 15 s. A proxy that
terminates TCP defeats the probe.
