# A gateway's restart on slow disks made qemu's later writes fail

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A write was still in the disks' queues at the restart, and the host read other bytes of that block. Every
later write got `EPERM`, from which neither qemu nor an attachment reconnects.

**Cause.** The read does not wait for an admitted write of the same generation, and a change is detected for the whole
block.

**Fix.** While its client owns the volume through another writer, a connection's first read of an extent follows a table query, which
replicas answer only after their admitted writes. That only delays the read; no rule of fencing or comparison changes.

**Test.** `GatewayRestartTest.ReadBesideAWriteInTheDiskQueuesRefusesNoWrite`. The tester's script failed at its first restart, and now passes three.

**Cost.** One more round trip for each such extent, 50 ms more if a member is silent, and up to 3 s behind slow writes. Not measured.

**Removed attempt.** A restarted gateway fenced its predecessor's writer at the open, which it recognized by a hash of the host and the listen
address. That caused [owners-2](owners-2-delayed-open-fences-writer.md) and [owners-3](owners-3-raised-generation-equals-claim.md).

**Rejected.** Excusing every change by the host's own former writer. Other connections of the client share that writer, and their delayed
writes would go unnoticed.

**Still open.** A write that is still in the network at the read changes the block, and the first write is refused.
`OwnWriteThatArrivesAfterAReadRefusesNoWrite` is expected to fail.
