# Submitted writes exhausted the memory of the library's process (connectors-16)

**Found by** an independent tester (a model) of the connectors. The fix of [one large write](client-12-large-write-aborts.md) had left it open.

**Symptom.** 128 submitted writes of one buffer of 32 MiB aborted a process with 3 GiB of address space.

**Cause.** The library copied the data of each write when it was submitted.

**Fix.** `VolumeHandle::write_copy` copies only while the copies of that handle take at most 256 MiB. Further writes wait in their order. The script's process now peaks at 335 MiB.

The wait is part of the request, and counts like that for the client's other queues: its timeout starts again while the writes before it advance. A queue in front of the handle was not built.
A write would have got a new `io_timeout` when its predecessor timed out, so in an outage it would have ended after a multiple of that.

**Tests.** `test_submitted_writes_share_a_bounded_memory` and `RequestDeadlineTest.WritesThatWaitForMemoryTimeOutOnlyIfTheQueueStops`.

**Cost.** Once 256 MiB of writes wait for an unavailable extent, that handle's writes to other extents wait too. The reported latency of a write now includes its copy. Throughput was not measured.
