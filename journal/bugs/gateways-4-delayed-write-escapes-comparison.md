# A delayed write escaped the comparison of reads (gateways-4, gateways-1)

**Found by** an independent tester (a model) of the fixes to the order of writes.

**Symptom.** A closed connection's write changed a block that the owner had read through another gateway, and the
first write there succeeded. Conversely, a clean close during that first write made it fail with `EPERM`.

**Cause.** The settler recorded a read only if it knew of another writer, had not resigned, and had fewer than 1,024.
It forgave a change if the writer of its own generation had completed, although a later one could have made it. A
gateway whose last connection had closed no longer reported a completion.

**Fix.** `ReadLog` belongs to the session and records every read before a connection's first write, whatever the
gateway knows. The map names the unfinished writers, and so decides whether the log is compared and whose completion
excuses a change. A release also reports the completion.

**Rejected.** Fencing before the read would let a backup through a second gateway end the owner's live writer. Refusing
without a comparison would fail every reconnect that reads first after a gateway's crash.

**Tests.** `GatewayChangeTest`: `DelayedWriteOfAWriterThatStartedAfterTheOpenIsNoticed`,
`DelayedWriteIsNoticedAfterManyReads` and `CleanCloseDuringTheTakeoverRefusesNoFirstWrite`.

**Cost.** Tagged fields in the volume record and two messages. A map entry for each block that a writable connection reads
before its first write, up to about 80 MiB for each session; CPU not measured. With a silent member, the first write after an unfinished
writer settles every logged block. A change is refused if two writers were superseded since the first read, even healthy ones.

**Remaining.** Writes of a connection whose close has not reached its gateway
count as the owner's own.

## Block status

The same tester showed that a delayed write filled a hole which block status had reported. Such holes are now logged as
reads, which the [compact log](relay-1-3-read-log.md) makes affordable. They add to what a first write settles while a
member is silent. Reporting no holes beside another writer was rejected: it misses a writer that starts after the query.
Test: `GatewayChangeTest.FirstWriteIsRefusedIfADelayedWriteHasFilledAReportedHole`.
