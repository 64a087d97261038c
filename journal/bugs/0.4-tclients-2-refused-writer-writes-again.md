# The last writer wrote again after a refusal at another address (open)

**Found by** an independent tester (a model), on real processes.

**Symptom.** A guest that had written reconnected through a gateway that saw another source address, and got `EPERM`. At its next reconnection from the former address it wrote again, although a refused session is promised never to write.

**Cause.** `record_refusal` never lists the last writer's token.

**Not fixed.** The controller gets the same requests if a second host uses a copy of the options while the guest reconnects. Listing the token would then take the volume from a running writer, which [must keep it](../running-writers.md).
The refused writes never take effect, and the guest has got their errors. No fix was built.

**Test.** `OwnershipMachineTest.WriterThatIsRefusedAtAnotherAddressStaysRefused` is expected to fail.
