# A gateway's restart on slow disks made qemu's later writes fail

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A write was still in the disks' queues at the restart, and the host read other bytes of that block. Every
later write got `EPERM`, from which neither qemu nor an attachment reconnects.

**Cause.** The read does not wait for an admitted write of the same generation, and a change is detected for the whole
block.

**Still open.** The following attempt is switched off: no program sets `VolumeClientOptions::location`. A tester showed that its raised generation can
equal a closed connection's claim, whose write then needs no probe and replaces an acknowledged one, and that a delayed copy of an open fences a live writer.

**Attempt.** The volume record has a hash of the writer's host and listen address. If the owner opens the volume from there through another process, and no
report lists a connection of that writer, the open raises the generation. The reads are then those of a takeover: they wait for the admitted writes, and fence
the others. An attachment does the same.

**Rejected.** Letting the query of finality wait for admitted writes would miss those that are still in the network.

**Test.** `GatewayRestartTest.ReadBesideAWriteInTheDiskQueuesRefusesNoWrite`, and `OpenFencesNoWriterOfARunningProcess` for the opposite.

**Cost.** Tagged fields of format 3. The volume becomes unsettled at the open instead of at the first write.

**Limits.** The reads are compared as before if the host reconnects to another gateway, has a later connection through one, or opens in a controller's first 2 s.
