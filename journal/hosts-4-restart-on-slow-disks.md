# A gateway's restart on slow disks makes qemu's later writes fail

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A write was still in the disks' queues at the restart, and the host read other bytes of that block. Every
later write got `EPERM`, from which neither qemu nor an attachment reconnects.

**Cause.** The read does not wait for an admitted write of the same generation, and a change is detected for the whole
block.

**Fix.** **Still open, not attempted.** The query of finality could wait for the admitted writes.

**Test.** `gateway_restart_fails_qemu_writes.py` is expected to fail.

**Cost.** None.
