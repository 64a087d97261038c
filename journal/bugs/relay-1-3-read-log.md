# The read log refused or stalled a reconnected owner's first write

**Found by** an independent tester (a model) of the takeover fixes.

**Symptom.** After a gateway restart, a first write got a false `EPERM` if 1 GiB had been read and a server was dead
(on hard disks), or if over 64 GiB had been read.

**Cause.** A hedged settlement has the other settlement's ballot as its source, which the log took for a change. Reads
beyond the log's limit count as changed.

**Fix.** Such a block is read before its settlement, and the contents are compared.

**Test.** `GatewayChangeTest.RepeatedSettlingOfAnUnchangedReadRefusesNoWrite`.

**Cost.** While a member is silent, one more read of each logged block. That first write took 49 s, against 11 s before
the log (measured, one run each, `hdd`, loaded machine).

## The limit (relay-1)

**Fix.** The log has no limit. For each extent it has a bitmap of the holes, one of the data blocks, and a digest of the
versions of their first reads. Versions only rise, so the digest shows each change that a later read has seen. Concurrent
reads can complete in the other order, so they compare their versions directly.

**Test.** `LargeReadLogTest`. After 65 GiB of reads, the gateway had grown by 12 MiB, and the first write took 1.1 s
(measured, one run).

**Cost.** At most 4 KiB for each GiB of the extents that were read, times up to four if connections were opened in between. A
gateway has no total limit. Above 1,048,576 logged blocks, a first write waits for a silent member or its replacement.

## The stall (relay-3)

**Cause.** The silent member can hold a delayed write to any logged block, which wins if it returns while another is silent. The first write took 45 s
with the compact log (one run).

**Removed attempt.** A restarted gateway [fenced its predecessor's writer at the open](hosts-4-restart-on-slow-disks.md), so no writer overlapped the log.
That lost an acknowledged write.

**Rejected.** Settling after the first write, because a second gateway restart would lose the log.

**Test.** `GatewayRestartTest.FirstWriteSettlesNoEarlierReadWhileAMemberIsDown`, expected to fail.

**Still open** (`dead_server_stalls_first_write.py`). A fix needs one
ballot for a whole extent, which was not built.
